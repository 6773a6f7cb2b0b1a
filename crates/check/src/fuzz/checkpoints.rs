//! Damaged checkpoints, and wrong places to look for one. A read must fail or give the exact bytes.

use std::{cell::Cell, sync::Arc};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder},
};
use rand::{Rng, rngs::SmallRng};
use regrow_core::{ByteRate, CHUNK_SIZE, ChunkDigests, ClusterId, Epoch, ObjectId};
use regrow_durable::{
    Checkpoints, Compression, MemoryFile, Target,
    service::{ACCESS_KEY, BUCKET, Config, Service},
};
use regrow_proto::Token;
use tempfile::TempDir;

use super::arbitrary::{arbitrary, mutate};
use crate::blob::Blob;

/// A durable service that holds one object at a time.
pub(super) struct Storage {
    checkpoints: Checkpoints,
    s3: AmazonS3,
    objects: Cell<u64>,
    _dir: TempDir,
}

impl Storage {
    pub(super) async fn start() -> Result<Self> {
        let (dir, token) = (tempfile::tempdir()?, Token::generate());
        let config = Config {
            name: "durable".into(),
            listen: ([127, 0, 0, 1], 0).into(),
            dir: dir.path().join("durable"),
            rate: ByteRate(10_000_000_000),
            token_file: dir.path().join("token"),
        };
        token.write(&config.token_file)?;
        let service = Service::bind(&config).await?;
        let endpoint = format!("http://{}", service.address());
        tokio::spawn(service.serve());
        let checkpoints = Checkpoints::connect(&Target::bundled(&endpoint), &token, ClusterId(1))?;
        let s3 = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_allow_http(true)
            .with_bucket_name(BUCKET)
            .with_access_key_id(ACCESS_KEY)
            .with_secret_access_key(token.expose())
            .build()?;
        Ok(Self { checkpoints, s3, objects: Cell::new(0), _dir: dir })
    }

    pub(super) async fn case(&self, random: &mut SmallRng) {
        let object =
            ObjectId { epoch: Epoch(1), sequence: self.objects.replace(self.objects.get() + 1) };
        self.try_case(random, object).await.expect("the service works");
    }

    async fn try_case(&self, random: &mut SmallRng, object: ObjectId) -> Result<()> {
        let size = random.random_range(0..if random.clone().random() { 600 << 10 } else { 200 });
        let bytes = Blob { seed: random.random_range(0..2), size }.bytes();
        let digests = Arc::new(ChunkDigests::of(&bytes));
        let (content, chunks) = (digests.content(), digests.chunks.len() as u64);
        let file = MemoryFile { bytes: bytes.clone().into(), digests };
        let compression =
            if random.random() { Compression::LinkIsShort } else { Compression::Never };
        let written = self.checkpoints.write(object, vec![file], compression).await?[0];
        let key = self.s3.list(None).try_collect::<Vec<_>>().await?.remove(0).location;
        let original = self.s3.get(&key).await?.bytes().await?;
        for _ in 0..20 {
            let (mut stored, mut checkpoint, mut content) = (original.to_vec(), written, content);
            match random.random_range(0..8) {
                0 => checkpoint.offset = arbitrary(random, 2),
                1 => checkpoint.length = arbitrary(random, 2),
                2 => (content.size, checkpoint.length) = arbitrary(random, 1),
                _ => mutate(random, &mut stored),
            }
            self.s3.put(&key, stored.into()).await?;
            let Ok(reader) = self.checkpoints.open(checkpoint, content).await else { continue };
            let (mut read, mut expected) =
                (reader.read_chunks(0..chunks), bytes.chunks(CHUNK_SIZE));
            while let Some(Ok(chunk)) = read.next().await {
                assert!(
                    Some(&chunk[..]) == expected.next(),
                    "a damaged checkpoint gave wrong bytes"
                );
            }
        }
        Ok(self.s3.delete(&key).await?)
    }
}
