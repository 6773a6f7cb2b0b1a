"""Pipeline files in cluster memory, one copy each, regrown from their lineage if lost."""

from ._native import __version__
from .client import Client
from .errors import (
    Error,
    Exists,
    Failed,
    Invalid,
    JobCancelled,
    JobFailed,
    NotFound,
    RecipeRefused,
    TaskFailed,
    TryAgain,
    Unauthorized,
)
from .jobs import Job
from .local import LocalCluster, default_client, local_cluster, submit
from .reader import Reader
from .recipes import Input, Recipe, Stage, broadcast, gather, one_to_one, recipe, shuffle
from .views import Entry, FileInfo, JobInfo, LineageStage, Status
from .writer import Writer

__all__ = [
    "Client",
    "Entry",
    "Error",
    "Exists",
    "Failed",
    "FileInfo",
    "Input",
    "Invalid",
    "Job",
    "JobCancelled",
    "JobFailed",
    "JobInfo",
    "LineageStage",
    "LocalCluster",
    "NotFound",
    "Reader",
    "Recipe",
    "RecipeRefused",
    "Stage",
    "Status",
    "TaskFailed",
    "TryAgain",
    "Unauthorized",
    "Writer",
    "__version__",
    "broadcast",
    "default_client",
    "gather",
    "local_cluster",
    "one_to_one",
    "recipe",
    "shuffle",
    "submit",
]
