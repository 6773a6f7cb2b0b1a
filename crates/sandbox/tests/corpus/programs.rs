//! Reads and builds the corpus, for the sandbox's tests and for those of a whole cluster.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Mutex,
    thread,
};

use regrow_sandbox::Cause;
use serde::Deserialize;

#[derive(Deserialize)]
struct Corpus {
    program: Vec<Program>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Program {
    pub(crate) name: String,
    pub(crate) expect: Fate,
    pub(crate) cause: Option<Cause>,
    script: Option<String>,
    c: Option<String>,
    rust: Option<String>,
    go: Option<String>,
    java: Option<String>,
    pub(crate) python: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Fate {
    Accepted,
    Refused,
    Repeats,
    Fails,
    Leaks,
}

pub(crate) fn deterministic() -> Vec<Program> {
    toml::from_str::<Corpus>(include_str!("deterministic.toml")).unwrap().program
}

pub(crate) fn nondeterministic() -> Vec<Program> {
    toml::from_str::<Corpus>(include_str!("nondeterministic.toml")).unwrap().program
}

/// Checks several programs at a time, and reports every one that fails.
pub(crate) fn check_all(
    programs: &[Program],
    check: impl Fn(&Program) -> Result<(), String> + Sync,
) {
    let (queue, problems) = (Mutex::new(programs.iter()), Mutex::new(Vec::new()));
    let next = || queue.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get().min(8) {
            scope.spawn(|| {
                while let Some(program) = next() {
                    if let Err(problem) = check(program) {
                        problems.lock().unwrap().push(format!("{}: {problem}", program.name));
                    }
                }
            });
        }
    });
    let problems = problems.into_inner().unwrap();
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

impl Program {
    /// Builds the program's source in `folder`, if it has one, and gives its script.
    pub(crate) fn install(&self, folder: &Path) -> String {
        let native = "/program/main";
        let languages = [
            (&self.c, "main.c", "cc -O1 -w main.c -o main -lm -pthread", native),
            (&self.rust, "main.rs", "rustc --edition 2021 main.rs", native),
            (&self.go, "main.go", "go build -o main main.go", native),
            (&self.java, "Main.java", "javac --release 11 Main.java", "java -cp /program Main"),
            (&self.python, "main.py", "true", "$PYTHON /program/main.py"),
        ];
        let mut script = self.script.clone();
        for (source, file, compile, run) in languages {
            if let Some(source) = source {
                fs::write(folder.join(file), source).unwrap();
                let mut shell = Command::new("sh");
                let built = shell.args(["-c", compile]).current_dir(folder).output().unwrap();
                assert!(built.status.success(), "`./dev test` installs compilers: {built:?}");
                script.get_or_insert(run.into());
            }
        }
        script.unwrap()
    }
}

pub(crate) fn input(is_later: bool) -> String {
    let factor = if is_later { 7919 } else { 104_729 };
    let lines = (0..2000u64).map(|line| format!("k{},{}\n", line * line % 17, line * factor % 997));
    lines.chain(is_later.then(|| "surprise,1\n".into())).collect()
}

pub(crate) fn virtual_environment() -> PathBuf {
    let usual = || Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("venv");
    let folder = env::var_os("REGROW_TEST_VENV").map_or_else(usual, PathBuf::from);
    assert!(
        folder.join("bin/python").exists(),
        "{} is no virtual environment: run `./dev test`, or set REGROW_TEST_VENV to one made by \
         /usr/bin/python3 that has python/requirements.txt",
        folder.display()
    );
    folder
}
