//! GET and HEAD, and the source of a copy.
//!
//! The length is sent first, and an error breaks the connection, so a read that cannot finish never
//! looks like a short file.

use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::{HeaderMap, body::Frame, header::ETAG};
use regrow_client::Client;
use regrow_core::{ChunkDigests, Content, ErrorKind, FilePath, Listed, WallTime};
use s3s::{Body, S3Error, S3ErrorCode, S3Result, dto::*, s3_error};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    errors,
    intake::Pieces,
    names::{self, Target},
};

/// How often a key may be overwritten between being looked up and giving its first bytes. Against
/// a writer that never pauses, most tries are lost.
const OPENS_MAX: usize = 1000;
const CONTENT_TYPE: &str = "application/octet-stream";

/// What a key names now.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    pub(crate) content: Content,
    saved: WallTime,
}

/// What a reader asks for.
#[derive(Default)]
pub(crate) struct Wanted {
    pub(crate) range: Option<Range>,
    pub(crate) if_match: Option<ETagCondition>,
    pub(crate) if_none_match: Option<ETagCondition>,
    pub(crate) if_modified_since: Option<Timestamp>,
    pub(crate) if_unmodified_since: Option<Timestamp>,
}

/// A read that has its first bytes.
pub(crate) struct Opened {
    pub(crate) found: Found,
    pub(crate) range: std::ops::Range<u64>,
    pub(crate) pieces: Pieces,
}

pub(crate) fn empty() -> Content {
    ChunkDigests::of(&[]).content()
}

impl Wanted {
    /// The bytes to send, if the conditions hold. An ETag overrules a time, as in HTTP.
    fn check(&self, found: Found) -> S3Result<std::ops::Range<u64>> {
        let (etag, saved) = (names::etag(found.content.digest), names::timestamp(found.saved));
        let matches = |it: &ETagCondition| it.as_etag().is_none_or(|it| it.weak_cmp(&etag));
        let is_newer = |since: &Timestamp| saved > *since;
        let is_expected = self.if_match.as_ref().map(matches);
        if is_expected.or(self.if_unmodified_since.as_ref().map(|it| !is_newer(it))) == Some(false)
        {
            return Err(s3_error!(PreconditionFailed, "the key names another file than expected"));
        }
        let is_known = self.if_none_match.as_ref().map(matches);
        if is_known.or(self.if_modified_since.as_ref().map(|it| !is_newer(it))) == Some(true) {
            let mut error = S3Error::new(S3ErrorCode::NotModified);
            error.set_headers(HeaderMap::from_iter(etag.to_http_header().map(|it| (ETAG, it))));
            return Err(error);
        }
        let size = found.content.size.0;
        Ok(self.range.map(|range| range.check(size)).transpose()?.unwrap_or(0..size))
    }

    fn content_range(&self, range: &std::ops::Range<u64>, found: Found) -> Option<String> {
        let last = range.clone().next_back().filter(|_| self.range.is_some())?;
        Some(format!("bytes {}-{last}/{}", range.start, found.content.size.0))
    }
}

/// A key that is no path cannot have been written.
fn target(bucket: &str, key: &str) -> S3Result<Target> {
    Target::of(bucket, key).map_err(|why| s3_error!(NoSuchKey, "{}", why.message().unwrap_or(key)))
}

async fn find(client: &Client, target: &Target) -> S3Result<Found> {
    let (Target::File(path) | Target::Marker(path)) = target;
    let found = if let Target::File(_) = target {
        let entry = client.entry(path).await.map_err(errors::of_file)?;
        entry.map(|entry| Found { content: entry.content(), saved: entry.saved })
    } else {
        let prefix = format!("{path}/");
        let mut page = client.browse_page(&prefix, "", None, 1).await.map_err(errors::of_file)?;
        match page.items.pop() {
            Some(Listed::Marker { folder, saved }) if folder == prefix => {
                Some(Found { content: empty(), saved })
            }
            _ => None,
        }
    };
    found.ok_or_else(|| s3_error!(NoSuchKey, "{path} does not exist"))
}

/// Conditions are checked first, so that a lost file is not regrown only to be left unread.
pub(crate) async fn open(
    client: &Client,
    bucket: &str,
    key: &str,
    wanted: &Wanted,
) -> S3Result<Opened> {
    let target = target(bucket, key)?;
    for _ in 0..OPENS_MAX {
        let found = find(client, &target).await?;
        let range = wanted.check(found)?;
        let pieces = match &target {
            Target::File(path) if !range.is_empty() => {
                start(client, path, found, range.clone()).await.map_err(errors::of_file)?
            }
            _ => Some(stream::empty().boxed()),
        };
        if let Some(pieces) = pieces {
            return Ok(Opened { found, range, pieces });
        }
    }
    Err(s3_error!(SlowDown, "/{bucket}/{key} keeps being overwritten; try again"))
}

/// Gives none if the path no longer names what was found. Waits for the first bytes, so that most
/// failures still have a status.
async fn start(
    client: &Client,
    path: &FilePath,
    found: Found,
    range: std::ops::Range<u64>,
) -> regrow_core::Result<Option<Pieces>> {
    let file = match client.open(path).await {
        Ok(file) if file.content() == found.content => file,
        Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
        _ => return Ok(None),
    };
    let mut rest = file.reader(range).into_stream();
    let first = match rest.try_next().await {
        Err(_) if file.was_overwritten().await => return Ok(None),
        first => stream::iter(first?).map(Ok),
    };
    let rest = rest.inspect_err(|error| tracing::warn!(%error, "a read broke off"));
    Ok(Some(first.chain(rest.map_err(errors::of_file)).boxed()))
}

/// Every file counts as one part, as its ETag says.
fn check_part_number(number: Option<PartNumber>) -> S3Result<Option<PartsCount>> {
    match number {
        None | Some(1) => Ok(number),
        Some(_) => Err(s3_error!(InvalidRange, "a file has only part 1; ask for a range")),
    }
}

pub(crate) async fn get(
    client: &Client,
    input: GetObjectInput,
    permit: OwnedSemaphorePermit,
) -> S3Result<GetObjectOutput> {
    let GetObjectInput {
        range,
        if_match,
        if_none_match,
        if_modified_since,
        if_unmodified_since,
        ..
    } = input;
    let wanted = Wanted { range, if_match, if_none_match, if_modified_since, if_unmodified_since };
    let parts_count = check_part_number(input.part_number)?;
    let opened = open(client, &input.bucket, &input.key, &wanted).await;
    if opened.as_ref().is_err_and(|error| *error.code() == S3ErrorCode::NoSuchKey) {
        client.bucket(&names::bucket_name(&input.bucket)?).await.map_err(errors::of_bucket)?;
    }
    let Opened { found, range, pieces } = opened?;
    let frames = pieces.map_ok(move |piece| {
        let _held_until_the_end = &permit;
        Frame::data(piece)
    });
    Ok(GetObjectOutput {
        accept_ranges: Some("bytes".to_owned()),
        content_length: Some((range.end - range.start) as i64),
        content_range: wanted.content_range(&range, found),
        content_type: Some(CONTENT_TYPE.to_owned()),
        e_tag: Some(names::etag(found.content.digest)),
        last_modified: Some(names::timestamp(found.saved)),
        parts_count,
        body: Some(Body::http_body_unsync(StreamBody::new(frames)).into()),
        ..Default::default()
    })
}

pub(crate) async fn head(client: &Client, input: HeadObjectInput) -> S3Result<HeadObjectOutput> {
    let HeadObjectInput {
        range,
        if_match,
        if_none_match,
        if_modified_since,
        if_unmodified_since,
        ..
    } = input;
    let wanted = Wanted { range, if_match, if_none_match, if_modified_since, if_unmodified_since };
    let found = find(client, &target(&input.bucket, &input.key)?).await?;
    let range = wanted.check(found)?;
    Ok(HeadObjectOutput {
        accept_ranges: Some("bytes".to_owned()),
        content_length: Some((range.end - range.start) as i64),
        content_range: wanted.content_range(&range, found),
        content_type: Some(CONTENT_TYPE.to_owned()),
        e_tag: Some(names::etag(found.content.digest)),
        last_modified: Some(names::timestamp(found.saved)),
        parts_count: check_part_number(input.part_number)?,
        ..Default::default()
    })
}

/// Opens the source of a copy.
pub(crate) async fn open_source(
    client: &Client,
    source: &CopySource,
    wanted: &Wanted,
) -> S3Result<Opened> {
    let CopySource::Bucket { bucket, key, version_id } = source else {
        return Err(s3_error!(NotImplemented, "the source of a copy is a bucket and a key"));
    };
    if version_id.as_deref().is_some_and(|version| version != "null") {
        return Err(s3_error!(NoSuchVersion, "a key has no versions but its current one"));
    }
    open(client, bucket, key, wanted).await.map_err(|error| match error.code() {
        S3ErrorCode::NotModified => s3_error!(PreconditionFailed, "the source has not changed"),
        _ => error,
    })
}
