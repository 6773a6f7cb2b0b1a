//! The link to durable storage: the uploads under way, what comes of them, and how fast they go.

use std::{collections::BTreeMap, time::Duration};

use rustc_hash::FxHashMap;

use crate::{
    ByteCount, ByteRate, Checkpoint, Command, Compression, Fact, FileId, FileRef, JobId, Moment,
    ObjectId, SessionId, Settings, TaskId,
    leader::{Core, Timer, tasks::results::outputs_of},
};

/// The next uploads start when those under way have less than this left, so that the link neither
/// idles between cuts nor is shared by many, none of which would then be of use for a long time.
const WINDOW: Duration = Duration::from_millis(100);
/// The measured rate remembers about this much of the link's busy time.
const METER_MEMORY: Duration = Duration::from_secs(120);
/// A worker's files are packed into objects of about this size, and no more than this many.
const OBJECT_BYTES: ByteCount = ByteCount::mib(64);
const OBJECT_FILES_MAX: usize = 4096;
/// How long to wait after a failed upload.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct Link {
    uploads: FxHashMap<ObjectId, Upload>,
    pub(crate) bytes_in_flight: ByteCount,
    /// How much of that something is waiting for.
    urgent_bytes_in_flight: ByteCount,
    configured_rate: ByteRate,
    /// Bytes that the link has absorbed, and the time in which it had any to absorb.
    measured: (ByteCount, Duration),
    measured_until: Moment,
    /// Why the last upload failed, if it did, and when.
    pub(crate) failure: Option<(String, Moment)>,
}

struct Upload {
    session: SessionId,
    files: Vec<FileRef>,
    reason: Reason,
}

/// Why files are uploaded.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reason {
    /// They are part of this job's cut.
    Cut(JobId),
    /// They are the outputs of this held task.
    WriteThrough(TaskId),
    /// They must leave a worker, or cannot be trusted to lineage.
    Rescue,
    /// They are long-lived, and the link has nothing better to do.
    Spare,
}

impl Upload {
    fn bytes(&self) -> ByteCount {
        self.files.iter().map(|file| file.content.size).sum()
    }

    fn urgent_bytes(&self) -> ByteCount {
        let is_urgent = matches!(self.reason, Reason::WriteThrough(_) | Reason::Rescue);
        if is_urgent { self.bytes() } else { ByteCount::ZERO }
    }
}

impl Link {
    pub(crate) fn new(settings: &Settings) -> Self {
        let prior = Duration::from_secs(1);
        Self {
            uploads: FxHashMap::default(),
            bytes_in_flight: ByteCount::ZERO,
            urgent_bytes_in_flight: ByteCount::ZERO,
            configured_rate: settings.durable_rate,
            measured: (settings.durable_rate.bytes_in(prior), prior),
            measured_until: Moment::default(),
            failure: None,
        }
    }

    pub(crate) fn rate(&self) -> ByteRate {
        ByteRate::of(self.measured.0, self.measured.1)
    }

    /// The measured rate is too low when uploads are few and small, so it only ever widens this.
    pub(crate) fn window(&self) -> ByteCount {
        self.rate().max(self.configured_rate).bytes_in(WINDOW).max(ByteCount(1))
    }

    pub(crate) fn has_room(&self) -> bool {
        self.bytes_in_flight < self.window()
    }

    /// What something is waiting for does not queue behind cuts, only behind its own kind.
    pub(crate) fn has_room_for_urgent(&self) -> bool {
        self.urgent_bytes_in_flight < self.window()
    }

    pub(crate) fn is_writing(&self, object: ObjectId) -> bool {
        self.uploads.contains_key(&object)
    }

    fn measure(&mut self, now: Moment, absorbed: ByteCount) {
        let (bytes, time) = &mut self.measured;
        if !self.uploads.is_empty() && self.failure.is_none() {
            *time += now - self.measured_until;
            *bytes += absorbed;
        }
        if *time > METER_MEMORY {
            (*bytes, *time) = (bytes.scaled(0.5), *time / 2);
        }
        self.measured_until = now;
    }
}

impl Core {
    /// Starts uploading those of `files` that can be, each from a worker that holds it. Gives the
    /// number of objects.
    pub(crate) fn upload(&mut self, files: Vec<FileId>, reason: Reason) -> u32 {
        let mut by_holder: BTreeMap<SessionId, Vec<(ByteCount, Vec<FileRef>)>> = BTreeMap::new();
        for id in files {
            if !self.graph.file(id).is_some_and(|file| file.can_upload()) {
                continue;
            }
            self.graph.update(id, |file| file.is_uploading = true);
            let holder = self.offered_holders(id).next().expect("it can be uploaded");
            let (objects, copy) = (by_holder.entry(holder).or_default(), self.graph.file_ref(id));
            match objects.last_mut() {
                Some((bytes, files)) if *bytes < OBJECT_BYTES && files.len() < OBJECT_FILES_MAX => {
                    *bytes += copy.content.size;
                    files.push(copy);
                }
                _ => objects.push((copy.content.size, vec![copy])),
            }
        }
        let mut count = 0;
        for (session, objects) in by_holder {
            for (_, files) in objects {
                self.start_upload(Upload { session, files, reason });
                count += 1;
            }
        }
        count
    }

    /// Starts uploading a held task's own outputs, unless that is under way.
    pub(crate) fn upload_held(&mut self, task: TaskId) {
        let Some(held) = self.held(task).filter(|held| held.upload.is_none()) else { return };
        let (session, files) = (held.session, outputs_of(task, &held.success).collect());
        let object =
            self.start_upload(Upload { session, files, reason: Reason::WriteThrough(task) });
        self.held_mut(task).expect("it is held").upload = Some(object);
    }

    fn start_upload(&mut self, upload: Upload) -> ObjectId {
        let object = ObjectId { epoch: self.epoch, sequence: self.next_sequence() };
        self.link.measure(self.now, ByteCount::ZERO);
        self.link.bytes_in_flight += upload.bytes();
        self.link.urgent_bytes_in_flight += upload.urgent_bytes();
        let (files, compression) = (upload.files.clone(), self.compression());
        self.command(upload.session, Command::Upload { object, files, compression });
        self.link.uploads.insert(object, upload);
        object
    }

    /// Compression trades CPU for the link, and only the leader sees which of them jobs are short of.
    fn compression(&self) -> Compression {
        let is_link_short = !self.checkpointer.jobs_held.is_empty() || self.is_link_overloaded();
        let is_cpu_short = self.slots_taken() >= 1.0;
        match (is_link_short, is_cpu_short) {
            (true, false) => Compression::LinkIsShort,
            (false, true) => Compression::Never,
            _ => Compression::WhenItPays,
        }
    }

    pub(crate) fn on_uploaded(
        &mut self,
        session: SessionId,
        object: ObjectId,
        result: Result<Vec<Checkpoint>, String>,
    ) {
        let upload = self.link.uploads.get(&object).filter(|upload| upload.session == session);
        let Some(upload) = upload else { return };
        let is_whole = |checkpoints: &Vec<Checkpoint>| {
            checkpoints.len() == upload.files.len()
                && checkpoints.iter().all(|c| c.object == object)
        };
        match result {
            Ok(checkpoints) if is_whole(&checkpoints) => {
                self.link.measure(self.now, upload.bytes());
                self.link.failure = None;
                self.totals.bytes_checkpointed += checkpoints.iter().map(|c| c.length).sum();
                self.end_upload(object, Some(checkpoints));
            }
            result => {
                // Files that were deleted in the meantime are no fault of the link's.
                if upload.files.iter().all(|file| self.is_still_held(session, file)) {
                    let why = result.err().unwrap_or_else(|| "its worker miscounted it".into());
                    self.link.failure = Some((why, self.now));
                }
                self.end_upload(object, None);
            }
        }
    }

    fn is_still_held(&self, session: SessionId, file: &FileRef) -> bool {
        self.workers[session].copies.contains(&file.id) || self.held(file.id.maker()).is_some()
    }

    pub(crate) fn fail_uploads_from(&mut self, session: SessionId) {
        let lost = self.link.uploads.iter().filter(|(_, upload)| upload.session == session);
        for object in lost.map(|(&object, _)| object).collect::<Vec<_>>() {
            self.end_upload(object, None);
        }
    }

    fn end_upload(&mut self, object: ObjectId, checkpoints: Option<Vec<Checkpoint>>) {
        self.link.measure(self.now, ByteCount::ZERO);
        let upload = self.link.uploads.remove(&object).expect("the upload is under way");
        self.link.bytes_in_flight -= upload.bytes();
        self.link.urgent_bytes_in_flight -= upload.urgent_bytes();
        self.workers.crowded.insert(upload.session);
        if let Reason::WriteThrough(task) = upload.reason
            && let Some(held) = self.held_mut(task).filter(|held| held.upload == Some(object))
        {
            held.upload = None;
            match &checkpoints {
                None => self.after(RETRY_PAUSE, Timer::WriteThrough(task)),
                Some(checkpoints) => {
                    let held = self.take_held(task);
                    self.commit(task, &held, checkpoints);
                }
            }
        }
        for (index, copy) in upload.files.iter().enumerate() {
            if self.graph.is_committed(copy) {
                self.graph.update(copy.id, |file| file.is_uploading = false);
                if let Some(checkpoints) =
                    checkpoints.as_ref().filter(|_| !self.graph[copy.id].is_durable())
                {
                    self.record_checkpoint(copy.id, checkpoints[index]);
                }
            }
        }
        if checkpoints.is_none() {
            self.collector.suspect_orphans(self.now);
        }
        if !self.catalog.has_object(object) {
            self.collector.delete_object(object);
        }
        if let Reason::Cut(job) = upload.reason {
            self.on_cut_object_ended(job, checkpoints.is_some());
        }
    }

    /// Makes a file durable. Its checkpoint has been synced, and nothing relies on it before this
    /// record is in the log.
    pub(crate) fn record_checkpoint(&mut self, file: FileId, checkpoint: Checkpoint) {
        let was_available = self.graph[file].is_available();
        self.graph.update(file, |file| file.checkpoint = Some(Box::new(checkpoint)));
        self.catalog.count_checkpoints(checkpoint.object, 1);
        self.announce(Fact::Durable { file });
        self.checkpointer.has_new_checkpoints = true;
        self.collector.review(file.stage);
        if !was_available {
            self.on_available(file);
        }
        self.on_unwanted(file);
    }
}
