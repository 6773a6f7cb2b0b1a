//! Jobs and their recipes, from the check of a submission to the removal of what a job does not
//! keep.

pub(super) mod endings;
pub(super) mod life;
pub(super) mod plan;
pub(super) mod recipes;
