//! Makes files that only their lineage protects, and loses them.
//!
//! Spare bandwidth soon makes a lasting file durable, and a test that read that back would prove
//! nothing. It leaves alone the files that last only as long as their job.

use serde_json::{Value, json};

use crate::harness::{Site, eventually};

/// A stage of one task that runs a shell script on the stored file `input`, if there is one.
pub(crate) fn stage(script: &str, input: Option<&str>, output: &str) -> Value {
    let inputs = Vec::from_iter(input.map(|path| json!({ "files": [path], "map": "broadcast" })));
    json!({ "name": output, "command": ["sh", "-c", script], "inputs": inputs, "output": [output] })
}

impl Site {
    /// Runs `stages` in a job that never ends, and so takes a slot for good. Waits for their tasks.
    pub(crate) fn save_by_lineage(&self, stages: impl IntoIterator<Item = Value>) {
        let mut stages = Vec::from_iter(stages);
        let named = stages.iter_mut().filter(|stage| stage.get("output").is_some());
        named.for_each(|stage| stage["keep"] = json!("until-job-ends"));
        let last = json!({ "name": "endless", "command": ["sleep", "1h"], "no_lineage": true });
        stages.insert(0, last);
        self.write("job.json", json!({ "stages": stages }).to_string());
        let job = self.regrow("submit job.json").succeeds().text();
        let mut saved = 0;
        loop {
            let mut progress = Value::Null;
            eventually("another task is saved", || {
                progress = self.json(&format!("job show {job}"));
                assert!(!progress.to_string().contains("\"failed\""), "{progress:#}");
                progress["tasks_saved"].as_u64().unwrap() > saved
            });
            saved = progress["tasks_saved"].as_u64().unwrap();
            if progress["tasks"] == saved + 1 {
                return;
            }
        }
    }

    pub(crate) fn is_durable(&self, path: &str) -> bool {
        self.json(&format!("stat {path}"))["durable"].as_bool().unwrap()
    }

    pub(crate) fn lose_all_memory(&self) {
        self.cluster.kill(&self.workers()).unwrap();
        self.up_again();
    }

    /// Kills every worker, and asserts that each file is rebuilt with the bytes that it had.
    pub(crate) fn assert_regrown(&self, paths: &[impl AsRef<str>]) {
        let paths = Vec::from_iter(paths.iter().map(AsRef::as_ref));
        let before = Vec::from_iter(paths.iter().map(|path| self.read(path)));
        self.cluster.kill(&self.workers()).unwrap();
        // An audit that the kill cut short is run again, and then its output is the new copy.
        let reruns = || ["tasks_rebuilt", "tasks_audited"].map(|total| self.counted(total));
        let earlier = reruns();
        paths.iter().for_each(|path| assert!(!self.is_durable(path), "{path} is durable"));
        self.up_again();
        for (path, bytes) in paths.iter().zip(before) {
            let read = self.regrow(&format!("--patience 100s cat {path}")).succeeds();
            assert!(read.stdout == bytes, "{path} has changed");
        }
        let [rebuilt, audited] = reruns();
        let (rebuilt, audited) = (rebuilt - earlier[0], audited - earlier[1]);
        eprintln!("{} files: {rebuilt} tasks rebuilt, {audited} audited", paths.len());
        assert!(rebuilt + audited >= paths.len() as u64);
        assert!(!self.regrow("status").text().contains("quarantined"));
    }

    /// For each attempt so far with this purpose, the worker's line in the trace. Needs `--trace`.
    pub(crate) fn attempts(&self, purpose: &str) -> Vec<Value> {
        let trace = |node| std::fs::read_to_string(self.cluster.trace_file(&node)).unwrap();
        let traces: String = self.workers().into_iter().map(trace).collect();
        let lines = traces.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines.filter(|line| line["purpose"] == purpose).collect()
    }
}
