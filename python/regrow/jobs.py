"""Submitting stages as a job, and waiting for it."""

import json
import math
import re
import sys
import tempfile
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

from . import _interpreter, _job_file
from .errors import Error, Invalid, JobCancelled, JobFailed, RecipeRefused, TaskFailed, TryAgain
from .recipes import Stage, Submitted
from .views import Failure, JobInfo

if TYPE_CHECKING:
    from .client import Client

_PROGRESS_INTERVAL_S = 0.25
_LONG_POLL_S = 10.0


class Job:
    """A job. It lives in the cluster, and goes on whether or not anyone waits for it."""

    def __init__(self, client: "Client", id: int, names: dict[Stage, str] | None = None) -> None:
        self.client = client
        self.id = id
        self._names = names or {}

    @staticmethod
    def _submit(client: "Client", stages: tuple[Stage, ...], name: str | None) -> "Job":
        if not stages or not all(isinstance(stage, Stage) for stage in stages):
            raise TypeError(
                f"submit takes one or more stages, as from `f.stage(...)`; not {stages}"
            )
        names = _job_file.name_stages(stages)
        name = name or stages[-1].name
        with tempfile.TemporaryDirectory(prefix="regrow-job-") as folder:
            described = _job_file.JobFile(client._native, names, Path(folder)).stages()
            text = json.dumps({"name": name, "stages": described})
            try:
                return Job(client, client._native.submit(text, name)["id"], names)
            except Invalid as error:
                # The place is in a text that the user has never seen.
                raise Invalid(re.sub(r" at line 1 column \d+$", "", str(error))) from None

    def info(self) -> JobInfo:
        """Describes it as it is now."""
        return JobInfo._of(self.client._native.watch_job(self.id, 0))

    def wait(self, timeout: float | None = None, *, progress: bool | None = None) -> JobInfo:
        """Returns once every task is saved. Ctrl-C stops the waiting, and not the job.

        Args:
            timeout: Seconds after which to raise `TryAgain`.
            progress: Whether to draw a bar. By default, only on a terminal or in a notebook.

        Raises:
            TaskFailed: With the task's traceback.
            RecipeRefused: A function is not deterministic.
            JobCancelled: Someone ended the job.
        """
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        with _Bar(progress) as bar:
            interval = _PROGRESS_INTERVAL_S if bar.is_shown else _LONG_POLL_S
            while True:
                wait_s = max(0, min(interval, deadline - time.monotonic()))
                job = JobInfo._of(self.client._native.watch_job(self.id, wait_s))
                bar.show(job)
                if job.has_ended or time.monotonic() >= deadline:
                    break
                # A leader that answers early must not be asked in a tight loop.
                time.sleep(0.005)
        if job.failure:
            raise self._error(job.failure)
        if job.state == "cancelled":
            raise JobCancelled(f"job {self.id} was cancelled")
        if not job.has_ended:
            why = f" ({job.waiting_for})" if job.waiting_for else ""
            raise TryAgain(
                f"job {self.id} has not ended{why}. It goes on: wait again, or cancel it"
            )
        return job

    def cancel(self) -> JobInfo:
        """Ends it. The files that it has saved for good stay."""
        return JobInfo._of(self.client._native.cancel_job(self.id))

    def __getitem__(self, stage: Stage | str) -> Submitted:
        """One of its stages, as a source for another job's, which then does not run it again."""
        return Submitted(self.id, stage if isinstance(stage, str) else self._names[stage])

    def __reduce__(self) -> tuple[Any, ...]:
        return Job, (self.client, self.id)

    def __repr__(self) -> str:
        return f"<regrow.Job {self.id}>"

    def _error(self, failure: Failure) -> Error:
        message, stderr = failure.message, failure.stderr.rstrip()
        if failure.kind == "Refused":
            return RecipeRefused(message.replace("--no-lineage", "@regrow.recipe(no_lineage=True)"))
        if failure.kind == "TryAgain":
            return TryAgain(message)
        if failure.kind != "Failed":
            return JobFailed(message)
        message = message.replace("every file that {out} names", "every one of its outputs")
        for stage, name in self._names.items():
            if re.search(rf"stage [`\"]?{re.escape(name)}[`\"]?[ ,:]", message):
                stderr = stage._program.localize(stderr)
                break
        if "is not in this worker's runtime" in message:
            message += f". {_interpreter.remedy(_interpreter.runtime())}"
        return TaskFailed(f"{message}\n{stderr}".rstrip(), stderr)


class _Bar:
    """Tasks saved, and the stage that is running or what the job waits for."""

    def __init__(self, is_wanted: bool | None) -> None:
        is_watched = "ipykernel" in sys.modules or bool(sys.stderr and sys.stderr.isatty())
        self.is_shown = is_watched if is_wanted is None else is_wanted
        self._bar: Any = None

    def show(self, job: JobInfo) -> None:
        if not self.is_shown:
            return
        if self._bar is None:
            from tqdm import tqdm

            self._bar = tqdm(desc=job.name, total=job.tasks, unit="task", miniters=0, smoothing=0)
        running = (stage.name for stage in job.stages if stage.tasks_saved < stage.tasks)
        note = f"waiting: {job.waiting_for}" if job.waiting_for else next(running, "")
        self._bar.set_postfix_str(note, refresh=False)
        self._bar.update(job.tasks_saved - self._bar.n)

    def __enter__(self) -> "_Bar":
        return self

    def __exit__(self, *_: object) -> None:
        if self._bar is not None:
            self._bar.close()
