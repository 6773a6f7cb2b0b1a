//! Multipart uploads in progress. They end with the process: a writer then starts over.
//!
//! Dropping a part removes its file, so calls that can drop one block, and do it unlocked.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use regrow_s3::limits;
use s3s::{
    S3Result,
    dto::{CompletedPart, ETag},
    s3_error,
};

use super::disk::{Name, Staged};

/// An upload with no part under way for this long is abandoned.
pub(super) const IDLE_MAX: Duration = Duration::from_secs(600);
const UPLOADS_MAX: usize = 10_000;

#[derive(Default)]
pub(super) struct Uploads(Mutex<HashMap<String, Upload>>);

struct Upload {
    name: Name,
    parts: BTreeMap<i32, (Staged, ETag)>,
    touched: Instant,
    /// Each part under way holds a clone.
    arriving: Arc<()>,
}

/// A part under way. Its upload does not expire, however slow the link is.
pub(super) struct Arriving {
    id: String,
    number: i32,
    _hold: Arc<()>,
}

impl Uploads {
    pub(super) fn begin(&self, name: Name) -> S3Result<String> {
        let mut uploads = self.0.lock();
        if uploads.len() >= UPLOADS_MAX {
            return Err(s3_error!(SlowDown, "{UPLOADS_MAX} uploads are unfinished: try again"));
        }
        let id = format!("{:032x}", rand::random::<u128>());
        let (parts, arriving) = Default::default();
        uploads.insert(id.clone(), Upload { name, parts, touched: Instant::now(), arriving });
        Ok(id)
    }

    pub(super) fn expect_part(&self, id: String, name: &Name, number: i32) -> S3Result<Arriving> {
        limits::check_part_number(number)?;
        let hold = find(&mut self.0.lock(), &id, name)?.arriving.clone();
        Ok(Arriving { id, number, _hold: hold })
    }

    pub(super) fn add_part(&self, arrived: Arriving, part: Staged, etag: ETag) -> S3Result<()> {
        let _replaced = {
            let mut uploads = self.0.lock();
            let upload = uploads.get_mut(&arrived.id).ok_or_else(|| s3_error!(NoSuchUpload))?;
            upload.touched = Instant::now();
            upload.parts.insert(arrived.number, (part, etag))
        };
        Ok(())
    }

    /// Ends an upload, and gives the parts that the writer `chose`, in order.
    pub(super) fn end(
        &self,
        id: &str,
        name: &Name,
        chose: &[CompletedPart],
    ) -> S3Result<Vec<Staged>> {
        if !chose.is_sorted_by(|earlier, later| earlier.part_number < later.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let mut uploads = self.0.lock();
        let parts = &mut find(&mut uploads, id, name)?.parts;
        let number = |part: &CompletedPart| part.part_number.unwrap_or(0);
        let was_received = |part: &CompletedPart| {
            parts.get(&number(part)).is_some_and(|(_, etag)| Some(etag) == part.e_tag.as_ref())
        };
        if !chose.iter().all(was_received) {
            return Err(s3_error!(InvalidPart));
        }
        let chosen = chose.iter().filter_map(|part| parts.remove(&number(part)));
        let chosen = chosen.map(|(staged, _)| staged).collect();
        let _unchosen = uploads.remove(id);
        drop(uploads);
        Ok(chosen)
    }

    pub(super) fn expire(&self, now: Instant) {
        let abandoned = |_: &String, upload: &mut Upload| {
            Arc::strong_count(&upload.arriving) == 1 && now > upload.touched + IDLE_MAX
        };
        let expired: Vec<_> = self.0.lock().extract_if(abandoned).collect();
        for (_, upload) in expired {
            tracing::info!(key = upload.name.key, "an abandoned upload has expired");
        }
    }
}

fn find<'a>(
    uploads: &'a mut HashMap<String, Upload>,
    id: &str,
    name: &Name,
) -> S3Result<&'a mut Upload> {
    uploads.get_mut(id).filter(|upload| upload.name == *name).ok_or_else(|| s3_error!(NoSuchUpload))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::service::disk::Disk;

    #[test]
    fn an_abandoned_upload_expires_with_its_parts_but_a_slow_one_does_not() {
        let dir = tempfile::tempdir().unwrap();
        let part = Disk::open(dir.path(), "bucket").unwrap().stage();
        let path = part.path().to_owned();
        std::fs::write(&path, "part").unwrap();
        let uploads = Uploads::default();
        let name = Name { bucket: "bucket".into(), key: "key".into() };
        let id = uploads.begin(name.clone()).unwrap();

        let arriving = uploads.expect_part(id.clone(), &name, 1).unwrap();
        uploads.expire(Instant::now() + 2 * IDLE_MAX);
        uploads.add_part(arriving, part, ETag::Strong("tag".into())).unwrap();
        uploads.expire(Instant::now());
        assert!(path.exists());

        uploads.expire(Instant::now() + 2 * IDLE_MAX);
        assert!(!path.exists());
        assert!(uploads.expect_part(id, &name, 2).is_err());
    }
}
