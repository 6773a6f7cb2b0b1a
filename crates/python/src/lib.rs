//! `regrow._native`: the Rust client, for the Python package in python/regrow.
//!
//! It blocks without the GIL, hears signals, and starts afresh after a `fork`. All that can be
//! said in Python is said there. python/regrow/_native.pyi has its types.

mod buffer;
mod client;
mod cursor;
mod draft;
mod error;
mod file;
mod runtime;
mod tree;
mod views;

use pyo3::prelude::*;

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_class::<client::Client>()?;
    module.add_class::<buffer::Buffer>()?;
    module.add_class::<file::File>()?;
    module.add_class::<cursor::Cursor>()?;
    module.add_class::<draft::Draft>()?;
    module.add_class::<tree::Tree>()?;
    Ok(())
}
