//! The S3 operations that are served, each with its caller's token. Any other is a 501.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use regrow_core::BucketInfo;
use s3s::{S3, S3Request, S3Response, S3Result, dto::*, s3_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    access::Callers,
    errors,
    http::Lull,
    intake::Intake,
    listing,
    multipart::{self, Multipart},
    names::{self, Target},
    read,
    write::{self, Terms},
};

/// How many requests may move bytes at once. Each holds a few MiB at most.
pub(crate) const TRANSFERS_MAX: usize = 512;
/// How long another waits for its turn.
const TURN_PATIENCE: Duration = Duration::from_secs(10);

type Answer<T> = S3Result<S3Response<T>>;

pub(crate) struct Operations {
    pub(crate) callers: Callers,
    pub(crate) multipart: Arc<Multipart>,
    pub(crate) transfers: Arc<Semaphore>,
}

impl Operations {
    async fn turn(&self) -> S3Result<OwnedSemaphorePermit> {
        match tokio::time::timeout(TURN_PATIENCE, self.transfers.clone().acquire_owned()).await {
            Ok(Ok(permit)) => Ok(permit),
            _ => Err(s3_error!(SlowDown, "{TRANSFERS_MAX} transfers are under way; try again")),
        }
    }

    async fn bucket<T>(&self, request: &S3Request<T>, name: &str) -> S3Result<BucketInfo> {
        let client = self.callers.of(request)?;
        client.bucket(&names::bucket_name(name)?).await.map_err(errors::of_bucket)
    }
}

fn plain<T: Default>() -> Answer<T> {
    Ok(S3Response::new(T::default()))
}

#[async_trait::async_trait]
impl S3 for Operations {
    async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> Answer<ListBucketsOutput> {
        let client = self.callers.of(&request)?;
        let all: Vec<_> = client.list_buckets().try_collect().await.map_err(errors::of_bucket)?;
        let prefix = request.input.prefix.unwrap_or_default();
        let describe = |bucket: BucketInfo| Bucket {
            name: Some(bucket.name.to_string()),
            creation_date: Some(names::timestamp(bucket.created.unwrap_or_default())),
            ..Default::default()
        };
        let wanted = all.into_iter().filter(|bucket| bucket.name.as_str().starts_with(&prefix));
        let buckets = Some(wanted.map(describe).collect());
        Ok(S3Response::new(ListBucketsOutput { buckets, ..Default::default() }))
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Answer<CreateBucketOutput> {
        let client = self.callers.of(&request)?;
        let bucket = names::bucket_name(&request.input.bucket)?;
        client.set_bucket(&bucket, None).await.map_err(errors::of_bucket)?;
        Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{bucket}")) }))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        self.bucket(&request, &request.input.bucket).await?;
        plain()
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        self.bucket(&request, &request.input.bucket).await?;
        plain()
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Answer<GetBucketVersioningOutput> {
        self.bucket(&request, &request.input.bucket).await?;
        plain()
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Answer<DeleteBucketOutput> {
        let client = self.callers.of(&request)?;
        client
            .remove_bucket(&names::bucket_name(&request.input.bucket)?)
            .await
            .map_err(errors::of_bucket)?;
        plain()
    }

    async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> Answer<ListObjectsOutput> {
        listing::first_version(&self.callers.of(&request)?, request.input)
            .await
            .map(S3Response::new)
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        listing::second_version(&self.callers.of(&request)?, request.input)
            .await
            .map(S3Response::new)
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        read::head(&self.callers.of(&request)?, request.input).await.map(S3Response::new)
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        let client = self.callers.of(&request)?;
        read::get(&client, request.input, self.turn().await?).await.map(S3Response::new)
    }

    /// No key has tags, but the AWS CLI asks before it copies one in parts.
    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Answer<GetObjectTaggingOutput> {
        let client = self.callers.of(&request)?;
        let GetObjectTaggingInput { bucket, key, .. } = request.input;
        read::head(&client, HeadObjectInput { bucket, key, ..Default::default() }).await?;
        plain()
    }

    async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        let client = self.callers.of(&request)?;
        let body = request.input.body.take();
        let mut intake = Intake::of_request(&request, body);
        let target = Target::of(&request.input.bucket, &request.input.key)?;
        let _turn = self.turn().await?;
        let e_tag =
            Some(write::put(&client, &target, Terms::of(&request.headers)?, &mut intake).await?);
        let checksum = intake.checksum;
        Ok(S3Response::new(PutObjectOutput {
            e_tag,
            checksum_crc32: checksum.checksum_crc32,
            checksum_crc32c: checksum.checksum_crc32c,
            checksum_crc64nvme: checksum.checksum_crc64nvme,
            checksum_sha1: checksum.checksum_sha1,
            checksum_sha256: checksum.checksum_sha256,
            ..Default::default()
        }))
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Answer<CopyObjectOutput> {
        let client = self.callers.of(&request)?;
        let (terms, lull) = (Terms::of(&request.headers)?, Lull::of(&request));
        let _turn = self.turn().await?;
        write::copy(&client, request.input, terms, lull).await.map(S3Response::new)
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Answer<DeleteObjectOutput> {
        let client = self.callers.of(&request)?;
        let DeleteObjectInput { bucket, key, .. } = &request.input;
        let is_conditional = request.headers.keys().any(|name| name.as_str().contains("if-match"));
        write::keep_bucket(&client, bucket).await?;
        write::delete(&client, bucket, key, is_conditional).await?;
        plain()
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        write::delete_batch(&self.callers.of(&request)?, request.input).await.map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        let client = self.callers.of(&request)?;
        let CreateMultipartUploadInput { bucket, key, .. } = request.input;
        Ok(S3Response::new(CreateMultipartUploadOutput {
            upload_id: Some(self.multipart.create(&client, &bucket, &key).await?),
            bucket: Some(bucket),
            key: Some(key),
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Answer<UploadPartOutput> {
        let client = self.callers.of(&request)?;
        let body = request.input.body.take();
        let mut intake = Intake::of_request(&request, body);
        let UploadPartInput { bucket, key, upload_id, part_number, .. } = request.input;
        let upload = self.multipart.find(&client, &bucket, &key, &upload_id).await?;
        let _turn = self.turn().await?;
        let e_tag = Some(self.multipart.add_part(&upload, part_number, &mut intake).await?);
        let checksum = intake.checksum;
        Ok(S3Response::new(UploadPartOutput {
            e_tag,
            checksum_crc32: checksum.checksum_crc32,
            checksum_crc32c: checksum.checksum_crc32c,
            checksum_crc64nvme: checksum.checksum_crc64nvme,
            checksum_sha1: checksum.checksum_sha1,
            checksum_sha256: checksum.checksum_sha256,
            ..Default::default()
        }))
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Answer<UploadPartCopyOutput> {
        let (client, lull) = (self.callers.of(&request)?, Lull::of(&request));
        let _turn = self.turn().await?;
        self.multipart.copy_part(&client, request.input, lull).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        let (client, terms) = (self.callers.of(&request)?, Terms::of(&request.headers)?);
        let (bucket, key) = (request.input.bucket.clone(), request.input.key.clone());
        let upload = self.multipart.find(&client, &bucket, &key, &request.input.upload_id).await?;
        let turn = self.turn().await?;
        Lull::of(&request).begin();
        // It goes on if its client hangs up, so that a retry need not start from the first byte.
        let completion = tokio::spawn(async move {
            let _turn = turn;
            multipart::complete(&client, &upload, request.input, terms).await
        });
        let content = completion.await.map_err(|error| s3_error!(InternalError, "{error}"))??;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            e_tag: Some(names::etag(content.digest)),
            location: Some(format!("/{bucket}/{key}")),
            bucket: Some(bucket),
            key: Some(key),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let client = self.callers.of(&request)?;
        let AbortMultipartUploadInput { bucket, key, upload_id, .. } = request.input;
        let upload = self.multipart.find(&client, &bucket, &key, &upload_id).await?;
        multipart::abort(&upload).await?;
        plain()
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Answer<ListPartsOutput> {
        self.multipart
            .list_parts(&self.callers.of(&request)?, request.input)
            .await
            .map(S3Response::new)
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        self.multipart
            .list_uploads(&self.callers.of(&request)?, request.input)
            .await
            .map(S3Response::new)
    }
}
