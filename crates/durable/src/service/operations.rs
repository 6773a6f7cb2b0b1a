//! The S3 operations that are served. s3s has checked each request's signature by now.

use std::sync::Arc;

use s3s::{S3, S3Request, S3Response, S3Result, dto::*, s3_error};

use super::{
    blocking,
    disk::{Disk, Name, Overwrite, Stored},
    disk_error, download,
    intake::Body,
    listing,
    metrics::{DESCRIPTION_KEY, Gauges},
    throttle::Throttle,
    uploads::Uploads,
};

const DELETE_BATCH_MAX: usize = 1000;

type Answer<T> = S3Result<S3Response<T>>;

pub(super) struct Operations {
    pub(super) disk: Arc<Disk>,
    pub(super) uploads: Arc<Uploads>,
    pub(super) writers: Throttle,
    pub(super) readers: Throttle,
    pub(super) gauges: Arc<Gauges>,
}

impl Operations {
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let disk = self.disk.clone();
        blocking(move || work(&disk)).await
    }

    async fn writable_name(&self, bucket: String, key: String) -> S3Result<Name> {
        let name = Name { bucket, key };
        self.on_disk(move |disk| disk.check(&name).map(|()| name)).await
    }
}

fn overwrite(if_match: Option<IfMatch>, if_none_match: Option<IfNoneMatch>) -> S3Result<Overwrite> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Overwrite::Allowed),
        (None, Some(ETagCondition::Any)) => Ok(Overwrite::Refused),
        _ => Err(s3_error!(NotImplemented, "the only condition on a write is If-None-Match: *")),
    }
}

#[async_trait::async_trait]
impl S3 for Operations {
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Answer<CreateBucketOutput> {
        self.on_disk(move |disk| disk.create_bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        self.on_disk(move |disk| disk.with_bucket(&request.input.bucket, |_| Ok(()))).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        let bytes = request.input.body.take();
        let body = Body::new(&request, bytes)?;
        let input = request.input;
        let overwrite = overwrite(input.if_match, input.if_none_match)?;
        let name = self.writable_name(input.bucket, input.key).await?;
        let (staged, checksum) = body.receive(self.disk.stage(), &self.writers).await?;
        let etag = self.on_disk(move |disk| disk.publish(staged, &name, overwrite)).await?;
        Ok(S3Response::new(PutObjectOutput {
            e_tag: Some(etag),
            checksum_crc32: checksum.checksum_crc32,
            checksum_crc32c: checksum.checksum_crc32c,
            checksum_crc64nvme: checksum.checksum_crc64nvme,
            checksum_sha1: checksum.checksum_sha1,
            checksum_sha256: checksum.checksum_sha256,
            ..Default::default()
        }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        let GetObjectInput { bucket, key, range, if_match, .. } = request.input;
        if key == DESCRIPTION_KEY {
            return Ok(S3Response::new(self.gauges.description()));
        }
        let (object, stored) = self.on_disk(|disk| disk.open_object(&Name { bucket, key })).await?;
        if matches!(if_match, Some(ETagCondition::ETag(wanted)) if wanted != stored.etag()) {
            return Err(s3_error!(PreconditionFailed));
        }
        let range = range.map(|range| range.check(stored.size)).transpose()?;
        let content_range = range.as_ref().map(|range| {
            format!("bytes {}-{}/{}", range.start, range.end.saturating_sub(1), stored.size)
        });
        let range = range.unwrap_or(0..stored.size);
        Ok(S3Response::new(GetObjectOutput {
            accept_ranges: Some("bytes".to_owned()),
            content_length: Some((range.end - range.start) as i64),
            content_range,
            e_tag: Some(stored.etag()),
            last_modified: Some(stored.modified.into()),
            body: Some(download::send(object, stored, range, self.readers.clone())),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, .. } = request.input;
        let (_, stored) = self.on_disk(|disk| disk.open_object(&Name { bucket, key })).await?;
        Ok(S3Response::new(HeadObjectOutput {
            accept_ranges: Some("bytes".to_owned()),
            content_length: Some(stored.size as i64),
            e_tag: Some(stored.etag()),
            last_modified: Some(stored.modified.into()),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Answer<DeleteObjectOutput> {
        let DeleteObjectInput { bucket, key, .. } = request.input;
        self.on_disk(move |disk| disk.delete(&bucket, &[key])).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if !(1..=DELETE_BATCH_MAX).contains(&delete.objects.len()) {
            return Err(s3_error!(MalformedXML, "delete 1 to {DELETE_BATCH_MAX} keys at a time"));
        }
        let keys: Vec<_> = delete.objects.into_iter().map(|object| object.key).collect();
        let keys = self.on_disk(move |disk| disk.delete(&bucket, &keys).map(|()| keys)).await?;
        let deleted = |key| DeletedObject { key: Some(key), ..Default::default() };
        let deleted = (delete.quiet != Some(true)).then(|| keys.into_iter().map(deleted).collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        let (bucket, input) = (request.input.bucket.clone(), request.input);
        self.on_disk(move |disk| disk.with_bucket(&bucket, |objects| listing::page(objects, input)))
            .await
            .map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        let name = self.writable_name(request.input.bucket, request.input.key).await?;
        Ok(S3Response::new(CreateMultipartUploadOutput {
            upload_id: Some(self.uploads.begin(name.clone())?),
            bucket: Some(name.bucket),
            key: Some(name.key),
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Answer<UploadPartOutput> {
        let bytes = request.input.body.take();
        let body = Body::new(&request, bytes)?;
        let input = request.input;
        let name = Name { bucket: input.bucket, key: input.key };
        let arriving = self.uploads.expect_part(input.upload_id, &name, input.part_number)?;
        let (staged, checksum) = body.receive(self.disk.stage(), &self.writers).await?;
        let uploads = self.uploads.clone();
        let etag = blocking(move || {
            let etag = Stored::describe(staged.path()).map_err(disk_error)?.etag();
            uploads.add_part(arriving, staged, etag.clone()).map(|()| etag)
        });
        Ok(S3Response::new(UploadPartOutput {
            e_tag: Some(etag.await?),
            checksum_crc32: checksum.checksum_crc32,
            checksum_crc32c: checksum.checksum_crc32c,
            checksum_crc64nvme: checksum.checksum_crc64nvme,
            checksum_sha1: checksum.checksum_sha1,
            checksum_sha256: checksum.checksum_sha256,
            ..Default::default()
        }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        let input = request.input;
        let overwrite = overwrite(input.if_match, input.if_none_match)?;
        let chosen = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        if chosen.is_empty() {
            return Err(s3_error!(MalformedXML, "an upload needs at least one part"));
        }
        let name = Name { bucket: input.bucket.clone(), key: input.key.clone() };
        let uploads = self.uploads.clone();
        let etag = self.on_disk(move |disk| {
            let parts = uploads.end(&input.upload_id, &name, &chosen)?;
            disk.publish(disk.join(&parts).map_err(disk_error)?, &name, overwrite)
        });
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            e_tag: Some(etag.await?),
            bucket: Some(input.bucket),
            key: Some(input.key),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id, .. } = request.input;
        let uploads = self.uploads.clone();
        blocking(move || uploads.end(&upload_id, &Name { bucket, key }, &[]).map(drop)).await?;
        Ok(S3Response::new(Default::default()))
    }
}
