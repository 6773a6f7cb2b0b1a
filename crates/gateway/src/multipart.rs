//! Multipart uploads. Parts wait at the gateway, and a completion saves them as one file.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use regrow_client::Client;
use regrow_core::{ByteCount, Content, Digest, ErrorKind};
use regrow_s3::{limits, pages};
use s3s::{S3Result, dto::*, s3_error};

use crate::{
    errors,
    http::Lull,
    intake::Intake,
    listing::Encoding,
    names,
    read::{self, Wanted},
    staging::{self, Staging},
    uploads::{State, Upload, Uploads, no_such_upload},
    write::{self, Terms},
};

pub(crate) struct Multipart {
    pub(crate) uploads: Uploads,
    pub(crate) staging: Staging,
}

impl Multipart {
    /// A key that would be refused at the end is refused now, before any part is sent.
    pub(crate) async fn create(
        &self,
        client: &Client,
        bucket: &str,
        key: &str,
    ) -> S3Result<String> {
        let path = names::file_path(bucket, key)?;
        client.check_upload(&path).await.map_err(errors::of_file)?;
        self.uploads.begin(path)
    }

    /// The upload, if the leader still lets the caller write its key.
    pub(crate) async fn find(
        &self,
        client: &Client,
        bucket: &str,
        key: &str,
        id: &str,
    ) -> S3Result<Arc<Upload>> {
        let path = names::file_path(bucket, key)?;
        match client.check_upload(&path).await {
            Err(error) if error.kind != ErrorKind::Exists => Err(errors::of_file(error)),
            _ => self.uploads.find(id, &path),
        }
    }

    /// A part that is sent again takes the place of the first, once it has arrived whole.
    pub(crate) async fn add_part(
        &self,
        upload: &Upload,
        number: PartNumber,
        intake: &mut Intake,
    ) -> S3Result<ETag> {
        limits::check_part_number(number)?;
        upload.state().await.parts()?;
        let part = self.staging.receive(intake).await?;
        let etag = names::etag(part.content.digest);
        upload.state().await.parts()?.insert(number, Arc::new(part));
        Ok(etag)
    }

    pub(crate) async fn copy_part(
        &self,
        client: &Client,
        input: UploadPartCopyInput,
        lull: Lull,
    ) -> S3Result<UploadPartCopyOutput> {
        let upload = self.find(client, &input.bucket, &input.key, &input.upload_id).await?;
        let range = input.copy_source_range.as_deref().map(Range::parse).transpose();
        let wanted = Wanted {
            range: range.map_err(|_| s3_error!(InvalidArgument, "a range is bytes=FIRST-LAST"))?,
            if_match: input.copy_source_if_match,
            if_none_match: input.copy_source_if_none_match,
            if_modified_since: input.copy_source_if_modified_since,
            if_unmodified_since: input.copy_source_if_unmodified_since,
        };
        let source = read::open_source(client, &input.copy_source, &wanted).await?;
        // A GET is cut at the file's end, but a part that is shorter than asked for would go unseen.
        if let Some(Range::Int { last: Some(last), .. }) = wanted.range
            && last >= source.range.end
        {
            return Err(s3_error!(InvalidRange, "the source ends before byte {last}"));
        }
        lull.begin();
        let size = ByteCount(source.range.end - source.range.start);
        let mut intake = Intake::new(source.pieces, Some(size));
        let result = CopyPartResult {
            e_tag: Some(self.add_part(&upload, input.part_number, &mut intake).await?),
            last_modified: Some(std::time::SystemTime::now().into()),
            ..Default::default()
        };
        Ok(UploadPartCopyOutput { copy_part_result: Some(result), ..Default::default() })
    }

    pub(crate) async fn list_parts(
        &self,
        client: &Client,
        input: ListPartsInput,
    ) -> S3Result<ListPartsOutput> {
        let upload = self.find(client, &input.bucket, &input.key, &input.upload_id).await?;
        let (after, limit) = (input.part_number_marker.unwrap_or(0), pages::size(input.max_parts));
        let mut state = upload.state().await;
        let mut rest =
            state.parts()?.range(after.saturating_add(1)..).map(|(&number, part)| Part {
                part_number: Some(number),
                size: Some(part.content.size.0 as i64),
                e_tag: Some(names::etag(part.content.digest)),
                last_modified: Some(part.arrived.into()),
                ..Default::default()
            });
        let parts: Vec<_> = rest.by_ref().take(limit as usize).collect();
        Ok(ListPartsOutput {
            is_truncated: Some(rest.next().is_some()),
            next_part_number_marker: parts.last().and_then(|part| part.part_number),
            part_number_marker: Some(after),
            max_parts: Some(limit),
            parts: Some(parts),
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(input.upload_id),
            ..Default::default()
        })
    }

    pub(crate) async fn list_uploads(
        &self,
        client: &Client,
        input: ListMultipartUploadsInput,
    ) -> S3Result<ListMultipartUploadsOutput> {
        let bucket = names::bucket_name(&input.bucket)?;
        let root = bucket.prefix();
        let keyed = |upload: Arc<Upload>| {
            Some((upload.path.as_str().strip_prefix(&root)?.to_owned(), upload.id.clone(), upload))
        };
        let mut found: Vec<_> = self.uploads.open().into_iter().filter_map(keyed).collect();
        match client.bucket(&bucket).await {
            // The bucket will appear with the first of them that is completed.
            Err(error) if error.kind == ErrorKind::NotFound && !found.is_empty() => {}
            other => drop(other.map_err(errors::of_bucket)?),
        }
        let after_id = input.upload_id_marker.as_ref();
        found.retain(|(key, id, _)| {
            let is_later =
                |after| key > after || key == after && after_id.is_some_and(|it| id > it);
            key.starts_with(input.prefix.as_deref().unwrap_or_default())
                && input.key_marker.as_ref().is_none_or(is_later)
        });
        found.sort_by(|one, other| (&one.0, &one.1).cmp(&(&other.0, &other.1)));
        let limit = pages::size(input.max_uploads);
        let is_truncated = found.len() > limit as usize;
        found.truncate(limit as usize);
        let encoding = Encoding::of(input.encoding_type.as_ref());
        let describe = |(key, id, upload): (String, String, Arc<Upload>)| MultipartUpload {
            key: Some(encoding.apply(&key)),
            upload_id: Some(id),
            initiated: Some(upload.begun.into()),
            ..Default::default()
        };
        let uploads: Vec<_> = found.into_iter().map(describe).collect();
        Ok(ListMultipartUploadsOutput {
            is_truncated: Some(is_truncated),
            next_key_marker: uploads.last().and_then(|last| last.key.clone()),
            next_upload_id_marker: uploads.last().and_then(|last| last.upload_id.clone()),
            max_uploads: Some(limit),
            uploads: Some(uploads),
            encoding_type: input.encoding_type,
            bucket: Some(input.bucket),
            ..Default::default()
        })
    }
}

pub(crate) async fn abort(upload: &Upload) -> S3Result<()> {
    match &mut *upload.state().await {
        State::Completed { .. } => Err(no_such_upload()),
        state => {
            *state = State::Aborted;
            Ok(())
        }
    }
}

/// Saves the chosen parts as one file. If that fails they stay, and it may be tried again.
pub(crate) async fn complete(
    client: &Client,
    upload: &Upload,
    input: CompleteMultipartUploadInput,
    mut terms: Terms,
) -> S3Result<Content> {
    let chosen = chosen_parts(input.multipart_upload)?;
    let mut hasher = DefaultHasher::new();
    chosen.hash(&mut hasher);
    let choice = hasher.finish();

    let mut state = upload.state().await;
    let (parts, may_be_saved) = match &mut *state {
        State::Open { parts, may_be_saved } => (parts, may_be_saved),
        State::Completed { choice: made, content } if *made == choice => return Ok(*content),
        _ => return Err(no_such_upload()),
    };
    let staged = chosen.iter().map(|(number, digest)| {
        let part = parts.get(number).filter(|part| Some(part.content.digest) == *digest);
        part.cloned().ok_or_else(|| s3_error!(InvalidPart, "no part {number} has that ETag"))
    });
    let mut intake = staging::join(staged.collect::<S3Result<_>>()?);
    if input.mpu_object_size.is_some_and(|size| Some(ByteCount(size as u64)) != intake.size) {
        return Err(s3_error!(InvalidRequest, "the parts do not add up to the size given"));
    }
    terms.is_retry = *may_be_saved;
    let saved = write::save(client, &upload.path, terms, &mut intake).await;
    upload.touch();
    match &saved {
        Ok(content) => *state = State::Completed { choice, content: *content },
        Err(error) => *may_be_saved |= *error.code() == s3s::S3ErrorCode::ServiceUnavailable,
    }
    saved
}

fn chosen_parts(
    list: Option<CompletedMultipartUpload>,
) -> S3Result<Vec<(PartNumber, Option<Digest>)>> {
    let named = |part: CompletedPart| {
        (part.part_number.unwrap_or(0), part.e_tag.as_ref().and_then(names::digest_in))
    };
    let chosen: Vec<_> = list.and_then(|it| it.parts).into_iter().flatten().map(named).collect();
    if chosen.is_empty() {
        return Err(s3_error!(MalformedXML, "an upload needs at least one part"));
    }
    if !chosen.is_sorted_by(|earlier, later| earlier.0 < later.0) {
        return Err(s3_error!(
            InvalidPartOrder,
            "list each part once, in the order of the numbers"
        ));
    }
    Ok(chosen)
}
