"""The exceptions. Each is a `regrow.Error`, and also the built-in one that libraries expect."""


class Error(Exception):
    """Anything that regrow raises."""


class NotFound(Error, FileNotFoundError):
    """There is no such path or job."""


class Exists(Error, FileExistsError):
    """The path is taken. Files never change: remove it first, or choose another."""


class Invalid(Error, ValueError):
    """The request is malformed, and would be at any time."""


class Unauthorized(Error, PermissionError):
    """The token is missing or wrong, or does not allow this."""


class TryAgain(Error, OSError):
    """It cannot be done now. The same call may succeed later."""


class Failed(Error, OSError):
    """Local I/O failed, or something else that trying again will not mend."""


class JobFailed(Error):
    """A job ended without saving all its tasks."""


class JobCancelled(JobFailed):
    """Someone ended the job."""


class RecipeRefused(JobFailed):
    """The recipe's trial gave other bytes, so its outputs could not be regrown."""


class TaskFailed(JobFailed):
    """A task raised, exited with an error or hit a limit. The message ends with its traceback."""

    def __init__(self, message: str, stderr: str = "") -> None:
        super().__init__(message)
        self.stderr = stderr
        """The end of what the task wrote to its standard error."""
