//! A pipeline of shell tools with shuffles, and a model in Rust of what it must give.

use std::fmt::Write;

use crate::harness::User;

const WIDTH: usize = 4;
const SHUFFLE_EVERY: usize = 5;
const LINES: usize = 2000;

/// Each stage sorts its input and turns its digits, so a stage that is skipped, repeated or fed
/// the wrong files changes the result. It counts first, since a task's sleep need not take time.
const SCRIPT: &str = r#"
n=0; while [ $n -lt $1 ]; do n=$((n + 1)); done
sort {in} | tr 0123456789 7204918365 > all
ways=$(echo {out} | wc -w); way=0
for file in {out}; do way=$((way + 1)); sed -n "$way~$ways p" all > $file; done
"#;

pub(crate) const SHORT: Pipeline = Pipeline { stages: 8, work: 0, keep_all: false };

pub(crate) struct Pipeline {
    pub(crate) stages: usize,
    /// How far each task counts; about a million a second.
    pub(crate) work: u32,
    /// Whether every stage's outputs stay, as `FOLDER/STAGE/...`, and not only the last's.
    pub(crate) keep_all: bool,
}

impl Pipeline {
    /// Uploads the inputs, and runs a few stages, so that the recipe's runtime is durable and
    /// later jobs can go on without durable storage.
    pub(crate) fn prepare(user: &User) {
        for (task, lines) in inputs().iter().enumerate() {
            user.put(&format!("/source/{task}"), lines.concat());
        }
        let warm_up = Self { stages: SHUFFLE_EVERY + 1, work: 0, keep_all: false };
        user.submit_and_wait(&warm_up.job("/warm-up")).succeeds();
        warm_up.assert_result(user, "/warm-up");
    }

    pub(crate) fn job(&self, folder: &str) -> String {
        let mut job = format!("[recipes.step]\ncommand = ['sh', '-c', '''{SCRIPT}''', 'sh']\n");
        for stage in 0..self.stages {
            let input = match stage.checked_sub(1) {
                None => "prefix = '/source/', map = 'one-to-one'".to_owned(),
                Some(last) if self.splits(last) => format!("stage = 's{last}', map = 'shuffle'"),
                Some(last) => format!("stage = 's{last}', map = 'one-to-one'"),
            };
            let (work, outputs) = (self.work, if self.splits(stage) { WIDTH } else { 1 });
            writeln!(job, "[[stages]]\nname = 's{stage}'\nrecipe = 'step'").unwrap();
            writeln!(job, "args = ['{work}']\noutputs = {outputs}\ninputs = [{{ {input} }}]")
                .unwrap();
            if self.keep_all || stage + 1 == self.stages {
                writeln!(job, "output = '{folder}/s{stage}'").unwrap();
            }
        }
        job
    }

    pub(crate) fn results(&self, folder: &str) -> Vec<String> {
        (0..WIDTH).map(|task| format!("{folder}/s{}/part-{task:05}", self.stages - 1)).collect()
    }

    #[track_caller]
    pub(crate) fn assert_result(&self, user: &User, folder: &str) {
        for (path, lines) in self.results(folder).iter().zip(self.model()) {
            assert!(user.text(path) == lines.concat(), "{path} has the wrong bytes");
        }
    }

    fn splits(&self, stage: usize) -> bool {
        (stage + 1).is_multiple_of(SHUFFLE_EVERY) && stage + 1 < self.stages
    }

    fn model(&self) -> Vec<Vec<String>> {
        let turn = |c: char| c.to_digit(10).map_or(c, |digit| b"7204918365"[digit as usize].into());
        let mut parts = inputs();
        for stage in 0..self.stages {
            for lines in &mut parts {
                lines.sort();
                *lines = lines.iter().map(|line| line.chars().map(turn).collect()).collect();
            }
            if self.splits(stage) {
                let way = |way| parts.iter().flat_map(move |it| it.iter().skip(way).step_by(WIDTH));
                parts = (0..WIDTH).map(|number| way(number).cloned().collect()).collect();
            }
        }
        parts
    }
}

fn inputs() -> Vec<Vec<String>> {
    let line = |number: usize| format!("{}\n", number * 2_654_435_761 % 1_000_000_007);
    (0..WIDTH).map(|task| (task * LINES..(task + 1) * LINES).map(line).collect()).collect()
}
