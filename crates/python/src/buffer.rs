//! `_native.Buffer`: verified bytes that Python may use in place, and views of Python's own memory.

use std::{ffi::c_int, slice};

use bytes::Bytes;
use pyo3::{buffer::PyBuffer, exceptions::PyValueError, ffi, prelude::*};

/// Read-only bytes. Every view of them holds a reference to this object, which has no way to let go
/// of them earlier: so a mapping lasts exactly until its last view is gone.
#[pyclass(frozen, module = "regrow._native")]
pub(crate) struct Buffer(pub(crate) Bytes);

#[pymethods]
impl Buffer {
    unsafe fn __getbuffer__(
        this: Bound<'_, Self>,
        view: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        const READ_ONLY: c_int = 1;
        let bytes = &this.get().0;
        let (start, length) = (bytes.as_ptr().cast_mut().cast(), bytes.len().cast_signed());
        // SAFETY: the interpreter gave `view`, which takes a reference to `this`, whose bytes never
        // move. A request to write is refused.
        match unsafe {
            ffi::PyBuffer_FillInfo(view, this.as_ptr(), start, length, READ_ONLY, flags)
        } {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }
}

/// The bytes of a Python object, for use without the GIL, as `os.write` would.
pub(crate) fn readable(buffer: &PyBuffer<u8>) -> PyResult<&[u8]> {
    match buffer.len_bytes() {
        0 => Ok(&[]),
        length if buffer.is_c_contiguous() => {
            // SAFETY: an object neither moves nor frees its memory while a buffer of it is held.
            Ok(unsafe { slice::from_raw_parts(buffer.buf_ptr().cast(), length) })
        }
        _ => Err(PyValueError::new_err("the buffer must be contiguous")),
    }
}

/// The same, to be filled as `os.readv` would.
pub(crate) fn writable(buffer: &mut PyBuffer<u8>) -> PyResult<&mut [u8]> {
    match buffer.len_bytes() {
        _ if buffer.readonly() || !buffer.is_c_contiguous() => {
            Err(PyValueError::new_err("the buffer must be writable and contiguous"))
        }
        0 => Ok(&mut []),
        // SAFETY: as above, and its owner allows writing.
        length => Ok(unsafe { slice::from_raw_parts_mut(buffer.buf_ptr().cast(), length) }),
    }
}
