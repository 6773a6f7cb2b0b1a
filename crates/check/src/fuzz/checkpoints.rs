//! Damaged checkpoints, and wrong places to look for one. A read must fail or give the exact bytes.

use std::{cell::Cell, sync::Arc};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder},
};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use regrow_core::{ByteRate, CHUNK_SIZE, ChunkDigests, ClusterId, Epoch, ObjectId};
use regrow_durable::{
    Checkpoints, Compression, MemoryFile, Target,
    service::{ACCESS_KEY, BUCKET, Config, Service},
};
use regrow_proto::Token;
use tempfile::TempDir;

use super::arbitrary::{arbitrary, mutate};
use crate::blob::Blob;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// A zstd block that is not the last, and repeats one byte 128 Ki times.
const ZSTD_RUN: [u8; 4] = [0x02, 0x00, 0x10, 0xaa];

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
            tls: None,
        };
        token.write(&config.token_file)?;
        let service = Service::bind(&config).await?;
        let endpoint = format!("http://{}", service.address());
        tokio::spawn(service.serve());
        let checkpoints =
            Checkpoints::connect(&Target::bundled(&endpoint), &token, None, ClusterId(1))?;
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
        let bytes = Blob { seed: *[0, 1, 4].choose(random).unwrap_or(&0), size }.bytes();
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
            match random.random_range(0..11) {
                0 => checkpoint.offset = arbitrary(random, 2),
                1 => checkpoint.length = arbitrary(random, 2),
                2 => (content.size, checkpoint.length) = arbitrary(random, 1),
                3..6 => forge_frame(random, &mut stored),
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

/// Damages the first chunk's zstd frame and keeps every length, so that the decoder gets to see it:
/// a header that claims any size or window, blocks that expand to gigabytes, or changed bytes.
fn forge_frame(random: &mut SmallRng, stored: &mut [u8]) {
    let Some((&mut ZSTD_MAGIC, frame)) = stored.split_first_chunk_mut() else { return };
    let runs = ZSTD_RUN.repeat(1 << random.random_range(0..15));
    let (at, forged) = match random.random_range(0..4) {
        // The size takes eight bytes, and then the window is the same or has a byte of its own.
        0 => (0, [&[0xe0][..], &arbitrary::<u64>(random, 1).to_le_bytes(), &runs].concat()),
        1 => (0, [&[0x00, random.random()][..], &runs].concat()),
        2 => (random.random_range(0..200), random.random::<[u8; 2]>().to_vec()),
        _ => (random.random_range(0..=frame.len()), random.random::<[u8; 8]>().to_vec()),
    };
    frame.iter_mut().skip(at).zip(forged).for_each(|(byte, forged)| *byte = forged);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn checkpoints_of_blobs_hold_compressed_chunks_and_plain_ones_and_both() {
        let storage = Storage::start().await.unwrap();
        let mut shares = Vec::new();
        for (sequence, seed) in (0..).zip([0, 4, 1]) {
            let bytes = Blob { seed, size: 2 * CHUNK_SIZE as u64 }.bytes();
            let digests = Arc::new(ChunkDigests::of(&bytes));
            let files = vec![MemoryFile { bytes: bytes.into(), digests }];
            let object = ObjectId { epoch: Epoch(1), sequence };
            let written = storage.checkpoints.write(object, files, Compression::LinkIsShort).await;
            shares.push(written.unwrap()[0].length.0 / CHUNK_SIZE as u64);
        }
        assert_eq!(shares, [0, 1, 2]);
    }
}
