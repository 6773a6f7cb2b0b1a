//! Checks the checker: plants one bug at a time in a scratch copy of the source, builds that, and
//! expects the ordinary fault run to report the promise that the bug breaks.

mod bugs;

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};

use self::bugs::{BUGS, Bug, Edit};

/// What to plant.
#[derive(Clone, Debug, clap::Args)]
pub struct Planted {
    /// Only the bugs whose names contain this
    #[arg(default_value = "")]
    filter: String,
    /// For how long each run injects faults
    #[arg(long, default_value = "1m")]
    duration: String,
    /// The seed of each run
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn source() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

impl Planted {
    /// Says whether every bug was caught.
    pub fn run(&self) -> Result<bool> {
        let bugs: Vec<_> = BUGS.iter().filter(|bug| bug.name.contains(&self.filter)).collect();
        let names: Vec<_> = BUGS.iter().map(|bug| bug.name).collect();
        ensure!(!bugs.is_empty(), "no bug's name contains {:?}; they are {names:?}", self.filter);
        let scratch = tempfile::Builder::new().prefix("regrow-planted-").tempdir()?;
        let tree = scratch.path().join("tree");
        copy_source(&tree)?;
        // Each bug's run goes on while the next is built.
        let caught = thread::scope(|scope| -> Result<Vec<bool>> {
            let mut runs = Vec::new();
            for bug in &bugs {
                let dir = scratch.path().join(bug.name);
                build(bug, &tree, &dir).with_context(|| format!("cannot plant {}", bug.name))?;
                runs.push(scope.spawn(move || self.is_caught(bug, &dir)));
            }
            runs.into_iter().map(|run| run.join().expect("a run does not panic")).collect()
        })?;
        let missed = caught.iter().filter(|is_caught| !**is_caught).count();
        let figures =
            serde_json::json!({"planted_bugs": bugs.len(), "planted_bugs_missed": missed});
        println!("{figures}");
        Ok(missed == 0)
    }

    fn is_caught(&self, bug: &Bug, dir: &Path) -> Result<bool> {
        let (started, (output, input)) = (Instant::now(), std::io::pipe()?);
        let mut run = Command::new(std::env::current_exe()?)
            .args(["faults", "--duration", &self.duration, "--seed", &self.seed.to_string()])
            .args([
                Path::new("--binary"),
                &dir.join("regrow"),
                Path::new("--dir"),
                &dir.join("run"),
            ])
            .stdout(input.try_clone()?)
            .stderr(input)
            .spawn()?;
        let is_evidence = |line: &String| {
            bug.breaks.iter().any(|promise| line.starts_with(&format!("VIOLATION {promise:?}:")))
        };
        let mut last = String::new();
        let lines = BufReader::new(output).lines().map_while(Result::ok);
        let evidence = lines.inspect(|line| last.clone_from(line)).find(is_evidence);
        run.kill()?;
        run.wait()?;
        match &evidence {
            Some(line) => println!("caught {} in {:.0?}: {line:.200}", bug.name, started.elapsed()),
            None => println!("MISSED {}: {last}", bug.name),
        }
        Ok(evidence.is_some())
    }
}

/// The build folder comes too, so that only the store's own crates are compiled again.
fn copy_source(tree: &Path) -> Result<()> {
    let release = tree.join("target/release");
    fs::create_dir_all(&release)?;
    let copy = |from: &Path, names: &[&str], to: &Path| {
        let mut command = Command::new("cp");
        let status = command.args(["-a", "--reflink=auto"]).args(names).arg(to).current_dir(from);
        ensure!(status.status()?.success(), "cannot copy {names:?} from {from:?}");
        Ok(())
    };
    copy(&source(), &["Cargo.toml", "Cargo.lock", "crates", "deploy"], tree)?;
    copy(&source().join("target/release"), &["deps", "build", ".fingerprint"], &release)
}

/// Leaves the binary in `dir`, and the source as it was.
fn build(bug: &Bug, tree: &Path, dir: &Path) -> Result<()> {
    let mut originals = Vec::new();
    for edit in bug.edits {
        let (file, edited) = (tree.join(edit.file), edit.applied_to(tree)?);
        originals.push((fs::read(&file)?, file.clone()));
        fs::write(file, edited)?;
    }
    let built = Command::new("cargo")
        .args(["build", "--release", "--workspace", "--bin", "regrow"])
        .env("CARGO_TARGET_DIR", tree.join("target"))
        // Each build differs from the last by a line or two.
        .env("CARGO_INCREMENTAL", "1")
        .current_dir(tree)
        .stdin(Stdio::null())
        .output()?;
    ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    fs::create_dir(dir)?;
    fs::copy(tree.join("target/release/regrow"), dir.join("regrow"))?;
    originals.into_iter().rev().try_for_each(|(text, file)| Ok(fs::write(file, text)?))
}

impl Edit {
    fn applied_to(&self, tree: &Path) -> Result<String> {
        let text = fs::read_to_string(tree.join(self.file))?;
        let (count, file, old) = (text.matches(self.old).count(), self.file, self.old);
        ensure!(
            count == 1,
            "{file} has `{old}` {count} times; update crates/check/src/planted/bugs.rs"
        );
        Ok(text.replace(self.old, self.new))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_that_matches_no_bug_is_an_error() {
        let planted = Planted { filter: "no-such-bug".into(), duration: "1s".into(), seed: 1 };
        assert!(planted.run().unwrap_err().to_string().contains("no bug's name"));
    }

    #[test]
    fn every_planted_bug_still_fits_the_source() {
        for edit in BUGS.iter().flat_map(|bug| bug.edits) {
            edit.applied_to(&source()).unwrap();
        }
    }
}
