"""One attempt of a transaction."""

import errno
import math
import os
import posixpath
import re
import struct

from ._calls import IS_COMMITTED, MAX_LENGTH, CallFile, Entry, Kind, Record, validate_path
from ._errors import ConflictError, UnknownValueError, new_error

MAX_BYTES_CONDITION_LENGTH, MAX_COUNTER_SIZE, MAX_TTL_SECONDS = 4096, 32, 100 * 365 * 86400
MAY_EXIST, NO_REPLACE = 1 << 16, 1
COUNTER_RANGE = range(-(1 << 63), 1 << 63)
REFUSALS = (errno.EISDIR, errno.ENOTDIR, errno.EACCES, errno.EXDEV)
# Records of these kinds leave the content of a file as it is.
NEUTRAL_KINDS = (Kind.IF_COUNTER_AT_LEAST, Kind.SET_TTL)


def validate_range(name: str, value: int, lowest: int, highest: int) -> int:
    if not isinstance(value, int) or not lowest <= value <= highest:
        raise ValueError(f"{name} is {value!r}, expected an integer from {lowest} to {highest}")
    return value


def encode_ttl(seconds: float) -> int:
    if not 0 < seconds <= MAX_TTL_SECONDS:
        raise ValueError(f"ttl is {seconds!r}, expected seconds above 0 and up to {MAX_TTL_SECONDS}")
    return math.ceil(seconds * 1e9)


def apply_change(content: bytes | None, change: Record) -> bytes | None:
    """Return what change, which is no rename, leaves of a file. None stands for an absent one."""
    match change.kind:
        case Kind.PUT:
            return change.data
        case Kind.APPEND:
            return (content or b"") + change.data
        case Kind.PATCH if content is not None:
            return content[: change.operand].ljust(change.operand, b"\0") + change.data + content[change.operand + len(change.data) :]
        case Kind.ADD:
            match = re.fullmatch(rb"\s*([+-]?\d+)?\s*", content or b"")
            if match and len(match[0]) <= MAX_COUNTER_SIZE:
                if (total := int(match[1] or 0) + int.from_bytes(change.data, "little", signed=True)) in COUNTER_RANGE:
                    return b"%d" % total
            raise new_error(errno.EINVAL, change.path)
        case Kind.MAKE_DIRECTORY:
            raise new_error(errno.EISDIR, change.path)
    return None


def check_ancestors(changes: list[Record], path: str) -> None:
    """Raise EXDEV if one of changes may rename or replace a directory above path."""
    if any(change.kind == Kind.RENAME and path.startswith((f"{change.path}/", f"{change.get_target()}/")) for change in changes):
        raise new_error(errno.EXDEV, path)


class Counter:
    """The result of Transaction.add_to_counter."""

    def __init__(self) -> None:
        self._value: int | None = None

    @property
    def value(self) -> int:
        """The value that the addition has produced, once its transaction has committed."""
        if self._value is None:
            raise UnknownValueError("the commit has not returned the value of the counter")
        return self._value


class Transaction:
    """Its reads become conditions and see its own changes, which are buffered until the commit. Threads must not share it."""

    def __init__(self, call_file: CallFile, umask: int) -> None:
        self._call_file, self._umask = call_file, umask
        self._conditions: list[Record] = []
        self._changes: list[Record] = []
        self._counters: list[Counter] = []
        # _failure is the error of a read that has no condition, which the commit raises.
        self._failure: OSError | None = None
        self._is_finished = False

    def read_file(self, path: str, offset: int = 0, length: int | None = None) -> bytes:
        """Return a file or a range of it. A range inside the file of up to 4 KiB conflicts only with a change of those bytes."""
        validate_path(path)
        validate_range("offset", offset, 0, MAX_LENGTH)
        length = MAX_LENGTH if length is None else validate_range("length", length, 0, MAX_LENGTH)
        check_ancestors(self._changes, path)
        # origin is the committed file that the changes start from, or None if they replace it.
        origin: str | None = path
        changes: list[Record] = []
        for change in reversed(self._changes):
            if (change.path == origin) == (change.get_target() == origin) or change.kind in NEUTRAL_KINDS:
                continue
            if change.get_target() == origin:
                origin = change.path
                continue
            changes.append(change)
            if change.kind not in (Kind.PATCH, Kind.APPEND, Kind.ADD):
                origin = None
                break
        if origin is None:
            content = None
        elif changes:
            content = self._read_committed(origin, 0, MAX_LENGTH)
        else:
            content, offset = self._read_committed(origin, offset, length), 0
        for change in reversed(changes):
            content = apply_change(content, change)
        if content is None:
            raise new_error(errno.ENOENT, path)
        return content[offset : offset + length]

    def _read_committed(self, path: str, offset: int, length: int) -> bytes | None:
        try:
            version, data = self._call_file.get_range(path, offset, length)
        except FileNotFoundError:
            self._conditions.append(Record(Kind.IF_VERSION, path))
            return None
        except OSError as error:
            if error.errno in REFUSALS:
                self._conditions.append(Record(Kind.IF_REFUSED, path, error.errno))
            elif isinstance(error, ConflictError):
                self._failure = error
            raise
        if 0 < len(data) == length <= MAX_BYTES_CONDITION_LENGTH:
            self._conditions.append(Record(Kind.IF_BYTES, path, offset, data))
        else:
            self._conditions.append(Record(Kind.IF_VERSION, path, version))
        return data

    def list_directory(self, path: str = ".") -> list[Entry]:
        """Return the entries by name. It must precede the transaction's changes of the directory and its entries."""
        for change in self._changes:
            for changed in (change.path, change.get_target()):
                if changed and change.kind not in (Kind.PATCH, *NEUTRAL_KINDS) and path in (changed, posixpath.dirname(changed) or "."):
                    raise ValueError(f"the transaction lists {path!r} after it has changed {changed!r}")
        check_ancestors(self._changes, path)
        try:
            token, entries = self._call_file.list_entries(path, IS_COMMITTED)
        except OSError as error:
            if error.errno == errno.ENOENT and path != ".":
                self._conditions.append(Record(Kind.IF_VERSION, path))
            else:
                self._failure = self._failure or error
            raise
        self._conditions.append(Record(Kind.IF_LISTED, "" if path == "." else path, token))
        return entries

    def _add_change(self, kind: Kind, path: str, operand: int = 0, data: bytes = b"", ttl: float | None = None) -> None:
        if self._is_finished:
            raise ValueError(f"the transaction changes {path!r} after its commit")
        changes = [Record(kind, validate_path(path), operand, bytes(memoryview(data)))]
        if ttl is not None:
            changes.append(Record(Kind.SET_TTL, path, encode_ttl(ttl)))
        self._changes += changes

    def _apply_umask(self, mode: int, highest: int = 0o777) -> int:
        return validate_range("mode", mode, 0, highest) & ~self._umask

    def write_file(self, path: str, data: bytes, *, mode: int = 0o666, ttl: float | None = None) -> None:
        """Replace the content of a file, or create it with mode less the umask. It expires after ttl seconds, or else never."""
        self._add_change(Kind.PUT, path, self._apply_umask(mode), data, ttl)

    def write_at(self, path: str, data: bytes, offset: int) -> None:
        """Write data at offset in an existing file."""
        if data:
            self._add_change(Kind.PATCH, path, validate_range("offset", offset, 0, MAX_LENGTH), data)

    def append_file(self, path: str, data: bytes, *, mode: int = 0o666) -> None:
        """Write data at the end of a file, or create it. Appends do not conflict."""
        self._add_change(Kind.APPEND, path, self._apply_umask(mode), data)

    def remove_file(self, path: str) -> None:
        """Unlink a file if it exists."""
        self._add_change(Kind.REMOVE, path)

    def rename(self, source: str, target: str, *, replace: bool = True) -> None:
        """Move a file. A directory can be renamed only by a transaction that does nothing else."""
        self._add_change(Kind.RENAME, source, 0 if replace else NO_REPLACE, os.fsencode(validate_path(target)))

    def make_directory(self, path: str, *, mode: int = 0o777, recursive: bool = False) -> None:
        """Create a directory. With recursive, create those directories of path that do not exist."""
        operand, names = self._apply_umask(mode, 0o1777), validate_path(path).split("/")
        if not recursive:
            self._add_change(Kind.MAKE_DIRECTORY, path, operand)
            return
        for depth in range(1, len(names) + 1):
            self._add_change(Kind.MAKE_DIRECTORY, "/".join(names[:depth]), operand | MAY_EXIST)

    def remove_directory(self, path: str) -> None:
        """Remove a directory if it exists. The earlier changes must leave it empty."""
        self._add_change(Kind.REMOVE_DIRECTORY, path)

    def add_to_counter(self, path: str, delta: int, *, mode: int = 0o666) -> Counter:
        """Add delta to a file with a decimal integer. An absent one counts as zero. Additions do not conflict."""
        validate_range("delta", delta, COUNTER_RANGE[0], COUNTER_RANGE.stop - 1)
        self._add_change(Kind.ADD, path, self._apply_umask(mode), struct.pack("<q", delta))
        self._counters.append(Counter())
        return self._counters[-1]

    def require_at_least(self, path: str, minimum: int) -> None:
        """Make the commit raise CounterTooLowError unless a counter is at least minimum before the transaction's changes."""
        self._add_change(Kind.IF_COUNTER_AT_LEAST, path, validate_range("minimum", minimum, COUNTER_RANGE[0], COUNTER_RANGE.stop - 1))

    def set_ttl(self, path: str, ttl: float) -> None:
        """Make an existing file expire ttl seconds after the commit."""
        self._add_change(Kind.SET_TTL, path, encode_ttl(ttl))

    def clear_ttl(self, path: str) -> None:
        """Keep an existing file from expiring."""
        self._add_change(Kind.SET_TTL, path)

    def commit(self) -> None:
        """Apply all changes durably if nothing that was read has changed, and otherwise raise ConflictError."""
        if self._is_finished:
            raise ValueError("the transaction has already been committed")
        self._is_finished = True
        if self._failure:
            raise self._failure
        # One read of a file is consistent by itself.
        if self._changes or len(self._conditions) > 1 or any(read.kind == Kind.IF_LISTED for read in self._conditions):
            for counter, value in zip(self._counters, self._call_file.commit_records(self._conditions + self._changes)):
                counter._value = value

    def _validate_reads(self) -> None:
        """Commit without the changes, after the caller has failed."""
        if not isinstance(self._failure, ConflictError):
            self._failure = None
        self._changes, self._counters = [], []
        self.commit()
