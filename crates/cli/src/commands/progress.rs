//! Progress bars and reasons for waiting: on stderr, only on a terminal, and only for long work.

use std::{
    io::{self, IsTerminal},
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use regrow_client::Progress;
use regrow_core::{Error, JobInfo};

use super::output::note;

/// Work that ends sooner shows no bar at all.
const QUIET: Duration = Duration::from_millis(500);
const REMINDER: Duration = Duration::from_secs(10);

/// A bar that leaves nothing on the screen once it is dropped.
pub(crate) struct Bar {
    bar: ProgressBar,
    quiet_until: Option<Instant>,
}

impl Bar {
    pub(crate) fn for_transfer() -> Self {
        Self::new("{wide_bar} {bytes}/{total_bytes} at {bytes_per_sec}, {eta} left")
    }

    /// For a transfer of unknown length.
    pub(crate) fn for_stream() -> Self {
        Self::new("{spinner} {bytes} at {bytes_per_sec}")
    }

    pub(crate) fn for_job() -> Self {
        Self::new("{elapsed:>4} {bar:30} {pos}/{len} tasks  {wide_msg}")
    }

    fn new(template: &str) -> Self {
        let style = ProgressStyle::with_template(template).expect("the templates are constants");
        let bar = ProgressBar::hidden().with_style(style);
        Self { bar, quiet_until: Some(Instant::now() + QUIET) }
    }

    pub(crate) fn show_transfer(&mut self, progress: Progress) {
        self.show(progress.done.0, progress.total.unwrap_or(progress.done).0);
    }

    pub(crate) fn show_job(&mut self, job: &JobInfo) {
        let waiting = job.waiting_for.as_ref().map(|what| format!("waiting: {what}"));
        let stage = job.stages.iter().find(|stage| stage.tasks_saved < stage.tasks);
        let stage = stage.map(|stage| format!("stage {}", stage.name));
        self.bar.set_message(waiting.or(stage).unwrap_or_default());
        self.show(job.tasks_saved, job.tasks);
    }

    fn show(&mut self, done: u64, total: u64) {
        if self.quiet_until.take_if(|until| *until <= Instant::now()).is_some() {
            // This target draws nothing unless stderr is a terminal.
            self.bar.set_draw_target(ProgressDrawTarget::stderr());
        }
        self.bar.set_length(total);
        self.bar.set_position(done);
    }
}

impl Drop for Bar {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// Says why a command is taking long, every so often.
pub(crate) fn tell_why_waiting() -> impl Fn(&Error) + Send + Sync {
    let last_told: Mutex<Option<Instant>> = Mutex::default();
    move |why| {
        let mut last_told = last_told.lock().unwrap_or_else(PoisonError::into_inner);
        if io::stderr().is_terminal() && last_told.is_none_or(|at| at.elapsed() > REMINDER) {
            *last_told = Some(Instant::now());
            note(format_args!("waiting: {why}"));
        }
    }
}
