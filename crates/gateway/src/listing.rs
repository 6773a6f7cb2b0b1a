//! Both versions of ListObjects, over the leader's listing by folder.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use regrow_client::Client;
use regrow_core::{Content, Listed, WallTime};
use regrow_s3::pages;
use s3s::{S3Result, dto::*};

use crate::{errors, names, read};

const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');

struct Query<'a> {
    bucket: &'a str,
    prefix: Option<&'a str>,
    delimiter: Option<&'a str>,
    after: Option<&'a str>,
    limit: i32,
    encoding: Encoding,
}

#[derive(Default)]
struct Page {
    objects: Vec<Object>,
    folders: Vec<CommonPrefix>,
    /// Its last key, if more follow.
    next: Option<String>,
}

/// How a client wants keys written.
#[derive(Clone, Copy)]
pub(crate) struct Encoding {
    is_url: bool,
}

impl Encoding {
    pub(crate) fn of(asked: Option<&EncodingType>) -> Self {
        Self { is_url: asked.is_some_and(|asked| asked.as_str() == EncodingType::URL) }
    }

    pub(crate) fn apply(self, key: &str) -> String {
        if self.is_url { utf8_percent_encode(key, ESCAPED).to_string() } else { key.to_owned() }
    }
}

/// A page is full unless it is the last, and the last is never empty: some clients rely on both.
async fn page(client: &Client, query: &Query<'_>) -> S3Result<Page> {
    let bucket = names::bucket_name(query.bucket)?;
    let (root, limit) = (bucket.prefix(), query.limit as usize);
    let prefix = format!("{root}{}", query.prefix.unwrap_or_default());
    let mut after = query.after.map(|key| format!("{root}{key}"));
    let mut items = Vec::new();
    while items.len() <= limit {
        let wanted = (limit + 1 - items.len()) as u32;
        let page = client.browse_page(&prefix, query.delimiter.unwrap_or_default(), after, wanted);
        let page = page.await.map_err(errors::of_bucket)?;
        items.extend(page.items);
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    if items.is_empty() {
        client.bucket(&bucket).await.map_err(errors::of_bucket)?;
    }
    let has_more = items.len() > limit;
    items.truncate(limit);
    let key_of = |listed: &Listed| listed.key()[root.len()..].to_owned();
    let mut page = Page { next: items.last().filter(|_| has_more).map(key_of), ..Page::default() };
    for listed in &items {
        let key = query.encoding.apply(&key_of(listed));
        match listed {
            Listed::File(entry) => page.objects.push(object(key, entry.content(), entry.saved)),
            Listed::Marker { saved, .. } => page.objects.push(object(key, read::empty(), *saved)),
            Listed::Folder(_) => page.folders.push(CommonPrefix { prefix: Some(key) }),
        }
    }
    Ok(page)
}

fn object(key: String, content: Content, saved: WallTime) -> Object {
    Object {
        key: Some(key),
        size: Some(content.size.0 as i64),
        e_tag: Some(names::etag(content.digest)),
        last_modified: Some(names::timestamp(saved)),
        storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
        ..Default::default()
    }
}

pub(crate) async fn second_version(
    client: &Client,
    input: ListObjectsV2Input,
) -> S3Result<ListObjectsV2Output> {
    let token = input.continuation_token.as_deref().filter(|token| !token.is_empty());
    let resume = token.map(pages::key_in).transpose()?;
    let encoding = Encoding::of(input.encoding_type.as_ref());
    let query = Query {
        bucket: &input.bucket,
        prefix: input.prefix.as_deref(),
        delimiter: input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
        after: resume.as_deref().or(input.start_after.as_deref()),
        limit: pages::size(input.max_keys),
        encoding,
    };
    let Page { objects, folders, next } = page(client, &query).await?;
    Ok(ListObjectsV2Output {
        key_count: Some((objects.len() + folders.len()) as i32),
        max_keys: Some(query.limit),
        is_truncated: Some(next.is_some()),
        next_continuation_token: next.as_deref().map(pages::token_of),
        contents: Some(objects),
        common_prefixes: Some(folders),
        prefix: Some(encoding.apply(query.prefix.unwrap_or_default())),
        delimiter: query.delimiter.map(|it| encoding.apply(it)),
        start_after: input.start_after.as_deref().map(|it| encoding.apply(it)),
        continuation_token: input.continuation_token,
        encoding_type: input.encoding_type,
        name: Some(input.bucket),
        ..Default::default()
    })
}

pub(crate) async fn first_version(
    client: &Client,
    input: ListObjectsInput,
) -> S3Result<ListObjectsOutput> {
    let encoding = Encoding::of(input.encoding_type.as_ref());
    let query = Query {
        bucket: &input.bucket,
        prefix: input.prefix.as_deref(),
        delimiter: input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
        after: input.marker.as_deref(),
        limit: pages::size(input.max_keys),
        encoding,
    };
    let Page { objects, folders, next } = page(client, &query).await?;
    Ok(ListObjectsOutput {
        max_keys: Some(query.limit),
        is_truncated: Some(next.is_some()),
        next_marker: next.map(|key| encoding.apply(&key)),
        contents: Some(objects),
        common_prefixes: Some(folders),
        // S3 leaves this one as it came, and clients do not decode it.
        prefix: Some(query.prefix.unwrap_or_default().to_owned()),
        delimiter: query.delimiter.map(|it| encoding.apply(it)),
        marker: Some(encoding.apply(query.after.unwrap_or_default())),
        encoding_type: input.encoding_type,
        name: Some(input.bucket),
        ..Default::default()
    })
}
