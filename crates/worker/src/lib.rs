//! Memory, data transfer, task running and checkpoint upload.
