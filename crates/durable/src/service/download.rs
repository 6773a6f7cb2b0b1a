//! A range of an object on its way from the disk to a reader, throttled.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, sync::Arc};

use bytes::Bytes;
use rustix::fs::{Mode, OFlags, openat};
use s3s::dto::StreamingBlob;

use super::{
    disk::{Stored, part_name},
    throttle::Throttle,
};

/// Streams `range` of the file or folder `object`. If the disk has less, the stream fails.
pub(super) fn send(
    object: File,
    stored: Arc<Stored>,
    range: Range<u64>,
    throttle: Throttle,
) -> StreamingBlob {
    let cursor = Cursor { object, stored, range, part: None };
    StreamingBlob::wrap(futures::stream::try_unfold(cursor, move |mut cursor| {
        let throttle = throttle.clone();
        async move {
            if cursor.range.is_empty() {
                return io::Result::Ok(None);
            }
            let turn_bytes = throttle.turn_bytes();
            let read = move || cursor.read(turn_bytes).map(|piece| (piece, cursor));
            let (piece, cursor) = tokio::task::spawn_blocking(read).await??;
            throttle.pass(piece.len()).await;
            Ok(Some((piece, cursor)))
        }
    }))
}

struct Cursor {
    object: File,
    stored: Arc<Stored>,
    range: Range<u64>,
    /// The part that was read last, and its index.
    part: Option<(usize, File)>,
}

impl Cursor {
    fn read(&mut self, length_max: usize) -> io::Result<Bytes> {
        let at = self.range.start;
        let ends = &self.stored.part_ends;
        let index = ends.partition_point(|&end| end <= at);
        let (file, extent) = match ends.get(index) {
            None => (&self.object, 0..self.stored.size),
            Some(&end) => {
                let part = match self.part.take() {
                    Some((open, part)) if open == index => part,
                    _ => {
                        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
                        openat(&self.object, part_name(index), flags, Mode::empty())?.into()
                    }
                };
                let start = index.checked_sub(1).map_or(0, |before| ends[before]);
                (&self.part.insert((index, part)).1, start..end)
            }
        };
        let length = (extent.end.min(self.range.end) - at).min(length_max as u64);
        let mut piece = vec![0; length as usize];
        file.read_exact_at(&mut piece, at - extent.start)?;
        self.range.start += length;
        Ok(piece.into())
    }
}
