//! `_native.Client`: the requests about names, jobs and the cluster.

use std::{path::PathBuf, time::Duration};

use futures::TryStreamExt;
use pyo3::{exceptions::PyValueError, prelude::*};
use regrow_client::{Config, JobFile, Patience, Token};
use regrow_core::{ErrorKind, JobId, Request, Response, Result};

use crate::{
    error::{file_path, raise},
    runtime::{PerProcess, wait},
    views::{self, to_python},
};

type Answer<'py> = PyResult<Bound<'py, PyAny>>;

/// What it takes to reach a cluster, and this process's connections to it.
#[pyclass(frozen, module = "regrow._native")]
pub(crate) struct Client {
    /// The client.toml that it was made from.
    #[pyo3(get)]
    config_file: PathBuf,
    config: Config,
    token: Option<Token>,
    patience: Patience,
    remote: bool,
    connected: PerProcess<regrow_client::Client>,
}

impl Client {
    /// The Rust client of this process. Whatever is made from it is no use in a forked child.
    pub(crate) fn connected(&self, py: Python<'_>) -> PyResult<regrow_client::Client> {
        self.connected.get(py, || self.connect()).map_err(raise)
    }

    fn connect(&self) -> Result<regrow_client::Client> {
        let client = match &self.token {
            Some(token) => regrow_client::Client::new(
                self.config.coordinators.clone(),
                token.clone(),
                self.config.tls()?,
            ),
            None => regrow_client::Client::from_config(&self.config)?,
        };
        let client = client.with_patience(self.patience);
        Ok(if self.remote { client.remote() } else { client })
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        config_file: Option<PathBuf>,
        token: Option<String>,
        remote: bool,
        patience_s: Option<f64>,
    ) -> PyResult<Self> {
        let config_file = match config_file {
            Some(folder) if folder.is_dir() => folder.join(Config::FILE_NAME),
            Some(file) => file,
            None => Config::discover_path().map_err(raise)?,
        };
        let config_file = std::path::absolute(config_file)?;
        let config = Config::read(&config_file).map_err(raise)?;
        let token = token.map(|text| text.parse()).transpose().map_err(raise)?;
        let patience = match patience_s.map(seconds).transpose()? {
            Some(limit) => Patience { answer: limit, rebuild: limit, ..Patience::default() },
            None => Patience::default(),
        };
        Ok(Self { config_file, config, token, patience, remote, connected: PerProcess::new() })
    }

    /// The folder of a cluster that `regrow up` started on this machine.
    #[getter]
    fn cluster_dir(&self) -> Option<PathBuf> {
        self.config.cluster_dir.clone()
    }

    fn put_bytes<'py>(&self, py: Python<'py>, path: &str, bytes: &[u8]) -> Answer<'py> {
        let (client, path) = (self.connected(py)?, file_path(path)?);
        to_python(py, &views::file(&wait(py, client.put_bytes(bytes, &path))?))
    }

    fn put_file<'py>(&self, py: Python<'py>, path: &str, local: PathBuf) -> Answer<'py> {
        let (client, path) = (self.connected(py)?, file_path(path)?);
        to_python(py, &views::file(&wait(py, client.put_file(&local, &path, |_| {}))?))
    }

    fn get(&self, py: Python<'_>, path: &str, local: PathBuf) -> PyResult<u64> {
        let (client, path) = (self.connected(py)?, file_path(path)?);
        Ok(wait(py, client.get(&path, &local, |_| {}))?.0)
    }

    fn stat<'py>(&self, py: Python<'py>, path: &str) -> Answer<'py> {
        let (client, path) = (self.connected(py)?, file_path(path)?);
        to_python(py, &views::file(&wait(py, client.stat(&path))?))
    }

    fn list(&self, py: Python<'_>, prefix: &str) -> PyResult<Vec<(String, u64)>> {
        let entries = self.connected(py)?.list(prefix);
        wait(py, entries.map_ok(|entry| (entry.path.to_string(), entry.size.0)).try_collect())
    }

    fn first_path(&self, py: Python<'_>, prefix: &str) -> PyResult<Option<String>> {
        let page = wait(py, self.connected(py)?.list_page(prefix, None, 1))?;
        Ok(page.items.first().map(|entry| entry.path.to_string()))
    }

    fn remove(&self, py: Python<'_>, path: &str) -> PyResult<()> {
        wait(py, self.connected(py)?.remove(&file_path(path)?))
    }

    fn remove_prefix(&self, py: Python<'_>, prefix: &str) -> PyResult<u64> {
        wait(py, self.connected(py)?.remove_prefix(prefix))
    }

    fn lineage<'py>(&self, py: Python<'py>, path: &str) -> Answer<'py> {
        let (client, path) = (self.connected(py)?, file_path(path)?);
        to_python(py, &views::lineage(&wait(py, client.lineage(&path))?))
    }

    fn status<'py>(&self, py: Python<'py>) -> Answer<'py> {
        to_python(py, &views::status(&wait(py, self.connected(py)?.status())?))
    }

    /// Uploads the programs of a job file's `text`, and starts the job.
    fn submit<'py>(&self, py: Python<'py>, text: &str, label: PathBuf) -> Answer<'py> {
        let client = self.connected(py)?;
        let submit = async {
            client.submit(client.prepare_job(&JobFile::parse(text, &label)?).await?).await
        };
        to_python(py, &views::job(&wait(py, submit)?))
    }

    /// Describes a job once it has ended, or after `wait_s`.
    fn watch_job<'py>(&self, py: Python<'py>, job: u64, wait_s: f64) -> Answer<'py> {
        let request = Request::WatchJob { job: JobId(job), wait: seconds(wait_s)? };
        match wait(py, self.connected(py)?.call(request))? {
            Response::Job(job) => to_python(py, &views::job(&job)),
            _ => Err(raise(ErrorKind::Failed.because(
                "the leader did not answer with a job; use the same version of regrow everywhere",
            ))),
        }
    }

    fn cancel_job<'py>(&self, py: Python<'py>, job: u64) -> Answer<'py> {
        to_python(py, &views::job(&wait(py, self.connected(py)?.cancel_job(JobId(job)))?))
    }
}

fn seconds(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds).map_err(|error| PyValueError::new_err(error.to_string()))
}
