//! What a job file means, and what its mistakes say.

use std::{path::Path, time::Duration};

use regrow_client::{ErrorKind, JobFile};
use regrow_core::{ByteCount, InputSource, JobId, JobSpec, Keep, Mapping, Naming, RecipeRef};

use crate::{client_of, coordinator::FakeCoordinator, path};

const FULL: &str = r#"
[recipes.sorter]
command = ["sort", "{args}", "-o", "{out}", "{in}"]
env = { LC_ALL = "C" }

[[stages]]
name = "a"
recipe = "sorter"
args = ["-n"]
inputs = [{ prefix = "/raw/", map = "gather" }, { job = 7, stage = "b", map = "one-to-one" }]
output = "/sorted/today/"
keep = "until-job-ends"
timeout = "10m"
heap = "1GiB"

[[stages]]
name = "b"
recipe = "registered"
output = ["/bucket/key"]
"#;

async fn prepare(file: &JobFile) -> JobSpec {
    let leader = FakeCoordinator::leader(|_| Err(ErrorKind::Exists.because("uploaded"))).await;
    client_of(&[&leader]).prepare_job(file).await.unwrap()
}

#[tokio::test]
async fn toml_and_json_say_the_same() {
    let file = JobFile::parse(FULL, Path::new("nightly.toml")).unwrap();
    let json = serde_json::to_string(&toml::from_str::<toml::Table>(FULL).unwrap()).unwrap();
    assert_eq!(JobFile::parse(&json, Path::new("nightly.json")).unwrap(), file);
    let JobSpec { name, stages } = prepare(&file).await;
    let [a, b] = &stages[..] else { panic!("{stages:?}") };
    assert_eq!(name, "nightly");
    assert!(matches!(&a.recipe, RecipeRef::Inline(recipe) if recipe.environment["LC_ALL"] == "C"));
    assert_eq!(a.inputs[1].source, InputSource::Stage { job: Some(JobId(7)), name: "b".into() });
    assert_eq!((a.inputs[0].mapping, a.keep), (Mapping::Gather, Some(Keep::UntilJobEnds)));
    assert_eq!((a.limits.time, a.limits.heap), (Duration::from_secs(600), ByteCount::gib(1)));
    assert_eq!(a.naming, Naming::Folder("/sorted/today".into()));
    assert_eq!(b.recipe, RecipeRef::Named("registered".into()));
    assert_eq!(b.naming, Naming::Paths(vec![path()]));
}

#[test]
fn a_mistake_is_an_error_that_says_where_it_is() {
    for (right, wrong, clues) in [
        ("args =", "argz =", ["line 9", "argz"]),
        ("\"gather\"", "\"scatter\"", ["line 10", "shuffle"]),
        ("{ prefix", "{ stage = \"x\", prefix", ["line 10", "one of"]),
        ("/sorted/today/", "/sorted/../x", ["line 11", "`..`"]),
        ("\"10m\"", "\"soon\"", ["line 13", "duration"]),
        ("\"10m\"", "\"18446744073709551615s 1000ms\"", ["line 13", "duration"]),
        ("/bucket/key", "key", ["line 19", "must start with /"]),
        ("recipe = \"registered\"", "", ["stage `b`", "`command`"]),
        ("args =", "command =", ["stage `a`", "beside `recipe`"]),
    ] {
        let error = JobFile::parse(&FULL.replace(right, wrong), Path::new("x.toml")).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Invalid);
        assert!(clues.iter().all(|clue| error.message.contains(clue)), "{error}");
    }
}

#[tokio::test]
async fn the_example_finds_its_files_from_any_folder() {
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/word-count/job.toml");
    let job = prepare(&JobFile::read(Path::new(example)).unwrap()).await;
    let RecipeRef::Inline(recipe) = &job.stages[0].recipe else { panic!("{job:?}") };
    assert!(recipe.bundle.contains_key("text.txt"));
}
