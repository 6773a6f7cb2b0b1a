//! Simulated programs. A recipe says how one behaves and a stage's arguments say how much work it
//! does. An output's digest is a hash of the recipe, the arguments, the inputs and the seed.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use regrow_core::{
    ByteCount, Content, Digest, InputSource, InputSpec, Limits, Mapping, Naming, Recipe, RecipeRef,
    StageSpec, TaskSpec,
};

/// What kind of program a recipe is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// It always gives the same bytes.
    Sound,
    /// Its last task crashes.
    Crashing,
    /// It gives other bytes each time, and its trial shows that.
    Random,
    /// It gives other bytes each time, and its recipe says so.
    NoLineage,
    /// It gives other bytes each time, and its worker says that it could not pin it.
    Unpinned,
    /// It passes its trial, and gives other bytes each time all the same.
    Treacherous,
}

impl Behaviour {
    const ALL: [(Self, &str); 6] = [
        (Self::Sound, "sound"),
        (Self::Crashing, "crashing"),
        (Self::Random, "random"),
        (Self::NoLineage, "no-lineage"),
        (Self::Unpinned, "unpinned"),
        (Self::Treacherous, "treacherous"),
    ];

    /// The recipe of such a program.
    pub fn recipe(self) -> Recipe {
        let command = vec![Self::ALL[self as usize].1.to_owned()];
        Recipe { command, no_lineage: self == Self::NoLineage, ..Recipe::default() }
    }

    pub(crate) fn of(recipe: &Recipe) -> Self {
        let found = Self::ALL.iter().find(|(_, name)| *name == recipe.command[0]);
        found.expect("the recipe is a simulated one").0
    }
}

/// What each task of a stage does.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    /// How long the slowest can take.
    pub time: Duration,
    /// How much one writes, on average.
    pub bytes: ByteCount,
    /// By what share a task may be quicker, and its outputs larger or smaller.
    pub spread: f64,
    /// What stands out from the rest.
    pub skew: Skew,
}

/// One task of a stage, or one output of each task, that is some times as large as the others.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Skew {
    /// All are alike.
    None,
    /// This task takes that many times as long, and writes that many times as much.
    Task { index: u32, times: f64 },
    /// This output has that many times the share of each other.
    Output { index: u32, times: f64 },
}

impl Skew {
    fn of_task(self, task: u32) -> f64 {
        match self {
            Self::Task { index, times } if index == task => times,
            _ => 1.0,
        }
    }

    /// How many outputs like this one would make up all that a task writes.
    fn parts(self, output: u32, outputs: u32) -> f64 {
        let Self::Output { index, times } = self else { return f64::from(outputs) };
        (f64::from(outputs - 1) + times) / if index == output { times } else { 1.0 }
    }

    fn arguments(self) -> Vec<String> {
        let (kind, index, times) = match self {
            Self::None => return Vec::new(),
            Self::Task { index, times } => ("task", index, times),
            Self::Output { index, times } => ("output", index, times),
        };
        vec![kind.to_owned(), index.to_string(), times.to_string()]
    }

    fn parse(arguments: &[String]) -> Option<Self> {
        let [kind, index, times] = arguments else { return Some(Self::None) };
        let (index, times) = (index.parse().ok()?, times.parse().ok()?);
        Some(if kind == "task" {
            Self::Task { index, times }
        } else {
            Self::Output { index, times }
        })
    }
}

impl Work {
    /// The same work for every task.
    pub const fn even(time: Duration, bytes: ByteCount) -> Self {
        Self { time, bytes, spread: 0.0, skew: Skew::None }
    }

    /// A stage's arguments, for its tasks to do this.
    pub fn arguments(self) -> Vec<String> {
        let Self { time, bytes, spread, skew } = self;
        let own = [time.as_micros().to_string(), bytes.0.to_string(), spread.to_string()];
        own.into_iter().chain(skew.arguments()).collect()
    }

    /// The most that a task writes.
    pub(crate) fn bytes_max(self) -> ByteCount {
        let skew = if let Skew::Task { times, .. } = self.skew { times.max(1.0) } else { 1.0 };
        self.bytes.scaled((1.0 + self.spread) * skew)
    }

    pub(crate) fn parse(arguments: &[String]) -> Option<Self> {
        let [time, bytes, spread, skew @ ..] = arguments else { return None };
        Some(Self {
            time: Duration::from_micros(time.parse().ok()?),
            bytes: ByteCount(bytes.parse().ok()?),
            spread: spread.parse().ok()?,
            skew: Skew::parse(skew)?,
        })
    }
}

/// A stage of a sound program with one unnamed output a task.
pub fn stage(name: &str, tasks: u32, work: Work, inputs: Vec<InputSpec>) -> StageSpec {
    StageSpec {
        name: name.to_owned(),
        recipe: RecipeRef::Inline(Behaviour::Sound.recipe()),
        arguments: work.arguments(),
        tasks: Some(tasks),
        outputs: 1,
        inputs,
        naming: Naming::Unnamed,
        keep: None,
        limits: Limits::default(),
    }
}

/// An input from an earlier stage of the same job.
pub fn input(stage: &str, mapping: Mapping) -> InputSpec {
    InputSpec { source: InputSource::Stage { job: None, name: stage.to_owned() }, mapping }
}

/// How long an attempt takes, and what it writes.
pub(crate) fn run(spec: &TaskSpec) -> (Duration, Vec<Content>) {
    let work = Work::parse(&spec.arguments).expect("the stage is a simulated one");
    let mut hasher = DefaultHasher::new();
    (&spec.recipe.command, &spec.arguments, spec.seed).hash(&mut hasher);
    spec.inputs.iter().flatten().for_each(|input| input.source.file.content.hash(&mut hasher));
    if !matches!(Behaviour::of(&spec.recipe), Behaviour::Sound | Behaviour::Crashing) {
        spec.attempt.id.hash(&mut hasher);
    }
    let (quickness, growth) = (spec.seed.0 & 0xffff, (spec.seed.0 >> 16) & 0xffff);
    let skew = work.skew.of_task(spec.attempt.task.index);
    let time = work.time.mul_f64((1.0 - work.spread * quickness as f64 / 65536.0) * skew);
    let growth = 1.0 + work.spread * (growth as f64 / 32768.0 - 1.0);
    let size = |output| work.bytes.scaled(growth * skew / work.skew.parts(output, spec.outputs));
    let digest = |output| u128::from(hasher.finish()) << 64 | u128::from(output);
    let content =
        |output| Content { size: size(output), digest: Digest(digest(output).to_be_bytes()) };
    (Duration::from_micros(time.as_micros() as u64), (0..spec.outputs).map(content).collect())
}
