//! `_native.File`: reads of one file, whatever becomes of its path or of the process that opened it.

use pyo3::{exceptions::PyValueError, prelude::*, types::PyBytes};
use regrow_core::{FilePath, FileRef};

use crate::{
    buffer::Buffer,
    client::Client,
    error::file_path,
    runtime::{PerProcess, wait},
};

/// An open file. It has no position, so threads may read it at the same time.
#[pyclass(frozen, module = "regrow._native")]
pub(crate) struct File {
    client: Py<Client>,
    path: FilePath,
    file: FileRef,
    opened: PerProcess<regrow_client::File>,
}

impl File {
    /// A forked child, or a process that was sent the file, finds it again by its id.
    fn opened(&self, py: Python<'_>) -> PyResult<regrow_client::File> {
        let client = self.client.get().connected(py)?;
        self.opened.get(py, || Ok(client.reopen(&self.path, self.file)))
    }

    /// Fills `target` from `start`, or as much of it as the file has left, and says how much.
    pub(crate) fn fill(&self, py: Python<'_>, start: u64, target: &mut [u8]) -> PyResult<usize> {
        let mut reader = self.opened(py)?.reader(start..start.saturating_add(target.len() as u64));
        wait(py, async move {
            let mut filled = 0;
            while let Some(piece) = reader.next().await? {
                target[filled..filled + piece.len()].copy_from_slice(piece);
                filled += piece.len();
            }
            Ok(filled)
        })
    }
}

#[pymethods]
impl File {
    /// Opens the file that `path` names, or else the one whose `identity` is given.
    #[new]
    #[pyo3(signature = (client, path, identity = None))]
    fn new(
        py: Python<'_>,
        client: Py<Client>,
        path: &str,
        identity: Option<&str>,
    ) -> PyResult<Self> {
        let (connected, path) = (client.get().connected(py)?, file_path(path)?);
        let open = match identity.map(serde_json::from_str) {
            Some(Ok(file)) => connected.reopen(&path, file),
            Some(Err(error)) => return Err(PyValueError::new_err(error.to_string())),
            None => wait(py, async {
                let file = connected.open(&path).await?;
                file.hold().await;
                Ok(file)
            })?,
        };
        let file = FileRef { id: open.id(), content: open.content() };
        let opened = PerProcess::new();
        opened.get(py, || PyResult::Ok(open))?;
        Ok(Self { client, path, file, opened })
    }

    #[getter]
    fn identity(&self) -> PyResult<String> {
        serde_json::to_string(&self.file).map_err(|error| PyValueError::new_err(error.to_string()))
    }

    #[getter]
    fn id(&self) -> String {
        self.file.id.to_string()
    }

    #[getter]
    pub(crate) fn size(&self) -> u64 {
        self.file.content.size.0
    }

    #[getter]
    fn digest(&self) -> String {
        self.file.content.digest.to_string()
    }

    #[getter]
    fn is_mapped(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.opened(py)?.is_mapped())
    }

    /// A range, cut at the file's end. It is not copied if a worker on this machine holds the file.
    pub(crate) fn buffer(&self, py: Python<'_>, start: u64, end: u64) -> PyResult<Buffer> {
        wait(py, self.opened(py)?.read_at_once(start..end)).map(Buffer)
    }

    /// A range, cut at the file's end, copied once.
    fn read<'py>(&self, py: Python<'py>, start: u64, end: u64) -> PyResult<Bound<'py, PyBytes>> {
        let length = end.min(self.size()).saturating_sub(start);
        PyBytes::new_with(py, length as usize, |target| self.fill(py, start, target).map(drop))
    }
}
