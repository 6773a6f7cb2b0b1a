//! The memory tier: a private tmpfs, the files in it, and who may use how much of it.

mod copy;
mod digest;
mod janitor;
mod mount;
mod own;
mod room;
mod tmpfs;

pub(crate) use copy::{Draft, FileCopy};
pub(crate) use mount::Mounts;
pub(crate) use own::{limit_heaps, return_free_heap, unmap_start_up_code};
pub(crate) use room::{Reservation, Room, Ticket};
pub(crate) use tmpfs::{Entry, HUGE_PAGE_SIZE, Tmpfs, allocated, footprint, remove};
