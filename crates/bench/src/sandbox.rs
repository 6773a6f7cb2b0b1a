//! What the sandbox costs: the same programs natively, in namespaces, and pinned, turn by turn.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use comfy_table::CellAlignment;
use rand::RngCore;
use regrow_sandbox::{Config, Pins, Sandbox, Spec};
use serde_json::json;

use crate::{machine::Scratch, no_store::mount_huge_tmpfs, report};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A virtual environment that has pandas and DuckDB
    #[arg(long, env = "REGROW_TEST_VENV")]
    venv: PathBuf,
}

/// In a command, `{in}`, `{out}` and `{program}` stand for those folders.
struct Case {
    name: &'static str,
    rounds: usize,
    command: &'static [&'static str],
}

const PANDAS: &str = "import pandas; pandas.read_csv('{in}/rows', names=['key', 'number'])\
    .groupby('key').sum().to_csv('{out}/0')";
const DUCKDB: &str = "import duckdb; duckdb.sql(\"copy (select column0, sum(column1) from \
    read_csv('{in}/rows', header = false) group by 1 order by 1) to '{out}/0' (format csv)\")";
const PIPELINE: &str = "cut -d, -f1 {in}/rows | sort | uniq -c >{out}/0";

const CASES: [Case; 5] = [
    Case { name: "launch", rounds: 301, command: &["{program}/small", "{out}/0"] },
    Case { name: "io", rounds: 9, command: &["dd", "if={in}/large", "of={out}/0", "bs=64k"] },
    Case { name: "pipeline", rounds: 7, command: &["sh", "-c", PIPELINE] },
    Case { name: "pandas", rounds: 7, command: &["{python}", "-c", PANDAS] },
    Case { name: "duckdb", rounds: 7, command: &["{python}", "-c", DUCKDB] },
];

const SMALL_PROGRAM: &str = r#"#include <stdio.h>
int main(int count, char **arguments) { return fputs("done", fopen(arguments[1], "w")) < 0; }"#;

#[derive(Clone, Copy)]
enum Way {
    Native,
    Namespaces,
    Pinned,
}

struct Bed {
    folder: PathBuf,
    venv: PathBuf,
    sandbox: Sandbox,
}

/// It must be called while the process has one thread.
pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let scratch = Scratch::new_in(&std::env::temp_dir())?;
    mount_huge_tmpfs(scratch.path()).context("cannot mount a tmpfs: see `regrow doctor`")?;
    let measured = Bed::new(scratch.path(), &arguments.venv)
        .and_then(|mut bed| CASES.iter().map(|case| bed.measure(case)).collect::<Result<Vec<_>>>());
    rustix::mount::unmount(scratch.path(), rustix::mount::UnmountFlags::DETACH)?;

    let (mut rows, mut figures) = (Vec::new(), serde_json::Map::new());
    for (case, medians) in CASES.iter().zip(measured?) {
        let [native, namespaces, pinned] = medians.map(|time| time.as_secs_f64() * 1e3);
        let cells = [native, namespaces, pinned, pinned / native].map(|it| format!("{it:.2}"));
        rows.push([&[case.name.to_owned()], &cells[..]].concat());
        match case.name {
            "launch" => figures.insert("launch_overhead_ms".into(), json!(pinned - native)),
            name => figures.insert(format!("{name}_slowdown"), json!(pinned / native)),
        };
    }
    let header = ["median", "native, ms", "namespaces, ms", "pinned, ms", "slowdown"];
    report::print_table(&header, rows, CellAlignment::Right);
    println!("{}", json!(figures));
    Ok(())
}

impl Bed {
    fn new(folder: &Path, venv: &Path) -> Result<Self> {
        for name in ["in", "out", "tmp", "program"] {
            fs::create_dir(folder.join(name))?;
        }
        let mut random = rand::rng();
        let mut block = vec![0; 1 << 20];
        random.fill_bytes(&mut block);
        fs::write(folder.join("in/large"), block.repeat(1024))?;
        let row = |_| format!("k{},{}\n", random.next_u32() % 1000, random.next_u32());
        fs::write(folder.join("in/rows"), (0..1_000_000).map(row).collect::<String>())?;
        fs::write(folder.join("program/small.c"), SMALL_PROGRAM)?;
        let mut compile = Command::new("cc");
        compile.args(["small.c", "-o", "small"]).current_dir(folder.join("program"));
        ensure!(compile.status()?.success(), "cannot compile a C program");
        let sandbox = Sandbox::start(Config { runtime: vec![venv.into()], secrets: Vec::new() })?;
        Ok(Self { folder: folder.into(), venv: venv.into(), sandbox })
    }

    /// The median time of each way. Every output must be the same.
    fn measure(&mut self, case: &Case) -> Result<[Duration; 3]> {
        report::announce(case.name);
        let output = self.folder.join("out/0");
        let (mut times, mut expected) = ([const { Vec::new() }; 3], None);
        for _ in 0..case.rounds {
            for way in [Way::Native, Way::Namespaces, Way::Pinned] {
                let started = Instant::now();
                self.run_once(case, way)?;
                times[way as usize].push(started.elapsed());
                let digest = twox_hash::XxHash3_128::oneshot(&fs::read(&output)?);
                ensure!(*expected.get_or_insert(digest) == digest, "{} differed", case.name);
                fs::remove_file(&output)?;
            }
        }
        Ok(times.map(|mut times| *times.select_nth_unstable(case.rounds / 2).1))
    }

    fn run_once(&mut self, case: &Case, way: Way) -> Result<()> {
        let root = if matches!(way, Way::Native) { &self.folder } else { Path::new("/") };
        let expand = |word: &&str| {
            let word = word.replace("{python}", &self.venv.join("bin/python").to_string_lossy());
            ["in", "out", "program"].iter().fold(word, |word, name| {
                word.replace(&format!("{{{name}}}"), &root.join(name).to_string_lossy())
            })
        };
        let command: Vec<_> = case.command.iter().map(expand).collect();
        if matches!(way, Way::Native) {
            let mut native = Command::new(&command[0]);
            native.args(&command[1..]).env("LC_ALL", "C").stderr(Stdio::null());
            ensure!(native.status()?.success(), "{command:?} failed");
            return Ok(());
        }
        let [inputs, outputs, scratch, program] =
            ["in", "out", "tmp", "program"].map(|name| self.folder.join(name));
        let mut spec = Spec::new(command, inputs, outputs, scratch);
        (spec.program, spec.runtime) = (Some(program), vec![self.venv.clone()]);
        spec.pins = matches!(way, Way::Pinned).then(|| Pins::new(rand::random()));
        let exit = self.sandbox.run(&spec)?;
        ensure!(exit.status.is_success(), "{} {}: {}", case.name, exit.status, exit.stderr);
        Ok(())
    }
}
