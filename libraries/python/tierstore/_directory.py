"""A directory of a mount."""

import os
import random
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self, TypeVar

from ._calls import MAX_LENGTH, CallFile, Entry, EventBatch
from ._errors import ConflictError
from ._transaction import Transaction, validate_range

FIRST_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.01, 0.32
WATCH_WAIT_NANOSECONDS = 1_000_000_000

Result = TypeVar("Result")


def read_umask() -> int:
    """Avoid os.umask, which changes the value for concurrent threads."""
    return int(Path("/proc/self/status").read_bytes().partition(b"\nUmask:\t")[2].split()[0], 8)


class Watcher(Iterator[EventBatch]):
    """Yields the changes below a directory, or an empty batch after a second or two without any.

    After an error other than CursorExpiredError it continues without a gap or a repeat.
    """

    def __init__(self, call_file: CallFile, cursor: int) -> None:
        self._call_file = call_file
        # cursor is the position through which every event has been returned. It is valid in every mount.
        self.cursor = cursor or call_file.read_events(0, 0).cursor

    def __next__(self) -> EventBatch:
        batch = self._call_file.read_events(self.cursor, WATCH_WAIT_NANOSECONDS)
        self.cursor = batch.cursor
        return batch


class Directory:
    """Any directory of a mount. It follows a rename of that directory, and no path leads outside it. Threads may share it.

    New files get the umask that the process has when this is created.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._umask, self._call_file = read_umask(), CallFile(path)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Call this after every other call has returned."""
        self._call_file.file.close()

    def begin_transaction(self) -> Transaction:
        """Start one attempt, which holds no resource. Most callers need run_transaction instead."""
        return Transaction(self._call_file, self._umask)

    def run_transaction(self, attempt: Callable[[Transaction], Result], timeout: float = 30) -> Result:
        """Run attempt and commit, and start again after each conflict within timeout seconds.

        An exception of attempt is raised only if the reads that led to it were consistent.
        """
        deadline, backoff = time.monotonic() + timeout, 0.0
        while True:
            transaction = self.begin_transaction()
            try:
                try:
                    result = attempt(transaction)
                except Exception:
                    transaction._validate_reads()
                    raise
                transaction.commit()
                return result
            except ConflictError:
                if time.monotonic() >= deadline:
                    raise
            time.sleep(random.uniform(0, backoff))
            backoff = min(max(2 * backoff, FIRST_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)

    def watch(self, cursor: int = 0) -> Watcher:
        """Follow the committed changes in any site, after cursor, or from now if that is 0."""
        return Watcher(self._call_file, validate_range("cursor", cursor, 0, 2 * MAX_LENGTH))

    def list_directory(self, path: str = ".") -> list[Entry]:
        """Return the entries by name. As with readdir, one that is added or removed during the call may be missing."""
        return self._call_file.list_entries(path, 0)[1]

    # Each of the other methods is a transaction of the method with its name.

    def read_file(self, path: str, offset: int = 0, length: int | None = None) -> bytes:
        return self.run_transaction(lambda transaction: transaction.read_file(path, offset, length))

    def write_file(self, path: str, data: bytes, *, mode: int = 0o666, ttl: float | None = None) -> None:
        self.run_transaction(lambda transaction: transaction.write_file(path, data, mode=mode, ttl=ttl))

    def remove_file(self, path: str) -> None:
        self.run_transaction(lambda transaction: transaction.remove_file(path))

    def rename(self, source: str, target: str, *, replace: bool = True) -> None:
        self.run_transaction(lambda transaction: transaction.rename(source, target, replace=replace))

    def make_directory(self, path: str, *, mode: int = 0o777, recursive: bool = False) -> None:
        self.run_transaction(lambda transaction: transaction.make_directory(path, mode=mode, recursive=recursive))

    def add_to_counter(self, path: str, delta: int, *, mode: int = 0o666) -> int:
        """Return the new value."""
        return self.run_transaction(lambda transaction: transaction.add_to_counter(path, delta, mode=mode)).value
