//! Has one worker upload a large runtime file, and not all who first use it at the same moment.
//!
//! They would share one link to durable storage, and each task would wait for all the copies.

use std::{collections::BTreeMap, time::Duration};

use crate::{ByteCount, ByteRate, ErrorKind, FilePath, Moment, RUNTIME_BUCKET, Result};

/// Sending a smaller file again costs less than waiting for it.
const SIZE_MIN: ByteCount = ByteCount::kib(256);
/// The first sender is taken to have failed if it is slower than this.
const RATE_MIN: ByteRate = ByteRate(20_000_000);
const HEAD_START_MIN: Duration = Duration::from_secs(2);
/// Well within a client's patience.
const HEAD_START_MAX: Duration = Duration::from_secs(20);
const FILES_REMEMBERED_MAX: usize = 1024;

/// When each file's head start ends. A file gets only one, so nobody waits twice.
#[derive(Default)]
pub(crate) struct HeadStarts(BTreeMap<FilePath, Moment>);

impl HeadStarts {
    /// Lets an upload begin, or has it ask again, by when the file will most likely be there.
    pub(crate) fn admit(&mut self, path: &FilePath, size: ByteCount, now: Moment) -> Result<()> {
        if path.bucket() != RUNTIME_BUCKET || size < SIZE_MIN {
            return Ok(());
        }
        if self.0.len() >= FILES_REMEMBERED_MAX {
            self.0.clear();
        }
        match self.0.get(path) {
            Some(&end) if now < end => {
                Err(ErrorKind::TryAgain.because(format!("another worker is uploading {path}")))
            }
            Some(_) => Ok(()),
            None => {
                let head_start = (HEAD_START_MIN + RATE_MIN.time_for(size)).min(HEAD_START_MAX);
                self.0.insert(path.clone(), now + head_start);
                Ok(())
            }
        }
    }
}
