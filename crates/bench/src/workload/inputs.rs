//! Makes a workload's stored files once, in a scratch folder from which each run loads them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use super::{ROW_BYTES, StoredFile, Workload};
use crate::machine;

/// Where the operator's binary is.
pub(crate) fn operator_program() -> Result<PathBuf> {
    machine::program_beside_this_one("regrow-operator")
}

/// A folder that has all of a workload's stored files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inputs {
    folder: PathBuf,
}

impl Inputs {
    pub(crate) async fn generate(workload: &Workload, scratch: &Path) -> Result<Self> {
        let inputs = Self { folder: scratch.join("inputs") };
        std::fs::create_dir(&inputs.folder)?;
        let files = stream::iter(&workload.stored).map(|file| inputs.generate_file(file));
        files.buffer_unordered(machine::cores()).try_collect::<()>().await?;
        // Or the kernel would write them back during the first run.
        rustix::fs::syncfs(std::fs::File::open(scratch)?)?;
        Ok(inputs)
    }

    pub(crate) fn local_path(&self, file: &StoredFile) -> PathBuf {
        self.folder.join(&file.name)
    }

    async fn generate_file(&self, file: &StoredFile) -> Result<()> {
        let (seed, rows) = (file.seed.to_string(), (file.size.0 / ROW_BYTES).to_string());
        let status = Command::new(operator_program()?)
            .args(["generate", "--format", file.format.name(), "--seed", &seed, "--rows", &rows])
            .arg("--out")
            .arg(self.local_path(file))
            .kill_on_drop(true)
            .status()
            .await
            .context("cannot start regrow-operator")?;
        ensure!(status.success(), "cannot generate {}: {status}", file.name);
        Ok(())
    }
}
