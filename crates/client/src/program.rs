//! Turning a user's command into a recipe: which of its words are local files, and uploading those.

use std::{
    collections::BTreeMap,
    env, fs,
    os::unix::fs::PermissionsExt,
    path::{self, Path, PathBuf},
};

use futures::{StreamExt, TryStreamExt, stream};
use regrow_core::{BundleFile, Error, ErrorKind, FilePath, Recipe, Result};

use crate::{Client, blocking, hash_file};

/// Where a task sees its recipe's bundle.
const BUNDLE_FOLDER: &str = "/program";
const SYSTEM_PATH: [&str; 6] =
    ["/usr/local/sbin", "/usr/local/bin", "/usr/sbin", "/usr/bin", "/sbin", "/bin"];
const BUNDLE_FILES_MAX: usize = 10_000;
/// Also what ends a loop of symbolic links.
const BUNDLE_DEPTH_MAX: usize = 32;
const UPLOADS_AT_ONCE: usize = 8;

/// A command as a user writes it, with local files still named by their local paths.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Program {
    /// The program and its arguments, with the placeholders of [`Recipe::command`].
    ///
    /// A program that is a local file outside the runtime is bundled, and so is the script of a
    /// well-known interpreter (`python3 clean.py`, `sh ./x.sh`, `awk -f x.awk`).
    pub command: Vec<String>,
    /// Variables that the task sees.
    pub environment: BTreeMap<String, String>,
    /// More local files and folders, each of which the task sees as `/program/NAME`. The contents
    /// of `.` go straight under `/program`.
    pub bundle: Vec<PathBuf>,
    /// Host folders that the task needs beside the system's. They are not uploaded.
    pub runtime: Vec<PathBuf>,
    /// The program is not deterministic, so its outputs are durable before they are saved.
    pub no_lineage: bool,
    /// The folder that relative paths start from. By default it is the current one.
    pub base: PathBuf,
}

impl Client {
    /// Uploads those of the program's local files that the store lacks, and gives its recipe.
    pub async fn upload_program(&self, program: &Program) -> Result<Recipe> {
        let program = program.clone();
        let (recipe, files) = blocking(move || program.resolve()).await?;
        let uploads = stream::iter(files).map(|(path, local)| {
            let client = self.clone();
            async move { client.put_addressed_file(&local, &path).await }
        });
        uploads.buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>().await?;
        Ok(recipe)
    }
}

impl Program {
    /// A command with nothing more.
    pub fn new(command: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { command: command.into_iter().map(Into::into).collect(), ..Self::default() }
    }

    /// The recipe, and the local file to upload to each path that it needs. This blocks.
    pub fn resolve(&self) -> Result<(Recipe, BTreeMap<FilePath, PathBuf>)> {
        let mut command = self.command.clone();
        let Some(first) = command.first_mut().filter(|first| !first.is_empty()) else {
            return Err(ErrorKind::Invalid.because("the command is empty; name a program"));
        };
        let runtime = self.runtime.iter().map(|folder| self.absolute(folder));
        let mut bundler =
            Bundler { runtime: runtime.collect::<Result<_>>()?, ..Default::default() };
        if let Some(local) = self.find_program(first, &bundler)? {
            *first = bundler.name_for_task(&local, true)?;
        }
        if let Some(at) = script_position(&self.command, |word| self.base.join(word).is_file()) {
            command[at] = bundler.name_for_task(&self.absolute(command[at].as_ref())?, false)?;
        }
        for local in &self.bundle {
            let name = local.file_name().map(|name| text(name.as_ref())).transpose()?;
            bundler.add_tree(&self.absolute(local)?, name.unwrap_or_default(), 0)?;
        }
        let recipe = Recipe {
            command,
            environment: self.environment.clone(),
            bundle: bundler.files,
            runtime: bundler.runtime.iter().map(|folder| text(folder)).collect::<Result<_>>()?,
            no_lineage: self.no_lineage,
        };
        Ok((recipe, bundler.uploads))
    }

    /// The local path of the program, unless the word is to be left for the task to look up.
    fn find_program(&self, word: &str, bundler: &Bundler) -> Result<Option<PathBuf>> {
        if Path::new(word).starts_with(BUNDLE_FOLDER) {
            return Ok(None);
        }
        if word.contains('/') {
            return self.absolute(word.as_ref()).map(Some);
        }
        let own = bundler.runtime.iter().map(|folder| folder.join("bin"));
        if own.chain(SYSTEM_PATH.map(PathBuf::from)).any(|folder| folder.join(word).is_file()) {
            return Ok(None);
        }
        let search = env::var_os("PATH").unwrap_or_default();
        let folders = [PathBuf::new()].into_iter().chain(env::split_paths(&search));
        let found = folders.map(|at| at.join(word)).find(|path| self.base.join(path).is_file());
        found.map(|path| self.absolute(&path)).transpose()
    }

    /// Resolves `..`, and no symbolic link after it: a virtual environment's `python` is one.
    fn absolute(&self, path: &Path) -> Result<PathBuf> {
        let whole = path::absolute(self.base.join(path)).map_err(|error| unusable(path, error))?;
        let Some(climb) = whole.ancestors().find(|part| part.ends_with("..")) else {
            return Ok(whole.components().collect());
        };
        let top = climb.canonicalize().map_err(|error| unusable(path, error))?;
        Ok(top.components().chain(whole.components().skip(climb.components().count())).collect())
    }
}

#[derive(Default)]
struct Bundler {
    runtime: Vec<PathBuf>,
    files: BTreeMap<String, BundleFile>,
    uploads: BTreeMap<FilePath, PathBuf>,
}

impl Bundler {
    fn is_in_runtime(&self, path: &Path) -> bool {
        let top = path.iter().nth(1).and_then(|top| top.to_str()).unwrap_or_default();
        matches!(top, "usr" | "bin" | "sbin" | "lib" | "lib32" | "lib64" | "libx32")
            || self.runtime.iter().any(|folder| path.starts_with(folder))
    }

    /// What a task should call `local`, which is bundled unless the runtime has it.
    fn name_for_task(&mut self, local: &Path, is_program: bool) -> Result<String> {
        if self.is_in_runtime(local) {
            return text(local);
        }
        let real = local.canonicalize().map_err(|error| unusable(local, error))?;
        if self.is_in_runtime(&real) {
            return text(&real);
        }
        let name = text(local.file_name().unwrap_or_default().as_ref())?;
        self.add_file(local, &name, is_program)?;
        Ok(format!("{BUNDLE_FOLDER}/{name}"))
    }

    fn add_tree(&mut self, local: &Path, name: String, depth: usize) -> Result<()> {
        if !local.is_dir() {
            return self.add_file(local, &name, false);
        }
        if depth == BUNDLE_DEPTH_MAX {
            return Err(unusable(local, "it is nested too deeply; is there a loop of links?"));
        }
        for entry in fs::read_dir(local).map_err(|error| unusable(local, error))? {
            let entry = entry.map_err(|error| unusable(local, error))?;
            let name = text(&Path::new(&name).join(entry.file_name()))?;
            self.add_tree(&entry.path(), name, depth + 1)?;
        }
        Ok(())
    }

    fn add_file(&mut self, local: &Path, name: &str, is_program: bool) -> Result<()> {
        let metadata = fs::metadata(local).map_err(|error| unusable(local, error))?;
        if !metadata.is_file() {
            return Err(unusable(local, "it is not a regular file"));
        }
        if self.files.len() == BUNDLE_FILES_MAX {
            let why = "a bundle has at most 10,000 files; make a large tree part of the runtime";
            return Err(unusable(local, why));
        }
        let executable = is_program || metadata.permissions().mode() & 0o111 != 0;
        let hash = hash_file(local)?;
        if self.files.entry(name.to_owned()).or_insert(BundleFile { hash, executable }).hash != hash
        {
            return Err(unusable(local, format!("another file is {BUNDLE_FOLDER}/{name} already")));
        }
        self.uploads.insert(FilePath::of_program(hash), local.to_owned());
        Ok(())
    }
}

/// Which word of `command` is an interpreter's script in a local file, if any is.
fn script_position(command: &[String], is_local_file: impl Fn(&str) -> bool) -> Option<usize> {
    let program = command.first()?.rsplit('/').next()?;
    let after = |flags: &[&str]| {
        let at = command.iter().position(|word| flags.contains(&word.as_str()))? + 1;
        is_local_file(command.get(at)?).then_some(at)
    };
    // With one of these options the code is on the command line, and a file after it is data.
    let inline_options = match program.trim_end_matches(|c: char| c.is_ascii_digit() || c == '.') {
        "awk" | "gawk" | "mawk" | "sed" | "jq" => return after(&["-f", "--file", "--from-file"]),
        "java" => return after(&["-jar"]),
        "sh" | "bash" | "dash" | "zsh" | "ksh" => "c",
        "python" | "pypy" => "cm",
        "perl" | "ruby" | "node" | "lua" | "luajit" | "Rscript" | "julia" => "eE",
        "php" => "r",
        _ => return None,
    };
    for (at, word) in command.iter().enumerate().skip(1) {
        match word.strip_prefix('-') {
            Some(long) if long.starts_with('-') => {}
            Some(short) if short.ends_with(|c| inline_options.contains(c)) => return None,
            Some(_) => {}
            None if is_local_file(word) => return Some(at),
            // The value of an option, as in `bash -o pipefail x.sh`.
            None if command[at - 1].starts_with('-') => {}
            None => return None,
        }
    }
    None
}

fn text(path: &Path) -> Result<String> {
    path.to_str().map(str::to_owned).ok_or_else(|| unusable(path, "its name is not UTF-8"))
}

fn unusable(path: &Path, why: impl std::fmt::Display) -> Error {
    ErrorKind::Invalid.because(format!("cannot use {} in a recipe: {why}", path.display()))
}
