//! One page of a bucket's keys.

use std::ops::Bound;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use s3s::{
    S3Result,
    dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output, Object},
    s3_error,
};

use super::disk::Objects;

const PAGE_MAX: i32 = 1000;

pub(super) fn page(objects: &Objects, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let max_keys = input.max_keys.unwrap_or(PAGE_MAX).clamp(0, PAGE_MAX);
    // A token is the first key of its page.
    let resume = input.continuation_token.as_deref().map(decode_token).transpose()?;
    let from = match (resume.as_deref(), input.start_after.as_deref()) {
        (Some(key), _) => Bound::Included(key),
        (None, Some(key)) if key >= prefix => Bound::Excluded(key),
        _ => Bound::Included(prefix),
    };

    let (mut contents, mut groups) = (Vec::new(), Vec::<&str>::new());
    let mut next_token = None;
    let candidates = objects.range::<str, _>((from, Bound::Unbounded));
    for (key, stored) in candidates.take_while(|(key, _)| key.starts_with(prefix)) {
        let group = delimiter.and_then(|delimiter| {
            let at = key[prefix.len()..].find(delimiter)?;
            Some(&key[..prefix.len() + at + delimiter.len()])
        });
        if group.is_some() && group == groups.last().copied() {
            continue;
        }
        if contents.len() + groups.len() == max_keys as usize {
            next_token = (max_keys > 0).then(|| BASE64_URL_SAFE_NO_PAD.encode(key));
            break;
        }
        match group {
            Some(group) => groups.push(group),
            None => contents.push(Object {
                key: Some(key.clone()),
                size: Some(stored.size as i64),
                last_modified: Some(stored.modified.into()),
                e_tag: Some(stored.etag()),
                ..Default::default()
            }),
        }
    }
    let common_prefix = |group: &&str| CommonPrefix { prefix: Some((*group).to_owned()) };
    Ok(ListObjectsV2Output {
        key_count: Some((contents.len() + groups.len()) as i32),
        max_keys: Some(max_keys),
        is_truncated: Some(next_token.is_some()),
        next_continuation_token: next_token,
        contents: Some(contents),
        common_prefixes: Some(groups.iter().map(common_prefix).collect()),
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        start_after: input.start_after,
        continuation_token: input.continuation_token,
        ..Default::default()
    })
}

fn decode_token(token: &str) -> S3Result<String> {
    let key = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|key| String::from_utf8(key).ok());
    key.ok_or_else(|| s3_error!(InvalidArgument, "the continuation token is not from this service"))
}
