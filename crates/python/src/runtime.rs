//! Waiting for the async client from Python: without the GIL, interruptibly, and across `fork`.
//!
//! A forked child has none of its parent's threads, and shares its sockets. So it must neither use
//! nor drop what the parent made: it leaks that, and makes its own.

use std::{
    mem,
    pin::Pin,
    process,
    sync::{Mutex, PoisonError},
    time::Duration,
};

use pyo3::prelude::*;
use regrow_core::Result;
use tokio::runtime::{Builder, Runtime};

use crate::error::raise;

/// The longest that Ctrl-C goes unheard.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);
/// They only drive connections. Each call's own work is done by the thread that made it.
const THREADS: usize = 2;

/// A value of which each process has its own, made when it is first wanted.
pub(crate) struct PerProcess<T>(Mutex<Option<(u32, T)>>);

impl<T: Clone> PerProcess<T> {
    pub(crate) const fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// The lock is only held together with the GIL, as Python's `fork` is called, so no child finds
    /// it taken. `make` must therefore not release the GIL.
    pub(crate) fn get<E>(
        &self,
        _: Python<'_>,
        make: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut slot = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, value)) = slot.as_ref().filter(|(owner, _)| *owner == process::id()) {
            return Ok(value.clone());
        }
        let value = make()?;
        mem::forget(slot.replace((process::id(), value.clone())));
        Ok(value)
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        let slot = self.0.get_mut().unwrap_or_else(PoisonError::into_inner);
        mem::forget(slot.take_if(|(owner, _)| *owner != process::id()));
    }
}

/// This process's runtime.
pub(crate) fn runtime(py: Python<'_>) -> PyResult<&'static Runtime> {
    static RUNTIME: PerProcess<&'static Runtime> = PerProcess::new();
    RUNTIME.get(py, || {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(THREADS).thread_name("regrow").enable_all().build()?;
        Ok(&*Box::leak(Box::new(runtime)))
    })
}

/// Runs `work` to its end while other Python threads run. If a signal's handler raises, as that of
/// Ctrl-C does, `work` is dropped.
pub(crate) fn wait<T: Send>(
    py: Python<'_>,
    work: impl Future<Output = Result<T>> + Send,
) -> PyResult<T> {
    let runtime = runtime(py)?;
    let mut work: Pin<Box<_>> = Box::pin(work);
    loop {
        let slice = async { tokio::time::timeout(SIGNAL_INTERVAL, &mut work).await };
        if let Ok(outcome) = py.detach(|| runtime.block_on(slice)) {
            return outcome.map_err(raise);
        }
        if let Err(interrupt) = py.check_signals() {
            let _inside = runtime.enter();
            drop(work);
            return Err(interrupt);
        }
    }
}
