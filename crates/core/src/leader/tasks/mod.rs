//! A task's way from wanted to saved: `runs`, `placement`, `dispatch`, `results` and `commit`. A
//! rebuild goes the same way, and `recovery` starts it.

pub(super) mod attempts;
pub(super) mod commit;
pub(super) mod demand;
pub(super) mod dispatch;
pub(super) mod lanes;
pub(super) mod placement;
pub(super) mod racks;
pub(super) mod recovery;
pub(super) mod results;
pub(super) mod runs;
