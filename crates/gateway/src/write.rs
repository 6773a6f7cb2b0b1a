//! PUT, copy and delete. Every write ends in one commit, at which the leader decides its conditions.

use std::time::SystemTime;

use futures::{StreamExt, stream};
use hyper::HeaderMap;
use regrow_client::Client;
use regrow_core::{ByteCount, Content, Digest, Error, ErrorKind, FilePath, Precondition, Request};
use s3s::{S3Error, S3Result, dto::*, s3_error};

use crate::{
    errors,
    http::Lull,
    intake::Intake,
    names::{self, Target},
    read::{self, Wanted},
};

/// A body up to this size is held whole, so that it can be sent again if a worker fails.
const HELD_BODY_MAX: ByteCount = ByteCount::mib(1);
/// How many of a batch's removals are under way at once, and so share a commit.
const REMOVALS_AT_ONCE: usize = 64;

/// On what terms a key is written.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    only_if: Precondition,
    /// An earlier try may have been saved, and its answer lost.
    pub(crate) is_retry: bool,
}

impl Terms {
    pub(crate) fn of(headers: &HeaderMap) -> S3Result<Self> {
        let condition = |name| {
            let parsed =
                headers.get(name).map(|it| ETagCondition::parse_http_header(it.as_bytes()));
            parsed.transpose().map_err(|_| s3_error!(InvalidArgument, "{name} is not an ETag"))
        };
        let only_if = match (condition("if-match")?, condition("if-none-match")?) {
            (None, None) => Precondition::Always,
            (None, Some(ETagCondition::Any)) => Precondition::Absent,
            (Some(ETagCondition::Any), None) => Precondition::Present,
            // No file has the zero digest, just as none has an ETag from elsewhere.
            (Some(ETagCondition::ETag(etag)), None) => {
                Precondition::Matches(names::digest_in(&etag).unwrap_or(Digest([0; 16])))
            }
            _ => return Err(s3_error!(NotImplemented, "give If-Match or If-None-Match: *")),
        };
        // AWS's libraries number their tries, as in `attempt=2; max=5`.
        let tries = headers.get("amz-sdk-request").and_then(|value| value.to_str().ok());
        let mut fields = tries.unwrap_or_default().split(';');
        let attempt = fields.find_map(|field| field.trim().strip_prefix("attempt="));
        Ok(Self { only_if, is_retry: attempt.is_some_and(|attempt| attempt != "1") })
    }
}

/// Saves all of `intake` at `path`, or nothing.
pub(crate) async fn save(
    client: &Client,
    path: &FilePath,
    terms: Terms,
    intake: &mut Intake,
) -> S3Result<Content> {
    let saved = match intake.size {
        Some(size) if size <= HELD_BODY_MAX => {
            let mut whole = Vec::with_capacity(size.0 as usize);
            while let Some(piece) = intake.next().await? {
                whole.extend_from_slice(&piece);
            }
            client.put_bytes_if(&whole, path, terms.only_if).await
        }
        size => client.put_stream_if(intake.reader(), size, path, terms.only_if).await,
    };
    match (saved, intake.failure.take()) {
        (Ok(file), _) => Ok(file.content),
        (Err(_), Some(flaw)) => Err(flaw),
        (Err(error), None) if error.kind != ErrorKind::Exists => Err(errors::of_file(error)),
        (Err(error), None) => {
            let there = client.entry(path).await.ok().flatten().map(|entry| entry.content());
            // With a condition, equal bytes would not show that this writer was the one that won.
            if terms.is_retry && terms.only_if == Precondition::Always {
                let sent = intake.finish().await?;
                if there == Some(sent) {
                    return Ok(sent);
                }
            }
            Err(refusal(client, path, terms, there, error).await)
        }
    }
}

/// A 412 tells a writer to read the key and try again, which is no use if its condition held and the
/// bucket allows no overwrites.
async fn refusal(
    client: &Client,
    path: &FilePath,
    terms: Terms,
    there: Option<Content>,
    error: Error,
) -> S3Error {
    let has_failed = match terms.only_if {
        Precondition::Always | Precondition::Present => false,
        Precondition::Absent => true,
        Precondition::Matches(digest) if there.map(|it| it.digest) != Some(digest) => true,
        // The key may have changed and changed back.
        Precondition::Matches(_) => match path.bucket().parse() {
            Ok(bucket) => client.bucket(&bucket).await.is_ok_and(|it| it.allows_overwrite),
            Err(_) => false,
        },
    };
    if has_failed { s3_error!(PreconditionFailed, "{error}") } else { errors::of_file(error) }
}

/// Writes a key, be it a file's or a marker's.
pub(crate) async fn put(
    client: &Client,
    target: &Target,
    terms: Terms,
    intake: &mut Intake,
) -> S3Result<ETag> {
    let folder = match target {
        Target::File(path) => {
            return Ok(names::etag(save(client, path, terms, intake).await?.digest));
        }
        Target::Marker(folder) => folder,
    };
    if terms.only_if != Precondition::Always {
        return Err(s3_error!(NotImplemented, "{folder}/ is a folder, and takes no conditions"));
    }
    if intake.size > Some(ByteCount::ZERO) || intake.finish().await? != read::empty() {
        return Err(s3_error!(InvalidArgument, "{folder}/ is a folder, and can have no bytes"));
    }
    client.mark_folder(folder, true).await.map_err(errors::of_file)?;
    Ok(names::etag(read::empty().digest))
}

/// The copy is an upload like any other: it has no lineage, and is durable before it is saved.
pub(crate) async fn copy(
    client: &Client,
    input: CopyObjectInput,
    terms: Terms,
    lull: Lull,
) -> S3Result<CopyObjectOutput> {
    let target = Target::of(&input.bucket, &input.key)?;
    let wanted = Wanted {
        range: None,
        if_match: input.copy_source_if_match,
        if_none_match: input.copy_source_if_none_match,
        if_modified_since: input.copy_source_if_modified_since,
        if_unmodified_since: input.copy_source_if_unmodified_since,
    };
    let source = read::open_source(client, &input.copy_source, &wanted).await?;
    lull.begin();
    let mut intake = Intake::new(source.pieces, Some(source.found.content.size));
    let result = CopyObjectResult {
        e_tag: Some(put(client, &target, terms, &mut intake).await?),
        last_modified: Some(SystemTime::now().into()),
        ..Default::default()
    };
    Ok(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() })
}

/// To S3's clients a bucket outlives its last key, so one that only appeared is created first.
pub(crate) async fn keep_bucket(client: &Client, bucket: &str) -> S3Result<()> {
    let bucket = client.bucket(&names::bucket_name(bucket)?).await.map_err(errors::of_bucket)?;
    if bucket.created.is_none() {
        client.set_bucket(&bucket.name, None).await.map_err(errors::of_bucket)?;
    }
    Ok(())
}

/// As in S3, to delete a key that does not exist is no error.
pub(crate) async fn delete(
    client: &Client,
    bucket: &str,
    key: &str,
    is_conditional: bool,
) -> S3Result<()> {
    if is_conditional {
        return Err(s3_error!(NotImplemented, "a delete takes no conditions or versions"));
    }
    let removed = match Target::of(bucket, key) {
        Ok(Target::File(path)) => client.remove(&path).await,
        Ok(Target::Marker(folder)) => client.mark_folder(&folder, false).await,
        Err(_) => Ok(()),
    };
    match removed {
        Err(error) if error.kind != ErrorKind::NotFound => Err(errors::of_file(error)),
        _ => Ok(()),
    }
}

pub(crate) async fn delete_batch(
    client: &Client,
    DeleteObjectsInput { bucket, delete: batch, .. }: DeleteObjectsInput,
) -> S3Result<DeleteObjectsOutput> {
    if !(1..=Request::PAGE_ITEMS_MAX as usize).contains(&batch.objects.len()) {
        return Err(s3_error!(MalformedXML, "delete 1 to 1,000 keys at a time"));
    }
    keep_bucket(client, &bucket).await?;
    let bucket = &bucket;
    let removals = stream::iter(batch.objects).map(|object| async move {
        let is_conditional = object.e_tag.is_some()
            || object.size.is_some()
            || object.last_modified_time.is_some()
            || object.version_id.is_some_and(|version| version != "null");
        (delete(client, bucket, &object.key, is_conditional).await, Some(object.key))
    });
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for (outcome, key) in removals.buffered(REMOVALS_AT_ONCE).collect::<Vec<_>>().await {
        match outcome {
            Ok(()) if batch.quiet == Some(true) => {}
            Ok(()) => deleted.push(DeletedObject { key, ..Default::default() }),
            // Clients retry a request, but many never look at the errors within an answer.
            Err(error) if *error.code() != s3s::S3ErrorCode::NotImplemented => return Err(error),
            Err(error) => errors.push(s3s::dto::Error {
                key,
                code: Some(error.code().as_str().to_owned()),
                message: error.message().map(str::to_owned),
                version_id: None,
            }),
        }
    }
    Ok(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() })
}
