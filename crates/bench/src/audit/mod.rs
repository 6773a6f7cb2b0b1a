//! An auditor that checks a run from its trace files alone.
//!
//! It is written from the definitions in `ARCHITECTURE.md` and uses none of the store's crates, not
//! even their ids, so that a mistake in the coordinator's arithmetic cannot be repeated here.

mod exposure;
mod reruns;
#[cfg(test)]
mod tests;
mod trace;

pub(crate) use exposure::Exposures;
pub(crate) use reruns::{Failure, Reruns};
pub(crate) use trace::{FileName, Micros, Trace};
