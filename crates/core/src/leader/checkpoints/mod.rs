//! What goes to durable storage, and when, so that the gate seldom has to hold a task.

pub(super) mod budget;
pub(super) mod checkpointer;
pub(super) mod link;
pub(super) mod storage;
pub(super) mod upload_pace;
