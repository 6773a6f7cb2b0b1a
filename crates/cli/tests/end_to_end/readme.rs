//! Every command in the README, run from the README's own text.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::symlink,
    time::{Duration, Instant},
};

use regrow::local::Watchdog;

use crate::harness::{Site, User, wait};

const README: &str = include_str!("../../../../README.md");
const LICENSE: &str = include_str!("../../../../LICENSE");
const SPLIT: &str = include_str!("../../../../examples/word-count/split.sh");
/// After this long a file may be checkpointed, as the README says, and then need not regrow.
const LONG_LIVED_AFTER: Duration = Duration::from_secs(60);

/// The blocks in `language` under "A first pipeline", joined.
fn code(language: &str) -> String {
    let section = README.split("\n## ").find(|it| it.starts_with("A first pipeline")).unwrap();
    let blocks = section.split("```").skip(1).step_by(2);
    blocks.filter_map(|block| block.strip_prefix(language)).collect()
}

fn shell(user: &User, script: &str) -> String {
    wait(user.program("sh").args(["-exc", script]).spawn().unwrap()).succeeds().text()
}

#[test]
fn the_first_pipeline_runs_as_it_is_written_and_its_result_regrows() {
    let user = User::new();
    let _watchdog =
        Watchdog::start(&user.binary, &user.path(".local/state/regrow/cluster")).unwrap();
    user.write("LICENSE", LICENSE);
    fs::create_dir_all(user.path("target/release")).unwrap();
    symlink(&user.binary, user.path("target/release/regrow")).unwrap();

    // The build has been done, and one look at the cluster is added before it stops for good.
    let script = code("sh").replace("./dev build\n", "");
    let (before, after) = script.rsplit_once("regrow down").unwrap();
    let script = format!("{before}regrow status --json > status.json\nregrow down{after}");
    let started = Instant::now();
    let printed = shell(&user, &script);

    let top = shell(&user, r#"tr -cs A-Za-z "\n" < LICENSE | sort | uniq -c | sort -rn | head -3"#);
    assert_eq!(top.lines().count(), 3);
    assert_eq!(printed.matches(&top).count(), 2, "{printed}");
    let status: serde_json::Value =
        serde_json::from_slice(&fs::read(user.path("status.json")).unwrap()).unwrap();
    let may_be_durable = started.elapsed() >= LONG_LIVED_AFTER;
    assert!(status["totals"]["tasks_rebuilt"] == 2 || may_be_durable, "{status}");
}

#[test]
fn the_first_job_runs_as_it_is_written() {
    let site = Site::up("");
    site.write("split.sh", SPLIT);
    site.put("/books/one", "a b c a");
    site.put("/books/two", "b a");
    site.submit_and_wait(&code("toml")).succeeds();

    let counts: String = site.list("/counts/").iter().map(|path| site.text(path)).collect();
    let mut counts: Vec<_> = counts.lines().map(str::trim).collect();
    counts.sort_unstable();
    assert_eq!(counts, ["1 c", "2 b", "3 a"]);
}

/// The commands of the README's opening, which cannot be run from here: crates/bench/tests runs the
/// demo, and the other is what runs this.
const OPENING: [&str; 2] = ["./dev demo", "./dev test"];
/// The blocks that are run: above, and by python/tests/test_install.py.
const RUN: [(&str, &str); 4] = [
    ("A first pipeline", "sh"),
    ("A first pipeline", "toml"),
    ("From Python", "sh"),
    ("From Python", "python"),
];

#[test]
fn the_readme_has_no_block_of_code_that_no_test_runs() {
    for section in README.split("\n## ") {
        let title = section.lines().next().unwrap();
        for block in section.split("```").skip(1).step_by(2) {
            let (language, code) = block.split_once('\n').unwrap();
            let is_opening = code.lines().all(|line| OPENING.iter().any(|it| line.starts_with(it)));
            assert!(is_opening || RUN.contains(&(title, language)), "run or move this:\n{code}");
        }
    }
}

#[test]
fn every_command_in_the_readmes_prose_runs() {
    let prose: String = README.split("```").step_by(2).collect();
    let quoted = prose.split('`').skip(1).step_by(2);
    let commands: BTreeSet<_> = quoted.filter_map(|it| it.strip_prefix("regrow ")).collect();
    assert!(commands.contains("status"));

    let site = Site::up("");
    site.write("split.sh", SPLIT);
    site.write("JOB.toml", code("toml"));
    site.put("/books/one", "a b c a");
    for command in commands {
        if command.split(' ').next() == Some("up") {
            let user = User::new();
            let folder = user.path(".local/state/regrow/cluster");
            let _watchdog = Watchdog::start(&user.binary, &folder).unwrap();
            user.regrow(&format!("{command} --detach")).succeeds();
        } else {
            site.regrow(command).succeeds();
        }
    }
}
