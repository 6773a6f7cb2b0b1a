//! A service in a temporary folder, and the data that tests write to it.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use regrow_core::{ByteRate, Checkpoint, ChunkDigests, ClusterId, Epoch, ObjectId, Result};
use regrow_durable::{
    Checkpoints, MemoryFile, Target,
    service::{Config, Service},
};
use regrow_proto::Token;
use tokio::task::JoinHandle;

pub(crate) const FAST: ByteRate = ByteRate(10_000_000_000);
pub(crate) const CLUSTER: ClusterId = ClusterId(7);

pub(crate) struct Durable {
    pub(crate) config: Config,
    pub(crate) token: Token,
    serving: JoinHandle<()>,
    _dir: tempfile::TempDir,
}

impl Durable {
    pub(crate) async fn start(rate: ByteRate) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let token = Token::generate();
        let mut config = Config {
            name: "durable".into(),
            listen: ([127, 0, 0, 1], 0).into(),
            dir: dir.path().join("durable"),
            rate,
            token_file: dir.path().join("token"),
            tls: None,
        };
        token.write(&config.token_file).unwrap();
        let service = Service::bind(&config).await.unwrap();
        config.listen = service.address();
        Self { config, token, serving: tokio::spawn(service.serve()), _dir: dir }
    }

    /// Starts again on the same folder, and on another port.
    pub(crate) async fn restart(&mut self) {
        self.serving.abort();
        self.config.listen.set_port(0);
        // The folder is free once the old service's connections have ended.
        for _ in 0..600 {
            if let Ok(service) = Service::bind(&self.config).await {
                self.config.listen = service.address();
                self.serving = tokio::spawn(service.serve());
                return;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("the service did not start again");
    }

    pub(crate) fn checkpoints(&self) -> Checkpoints {
        self.checkpoints_at(self.config.listen)
    }

    pub(crate) fn checkpoints_at(&self, address: std::net::SocketAddr) -> Checkpoints {
        Checkpoints::connect(&Target::bundled(address.to_string()), &self.token, None, CLUSTER)
            .unwrap()
    }

    /// A plain S3 client, which signs its payloads.
    pub(crate) fn s3(&self) -> AmazonS3Builder {
        AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", self.config.listen))
            .with_allow_http(true)
            .with_bucket_name("regrow")
            .with_access_key_id("regrow")
            .with_secret_access_key(self.token.expose())
    }

    pub(crate) fn objects_on_disk(&self) -> Vec<PathBuf> {
        entries(&self.config.dir.join("buckets/regrow"))
    }

    /// Waits until the sizes of the unfinished writes are as wanted.
    pub(crate) async fn wait_until_staged(&self, wanted: impl Fn(&[u64]) -> bool) {
        for _ in 0..600 {
            let staged = entries(&self.config.dir.join("staging"));
            let size = |path: &PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
            if wanted(&staged.iter().map(size).collect::<Vec<_>>()) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("staging holds {:?}", entries(&self.config.dir.join("staging")));
    }
}

fn entries(dir: &Path) -> Vec<PathBuf> {
    dir.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

pub(crate) fn object(sequence: u64) -> ObjectId {
    ObjectId { epoch: Epoch(1), sequence }
}

pub(crate) fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes.into()
}

pub(crate) fn text(length: usize) -> Bytes {
    (0..).flat_map(|row| format!("row {row} of a table\n").into_bytes()).take(length).collect()
}

pub(crate) fn file(bytes: Bytes) -> MemoryFile {
    let file = tempfile::tempfile().unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &bytes, 0).unwrap();
    // SAFETY: nothing else has the file.
    unsafe { MemoryFile::map(file, Arc::new(ChunkDigests::of(&bytes))) }.unwrap()
}

pub(crate) async fn read(from: &Checkpoints, at: Checkpoint, file: &MemoryFile) -> Result<Vec<u8>> {
    let reader = from.open(at, file.digests.content()).await?;
    assert_eq!(reader.digests(), &file.digests);
    let chunks = reader.read_chunks(0..file.digests.chunks.len() as u64);
    Ok(chunks.try_collect::<Vec<_>>().await?.concat())
}
