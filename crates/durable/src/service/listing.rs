//! One page of a bucket's keys.

use std::ops::Bound;

use regrow_s3::pages;
use s3s::{
    S3Result,
    dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output, Object},
};

use super::disk::Objects;

pub(super) fn page(objects: &Objects, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let max_keys = pages::size(input.max_keys);
    // A token is the first key of its page.
    let resume = input.continuation_token.as_deref().map(pages::key_in).transpose()?;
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
            next_token = (max_keys > 0).then(|| pages::token_of(key));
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
