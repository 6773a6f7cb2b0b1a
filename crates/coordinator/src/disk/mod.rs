//! A coordinator's folder.
//!
//! ```text
//! format      the version of everything here; also the lock
//! charter     which cluster this is
//! log/        RocksDB: the vote and the entries, fsynced
//! state       the name of the current state
//! state-N/    RocksDB: what the entries have written. All but the current one are leftovers.
//! ```

mod image;
mod log;
mod parts;
mod state;
#[cfg(test)]
mod tests;

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

pub(crate) use self::{
    image::{Folder, Image},
    log::Log,
    state::State,
};
use crate::{Tuning, types::Charter};

/// Raise it with any change to what is stored here. The core has its own for its records.
const FORMAT: u32 = 4;

/// What a folder says that it holds. One that says otherwise is refused before anything is written.
pub fn format() -> String {
    format!("regrow coordinator, format {FORMAT}, catalog {}", regrow_core::Core::FORMAT)
}

/// All that a coordinator keeps.
pub(crate) struct Disk {
    pub(crate) log: Log,
    pub(crate) state: State,
    dir: PathBuf,
    charter: Mutex<Option<Charter>>,
    _lock: File,
}

impl Disk {
    /// Opens `dir`, making it if it is missing.
    pub(crate) fn open(dir: &Path, tuning: &Tuning) -> anyhow::Result<Self> {
        let open = || -> anyhow::Result<Self> {
            // It holds every path, and each recipe's command and environment.
            fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
            let lock = lock(dir)?;
            let charter = read_if_present(&dir.join("charter"))?.map(|bytes| decode(&bytes));
            let disk = Self {
                charter: Mutex::new(charter.transpose()?),
                log: Log::open(&dir.join("log"))?,
                state: State::open(dir, tuning.cache)?,
                dir: dir.to_owned(),
                _lock: lock,
            };
            File::open(dir)?.sync_all()?;
            Ok(disk)
        };
        open().with_context(|| format!("cannot open the coordinator's folder {}", dir.display()))
    }

    /// None if this disk has never been part of a cluster.
    pub(crate) fn charter(&self) -> Option<Charter> {
        self.charter.lock().clone()
    }

    pub(crate) async fn save_charter(&self, charter: Charter) -> io::Result<()> {
        let (dir, bytes) = (self.dir.clone(), encode(&charter));
        blocking(move || replace_file(&dir, "charter", &bytes)).await?;
        *self.charter.lock() = Some(charter);
        Ok(())
    }
}

/// Keeps other processes out of `dir`, and checks or records its format.
fn lock(dir: &Path) -> anyhow::Result<File> {
    let mut file = File::options().read(true).append(true).create(true).open(dir.join("format"))?;
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => bail!("another coordinator is using it"),
        Err(TryLockError::Error(error)) => return Err(error.into()),
    }
    let (own, mut found) = (format(), String::new());
    (&file).take(256).read_to_string(&mut found)?;
    if found.is_empty() {
        file.write_all(format!("{own}\n").as_bytes())?;
        file.sync_all()?;
    } else {
        let found = found.trim();
        ensure!(found == own, "it holds {found:?}, not {own:?}; use the regrow that made it");
    }
    Ok(file)
}

/// After a crash, the file has its old contents or its new ones.
fn replace_file(dir: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = dir.join(format!("{name}.draft"));
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, dir.join(name))?;
    File::open(dir)?.sync_all()
}

fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own records can always be encoded")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// Runs disk work where it cannot hold up heartbeats.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// What the log's and the state's RocksDB have in common.
fn common_options() -> rocksdb::Options {
    let mut options = rocksdb::Options::default();
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 << 20);
    options.set_max_open_files(400);
    options.set_max_write_buffer_number(4);
    // Left to the kernel, a large table is written in one burst, and the log's fsync waits for it.
    options.set_bytes_per_sync(1 << 20);
    options
}
