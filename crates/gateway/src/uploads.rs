//! The multipart uploads that this gateway knows of. They end with the process.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use regrow_core::{Content, FilePath};
use s3s::{S3Error, S3Result, s3_error};
use tokio::sync::OwnedMutexGuard;

use crate::staging::Part;

const UPLOADS_MAX: usize = 10_000;
/// How long a completed upload is remembered, for a writer that did not hear that it was.
const COMPLETED_LIFE: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub(crate) struct Uploads(Mutex<HashMap<String, Arc<Upload>>>);

pub(crate) struct Upload {
    pub(crate) id: String,
    pub(crate) path: FilePath,
    pub(crate) begun: SystemTime,
    touched: Mutex<Instant>,
    /// Held through a completion, so that a retry or an abort waits to learn how that went.
    state: Arc<tokio::sync::Mutex<State>>,
}

pub(crate) enum State {
    Open {
        parts: BTreeMap<i32, Arc<Part>>,
        /// A completion has failed, perhaps after its commit.
        may_be_saved: bool,
    },
    Completed {
        /// Stands for the list of parts that it was completed with.
        choice: u64,
        content: Content,
    },
    Aborted,
}

pub(crate) fn no_such_upload() -> S3Error {
    s3_error!(
        NoSuchUpload,
        "the upload has ended or expired, or began at another gateway or before this one \
         restarted; upload the key again"
    )
}

impl State {
    pub(crate) fn parts(&mut self) -> S3Result<&mut BTreeMap<i32, Arc<Part>>> {
        match self {
            Self::Open { parts, .. } => Ok(parts),
            _ => Err(no_such_upload()),
        }
    }
}

impl Upload {
    /// Waits at most for the completion that is under way, whose every step has a deadline.
    pub(crate) async fn state(&self) -> OwnedMutexGuard<State> {
        let state = self.state.clone().lock_owned().await;
        self.touch();
        state
    }

    pub(crate) fn touch(&self) {
        *self.touched.lock() = Instant::now();
    }

    fn is_open(&self) -> bool {
        self.state.try_lock().ok().is_none_or(|state| matches!(*state, State::Open { .. }))
    }
}

impl Uploads {
    pub(crate) fn begin(&self, path: FilePath) -> S3Result<String> {
        let mut uploads = self.0.lock();
        if uploads.len() >= UPLOADS_MAX {
            uploads.retain(|_, upload| upload.is_open());
        }
        if uploads.len() >= UPLOADS_MAX {
            return Err(s3_error!(SlowDown, "{UPLOADS_MAX} uploads are unfinished; abort some"));
        }
        let id = format!("{:032x}", rand::random::<u128>());
        let state = Arc::new(State::Open { parts: BTreeMap::new(), may_be_saved: false }.into());
        let (begun, touched) = (SystemTime::now(), Mutex::new(Instant::now()));
        uploads
            .insert(id.clone(), Arc::new(Upload { id: id.clone(), path, begun, touched, state }));
        Ok(id)
    }

    pub(crate) fn find(&self, id: &str, path: &FilePath) -> S3Result<Arc<Upload>> {
        let upload = self.0.lock().get(id).filter(|upload| upload.path == *path).cloned();
        upload.ok_or_else(no_such_upload)
    }

    /// Those that have not ended, in no order.
    pub(crate) fn open(&self) -> Vec<Arc<Upload>> {
        self.0.lock().values().filter(|upload| upload.is_open()).cloned().collect()
    }

    /// Forgets the uploads that no request holds, and that none has touched for `idle_max`.
    pub(crate) fn expire(&self, idle_max: Duration) {
        self.0.lock().retain(|_, upload| {
            let life = if upload.is_open() { idle_max } else { COMPLETED_LIFE };
            let stays = Arc::strong_count(upload) > 1 || upload.touched.lock().elapsed() < life;
            if !stays && upload.is_open() {
                tracing::info!(path = %upload.path, "an abandoned upload has expired");
            }
            stays
        });
    }
}
