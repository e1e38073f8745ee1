"""The errors that have no built-in subclass of OSError."""

import errno
import os


class ConflictError(OSError):
    """Something that a transaction read has changed, and nothing was applied. filename is its path, if the mount names it."""


class CounterTooLowError(OSError):
    """The counter at filename was below the minimum of require_at_least, and nothing was applied."""


class UnknownOutcomeError(OSError):
    """A commit has applied once or not at all. After any other error it has not applied."""


class CursorExpiredError(OSError):
    """The changes after the cursor of a watch are no longer known. List the directory again."""


class UnknownValueError(RuntimeError):
    """A counter's transaction has not committed, or the mount was restarted before it returned the value."""


def new_error(code: int, path: str | None, target: str | None = None) -> OSError:
    error_type = {errno.ECANCELED: ConflictError, errno.ERANGE: CounterTooLowError}.get(code, OSError)
    return error_type(code, os.strerror(code), path, None, target)
