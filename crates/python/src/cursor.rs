//! `_native.Cursor`: a position in a file, and the chunks that were last read there.
//!
//! DuckDB calls `seek` and then `read` on one object from many threads, and trusts the GIL to keep
//! each pair together. So neither may run Python code or release the GIL until the read has taken
//! its range. The lock here is only held together with the GIL, and so is never waited for.

use std::{
    ops::Range,
    sync::{Mutex, PoisonError},
};

use bytes::Bytes;
use pyo3::{buffer::PyBuffer, exceptions::PyValueError, prelude::*, types::PyBytes};
use regrow_core::CHUNK_SIZE;

use crate::{
    buffer::{Buffer, writable},
    file::File,
};

const CHUNK: u64 = CHUNK_SIZE as u64;

#[pyclass(frozen, module = "regrow._native")]
pub(crate) struct Cursor {
    size: u64,
    /// How much a small read fetches: whole chunks, since no less can be verified.
    window_size: u64,
    /// None once it is closed, so that it keeps no mapping.
    state: Mutex<Option<State>>,
}

struct State {
    file: Py<File>,
    position: u64,
    window_start: u64,
    window: Bytes,
}

#[pymethods]
impl Cursor {
    #[new]
    fn new(file: Py<File>, buffer_size: u64) -> Self {
        let size = file.get().size();
        let window_size = buffer_size.min(size).max(1).next_multiple_of(CHUNK);
        let state = State { file, position: 0, window_start: 0, window: Bytes::new() };
        Self { size, window_size, state: Mutex::new(Some(state)) }
    }

    #[getter]
    fn file(&self, py: Python<'_>) -> PyResult<Py<File>> {
        self.with(|state| state.file.clone_ref(py))
    }

    fn close(&self) {
        let _closed = self.state.lock().unwrap_or_else(PoisonError::into_inner).take();
    }

    fn tell(&self) -> PyResult<u64> {
        self.with(|state| state.position)
    }

    #[pyo3(signature = (offset, whence = 0, /))]
    fn seek(&self, offset: i64, whence: usize) -> PyResult<u64> {
        let origin = [0, self.tell()?, self.size].get(whence).copied();
        let position =
            origin.and_then(|origin| origin.checked_add_signed(offset)).ok_or_else(|| {
                PyValueError::new_err(format!("cannot seek by {offset} with whence {whence}"))
            })?;
        self.with(|state| state.position = position).map(|()| position)
    }

    #[pyo3(signature = (size = None, /))]
    fn read<'py>(&self, py: Python<'py>, size: Option<i64>) -> PyResult<Bound<'py, PyBytes>> {
        self.advance(limit(size), |range| {
            let length = (range.end - range.start) as usize;
            PyBytes::new_with(py, length, |target| self.fill(py, range.start, target))
        })
    }

    /// `target` is a buffer of plain bytes.
    fn read_into(&self, py: Python<'_>, mut target: PyBuffer<u8>) -> PyResult<usize> {
        let target = writable(&mut target)?;
        self.advance(target.len() as u64, |range| {
            let length = (range.end - range.start) as usize;
            self.fill(py, range.start, &mut target[..length]).map(|()| length)
        })
    }

    #[pyo3(signature = (size = None, /))]
    fn read_buffer(&self, py: Python<'_>, size: Option<i64>) -> PyResult<Buffer> {
        self.advance(limit(size), |range| {
            let length = range.end - range.start;
            if length == 0 || length >= self.window_size {
                return self.file(py)?.get().buffer(py, range.start, range.end);
            }
            let ahead = self.window_from(py, range.start)?;
            match ahead.len() as u64 >= length {
                true => Ok(Buffer(ahead.slice(..length as usize))),
                false => self.file(py)?.get().buffer(py, range.start, range.end),
            }
        })
    }

    #[pyo3(signature = (size = None, /))]
    fn readline<'py>(&self, py: Python<'py>, size: Option<i64>) -> PyResult<Bound<'py, PyBytes>> {
        let (start, mut line) = (self.tell()?, Vec::new());
        let length_max = limit(size).min(self.size.saturating_sub(start)) as usize;
        while line.len() < length_max && line.last() != Some(&b'\n') {
            let ahead = self.window_from(py, start + line.len() as u64)?;
            let ahead = &ahead[..ahead.len().min(length_max - line.len())];
            line.extend(ahead.split_inclusive(|byte| *byte == b'\n').next().unwrap_or_default());
        }
        self.with(|state| state.position = start + line.len() as u64)?;
        Ok(PyBytes::new(py, &line))
    }
}

impl Cursor {
    fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> PyResult<T> {
        let outcome = self.state.lock().unwrap_or_else(PoisonError::into_inner).as_mut().map(work);
        outcome.ok_or_else(|| PyValueError::new_err("I/O operation on closed file"))
    }

    /// Takes the next `length` bytes, or what is left, for `read`. If that fails it gives them back,
    /// so that trying again skips nothing.
    fn advance<T>(&self, length: u64, read: impl FnOnce(Range<u64>) -> PyResult<T>) -> PyResult<T> {
        let (start, end) = self.with(|state| {
            let start = state.position;
            state.position += length.min(self.size.saturating_sub(start));
            (start, state.position)
        })?;
        read(start..end).inspect_err(|_| {
            let _ = self.with(|state| {
                if state.position == end {
                    state.position = start;
                }
            });
        })
    }

    /// Fills all of `target`, which ends within the file.
    fn fill(&self, py: Python<'_>, start: u64, target: &mut [u8]) -> PyResult<()> {
        let mut filled = 0;
        while filled < target.len() {
            let (at, rest) = (start + filled as u64, &mut target[filled..]);
            // A part of a chunk goes through the window, where the read next to it will find it.
            filled += if at.is_multiple_of(CHUNK) && rest.len() as u64 >= self.window_size {
                let whole = rest.len() - rest.len() % CHUNK_SIZE;
                self.file(py)?.get().fill(py, at, &mut rest[..whole])?
            } else {
                let ahead = self.window_from(py, at)?;
                let count = ahead.len().min(rest.len());
                rest[..count].copy_from_slice(&ahead[..count]);
                count
            };
        }
        Ok(())
    }

    /// Some bytes from `at`, which is within the file.
    fn window_from(&self, py: Python<'_>, at: u64) -> PyResult<Bytes> {
        let (mut start, mut window) =
            self.with(|state| (state.window_start, state.window.clone()))?;
        if !(start..start + window.len() as u64).contains(&at) {
            start = at - at % CHUNK;
            window = self.file(py)?.get().buffer(py, start, start + self.window_size)?.0;
            self.with(|state| (state.window_start, state.window) = (start, window.clone()))?;
        }
        Ok(window.slice((at - start) as usize..))
    }
}

/// As in all of Python, no size or a negative one means no limit.
fn limit(size: Option<i64>) -> u64 {
    size.and_then(|size| size.try_into().ok()).unwrap_or(u64::MAX)
}
