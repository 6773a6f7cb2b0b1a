//! Which Python `pip` installed this binary into, so that `up` can let that Python's tasks run.

use std::{
    fs,
    path::{self, Path, PathBuf},
};

/// The interpreter's folder and a virtual environment's packages, if `binary` is in their `bin`.
///
/// Whoever may run a task can read these. So they are never the whole virtual environment, which
/// may be a project's folder, nor anything that holds `cluster_dir`, such as a home folder.
pub(super) fn folders_around(binary: &Path, cluster_dir: &Path) -> Vec<PathBuf> {
    let Some(prefix) = binary.parent().filter(|bin| bin.ends_with("bin")).and_then(Path::parent)
    else {
        return Vec::new();
    };
    let folders = match fs::read_to_string(prefix.join("pyvenv.cfg")) {
        Ok(settings) => [base_of(&settings), Some(prefix.join("lib"))],
        Err(_) => [Some(prefix.to_owned()).filter(|prefix| holds_python(prefix)), None],
    };
    let cluster_dir = path::absolute(cluster_dir).unwrap_or_default();
    let folders = folders.into_iter().flatten().filter_map(|folder| folder.canonicalize().ok());
    folders.filter(|it| !it.starts_with("/usr") && !cluster_dir.starts_with(it)).collect()
}

/// The installation that a virtual environment was made from.
fn base_of(settings: &str) -> Option<PathBuf> {
    let mut settings = settings.lines().filter_map(|line| line.split_once('='));
    let (_, bin) = settings.find(|(key, _)| key.trim() == "home")?;
    let interpreter = Path::new(bin.trim()).join("python3").canonicalize().ok()?;
    interpreter.ancestors().nth(2).filter(|prefix| holds_python(prefix)).map(Path::to_owned)
}

/// By the landmark that Python itself looks for.
fn holds_python(prefix: &Path) -> bool {
    let mut libraries = fs::read_dir(prefix.join("lib")).into_iter().flatten().flatten();
    libraries.any(|library| library.path().join("os.py").is_file())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_interpreter_and_its_packages_are_allowed() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().canonicalize().unwrap();
        let home = format!("home = {}/base/bin\n", root.display());
        for file in ["base/bin/python3", "base/lib/python3.11/os.py", "env/pyvenv.cfg", "env/lib/x"]
        {
            fs::create_dir_all(root.join(file).parent().unwrap()).unwrap();
            fs::write(root.join(file), &home).unwrap();
        }
        let around = |binary, cluster| folders_around(&root.join(binary), &root.join(cluster));

        assert_eq!(around("env/bin/regrow", "c"), [root.join("base"), root.join("env/lib")]);
        assert_eq!(around("base/bin/regrow", "c"), [root.join("base")]);
        assert!(around("base/bin/regrow", "base/c").is_empty());
        assert!(around("bin/regrow", "c").is_empty());
    }
}
