"""What queries return. Sizes are in bytes, and times in seconds."""

from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, Self


class Entry(NamedTuple):
    """One line of a listing."""

    path: str
    size: int


@dataclass(frozen=True)
class FileInfo:
    """A saved file."""

    id: str
    size: int
    digest: str
    durable: bool
    exposure_s: float
    """The original job time needed to rebuild it if all memory were lost."""
    holders: list[str]
    """The workers that hold a copy."""


@dataclass(frozen=True)
class LineageStage:
    """One of the stages behind a file. An upload has no job and no recipe."""

    id: int
    name: str
    job: int | None
    recipe: str | None
    command: list[str]
    parents: list[int]
    tasks_needed: int
    charge_s: float
    files: int
    files_durable: int
    files_in_memory: int
    files_lost: int


@dataclass(frozen=True)
class StageInfo:
    """The progress of one stage of a job."""

    name: str
    tasks: int
    tasks_saved: int


@dataclass(frozen=True)
class Failure:
    """Why a job failed."""

    kind: str
    message: str
    stderr: str


@dataclass(frozen=True)
class JobInfo:
    """A job and its progress."""

    id: int
    name: str
    state: Literal["queued", "running", "succeeded", "failed", "cancelled"]
    failure: Failure | None
    elapsed_s: float
    tasks: int
    tasks_saved: int
    waiting_for: str | None
    stages: list[StageInfo]

    @property
    def has_ended(self) -> bool:
        return self.state not in ("queued", "running")

    @classmethod
    def _of(cls, fields: dict[str, Any]) -> Self:
        fields["failure"] = fields["failure"] and Failure(**fields["failure"])
        fields["stages"] = [StageInfo(**stage) for stage in fields["stages"]]
        return cls(**fields)


@dataclass(frozen=True)
class Worker:
    """One worker, as the leader sees it."""

    name: str
    rack: str
    up: bool
    slots: int
    memory: int
    memory_used: int
    files: int


@dataclass(frozen=True)
class Status:
    """The cluster, as its leader sees it."""

    workers: list[Worker]
    jobs_running: int
    jobs_queued: int
    rebuilds_pending: int
    checkpoint_backlog: int
    totals: dict[str, Any]
    """Counters that start from zero with each leader, such as `tasks_rebuilt`."""
    warnings: list[str]

    @classmethod
    def _of(cls, fields: dict[str, Any]) -> Self:
        fields["workers"] = [Worker(**worker) for worker in fields["workers"]]
        return cls(**fields)
