//! A slot's folders in the tmpfs, which its tasks see as `/in`, `/out` and `/tmp`.
//!
//! A slot keeps the same folders and empties them between tasks, so that its sandbox need not
//! mount them again.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use regrow_core::{ByteCount, Input};

use super::command::{input_name, output_name};
use crate::{
    fetch::Needs,
    memory::{Entry, Tmpfs, allocated, footprint, remove},
};

/// Bounds one look at a task's files. What is not seen still counts in the tmpfs's own figure.
const ENTRIES_MEASURED_MAX: usize = 20_000;

/// The three folders.
pub(super) struct Workspace {
    pub(super) inputs: PathBuf,
    pub(super) outputs: PathBuf,
    pub(super) scratch: PathBuf,
    _parent: Entry,
}

/// What a program wrote, moved out of its reach but not yet digested.
#[derive(Default)]
pub(super) struct Outputs {
    pub(super) files: Vec<Entry>,
    /// The memory that they will take once their holes are filled.
    pub(super) footprint: ByteCount,
    pub(super) holes: ByteCount,
}

impl Workspace {
    pub(super) fn create(tmpfs: &Arc<Tmpfs>) -> io::Result<Self> {
        let parent = tmpfs.new_entry();
        let [inputs, outputs, scratch] = ["in", "out", "tmp"].map(|name| parent.path().join(name));
        [&inputs, &outputs, &scratch].into_iter().try_for_each(fs::create_dir_all)?;
        Ok(Self { inputs, outputs, scratch, _parent: parent })
    }

    pub(super) fn link_inputs(&self, inputs: &[Vec<Input>], fetched: &Needs) -> io::Result<()> {
        for (input, files) in inputs.iter().enumerate() {
            for (position, file) in files.iter().enumerate() {
                let copy = fetched.copy(&file.source.file).ok_or(io::ErrorKind::NotFound)?;
                copy.link(&self.inputs.join(input_name(input, position)))?;
            }
        }
        Ok(())
    }

    /// The memory of the task's outputs and scratch files. It may be writing them meanwhile.
    pub(super) fn usage(&self) -> ByteCount {
        let mut folders = vec![self.scratch.clone(), self.outputs.clone()];
        let (mut usage, mut entries_left) = (ByteCount::ZERO, ENTRIES_MEASURED_MAX);
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten().take(entries_left) {
                entries_left -= 1;
                match entry.metadata() {
                    Ok(found) if found.is_dir() => folders.push(entry.path()),
                    Ok(found) => usage += allocated(&found),
                    Err(_) => {}
                }
            }
        }
        usage
    }

    /// Takes the outputs of a task that has ended. The inner error is the program's fault.
    pub(super) fn take_outputs(
        &self,
        tmpfs: &Arc<Tmpfs>,
        count: u32,
    ) -> io::Result<Result<Outputs, String>> {
        let mut outputs = Outputs::default();
        for output in 0..count {
            let name = output_name(output);
            let path = self.outputs.join(&name);
            let found = match inspect(&path)? {
                Ok(found) => found,
                Err(flaw) => return Ok(Err(format!("output {output} (/out/{name}) {flaw}"))),
            };
            let size = footprint(ByteCount(found.size()));
            outputs.footprint += size;
            outputs.holes += size.saturating_sub(allocated(&found));
            let entry = tmpfs.new_entry();
            fs::rename(path, entry.path())?;
            outputs.files.push(entry);
        }
        Ok(Ok(outputs))
    }

    pub(super) fn clear(&self) -> io::Result<()> {
        empty(&self.inputs).and_then(|()| self.clear_written())
    }

    pub(super) fn clear_written(&self) -> io::Result<()> {
        empty(&self.outputs).and_then(|()| empty(&self.scratch))
    }
}

fn empty(folder: &Path) -> io::Result<()> {
    fs::read_dir(folder)?.try_for_each(|entry| remove(&entry?.path()))
}

fn inspect(output: &Path) -> io::Result<Result<fs::Metadata, &'static str>> {
    Ok(match fs::symlink_metadata(output) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Err("was not written; the program must create every file that {out} names")
        }
        Err(error) => return Err(error),
        Ok(found) if !found.is_file() => Err("is not a regular file; write the bytes themselves"),
        Ok(found) if found.nlink() != 1 => Err("has another name too; copy instead of linking"),
        Ok(found) => Ok(found),
    })
}
