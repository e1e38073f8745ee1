"""The messages of docs/direct-format.md."""

import ctypes
import enum
import errno
import io
import os
import stat
import struct
from typing import NamedTuple

from ._errors import CursorExpiredError, UnknownOutcomeError, new_error

FORMAT, GET, COMMIT, WATCH, LIST = 1, 1, 2, 5, 6
IS_COMMITTED = 1
MAX_IOCTL_SIZE, MAX_COMMIT_SIZE, MAX_RECORD_COUNT, MAX_PATH_LENGTH = 16383, 512 << 10, 4096, 4095
MAX_LENGTH = (1 << 62) - 1
GET_REPLY_HEADER_SIZE, REPORT_HEADER_SIZE, FIRST_REPORT_OFFSET = 104, 24, 1 << 52

# fcntl.ioctl keeps the interpreter lock while it waits with a large buffer, which would stop every other thread.
_ioctl = ctypes.CDLL(None, use_errno=True).ioctl
_ioctl.argtypes = (ctypes.c_int, ctypes.c_ulong, ctypes.c_void_p)


class Kind(enum.IntEnum):
    """The kind of a record."""

    IF_VERSION = 1
    IF_BYTES = 2
    PUT = 3
    PATCH = 4
    APPEND = 5
    REMOVE = 6
    IF_REFUSED = 7
    IF_COUNTER_AT_LEAST = 8
    ADD = 9
    MAKE_DIRECTORY = 10
    REMOVE_DIRECTORY = 11
    RENAME = 12
    IF_LISTED = 13
    SET_TTL = 14


class Record(NamedTuple):
    """A condition or a change."""

    kind: Kind
    path: str
    operand: int = 0
    data: bytes = b""

    def get_target(self) -> str | None:
        """Return the new path of a rename."""
        return os.fsdecode(self.data) if self.kind == Kind.RENAME else None

    def encode(self) -> bytes:
        name = os.fsencode(self.path)
        return struct.pack("<HHIQ", self.kind, len(name), len(self.data), self.operand % (1 << 64)) + name + self.data


class Entry(NamedTuple):
    """A name in a directory. file_type has the S_IFMT bits of st_mode, and file_id is st_ino."""

    name: str
    file_type: int
    file_id: int

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.file_type)


class Event(NamedTuple):
    """The change of one path by one transaction. The path of a directory ends in a slash."""

    path: str
    version: int
    size: int
    is_delete: bool


class EventBatch(NamedTuple):
    """The events of whole transactions, and the position through which all have been returned."""

    events: list[Event]
    cursor: int


def validate_path(path: str) -> str:
    """Return path if it is relative and has no empty, "." or ".." component."""
    if "\0" in path or any(name in ("", ".", "..") for name in path.split("/")):
        raise ValueError(f"path {path!r} is absolute, or has a NUL or an empty, '.' or '..' component")
    if len(os.fsencode(path)) > MAX_PATH_LENGTH:
        raise new_error(errno.ENAMETOOLONG, path)
    return path


def encode_query(kind: int, flags: int, path: str, first_operand: int, second_operand: int) -> bytes:
    name = os.fsencode(path)
    return struct.pack("<HHHHQQ", FORMAT, kind, flags, len(name), first_operand, second_operand) + name


class CallFile:
    """The call file of a directory. Threads may share it."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        path = os.path.join(directory, ".tierstore-direct")
        try:
            try:
                self.file = io.FileIO(path, "r+")
            except OSError as error:
                if error.errno != errno.EROFS:
                    raise
                self.file = io.FileIO(path, "r")
        except FileNotFoundError:
            raise FileNotFoundError(errno.ENOENT, "No such directory in a tierstore mount", os.fspath(directory)) from None
        self.epoch = bytes(8)

    def call_ioctl(self, request: bytes, size: int, path: str | None) -> bytes:
        """Return the reply to request, of up to size bytes. An error names path."""
        size = max(size, len(request))
        while True:
            buffer = ctypes.create_string_buffer(request, size)
            length = _ioctl(self.file.fileno(), 0xC000D401 | size << 16, buffer)
            if length >= 0:
                return buffer.raw[:length]
            if (code := ctypes.get_errno()) != errno.EINTR:
                raise self.explain_error(code, path)

    def explain_error(self, code: int, path: str | None) -> OSError:
        """Return the error for code. A mount of the previous release gives EINVAL for later calls, and for the read of a report."""
        if code == errno.EINVAL:
            try:
                os.pread(self.file.fileno(), REPORT_HEADER_SIZE, FIRST_REPORT_OFFSET)
            except OSError as error:
                if error.errno == errno.EINVAL:
                    return OSError(errno.EOPNOTSUPP, "The mount runs a release without this call, and needs tierstore upgrade-mount")
        return new_error(code, path)

    def get_range(self, path: str, offset: int, length: int) -> tuple[int, bytes]:
        """Return the committed version and a range of it. Raise ConflictError if it changes between two calls."""
        first_version, data = 0, bytearray()
        while True:
            request = encode_query(GET, IS_COMMITTED, path, offset + len(data), length - len(data))
            reply = self.call_ioctl(request, min(GET_REPLY_HEADER_SIZE + length - len(data), MAX_IOCTL_SIZE), path)
            version, _, _, size = struct.unpack_from("<QQQq", reply, 16)
            first_version = first_version or version
            if version != first_version:
                raise new_error(errno.ECANCELED, path)
            data += reply[GET_REPLY_HEADER_SIZE:]
            if len(data) >= min(length, size - offset):
                return version, bytes(data)

    def list_entries(self, path: str, flags: int) -> tuple[int, list[Entry]]:
        """Return the token of the first page and the entries by name. path is "." for the directory itself."""
        entries: dict[str, Entry] = {}
        first_token, first_directory_id, cursor = 0, 0, b""
        while True:
            request = encode_query(LIST, flags, "" if path == "." else validate_path(path), len(cursor), 0) + cursor
            reply = self.call_ioctl(request, MAX_IOCTL_SIZE, path)
            token, directory_id, cursor_length, count = struct.unpack_from("<QQII", reply)
            if not cursor:
                entries, first_token, first_directory_id = {}, token, directory_id
            elif directory_id != first_directory_id:
                cursor = b""
                continue
            offset = 24 + cursor_length
            cursor = reply[24:offset]
            for _ in range(count):
                file_id, file_type, length = struct.unpack_from("<QHH", reply, offset)
                offset += 12 + length
                name = os.fsdecode(reply[offset - length : offset])
                entries.setdefault(name, Entry(name, file_type, file_id))
            if not cursor:
                return first_token, sorted(entries.values())

    def read_events(self, cursor: int, wait_nanoseconds: int) -> EventBatch:
        events: list[Event] = []
        while True:
            request = encode_query(WATCH, 0, events[-1].path if events else "", cursor, wait_nanoseconds)
            try:
                reply = self.call_ioctl(request, MAX_IOCTL_SIZE, None)
            except OSError as error:
                if error.errno == errno.ESTALE:
                    raise CursorExpiredError(errno.ESTALE, f"The changes after cursor {cursor} are no longer known") from None
                if error.errno != errno.ECONNABORTED:
                    raise
                # The serving process has crashed during the wait.
                reply = self.call_ioctl(request, MAX_IOCTL_SIZE, None)
            cursor, has_more, count = struct.unpack_from("<QII", reply)
            offset = 16
            for _ in range(count):
                version, size, flags, length = struct.unpack_from("<QqHH", reply, offset)
                offset += 20 + length
                events.append(Event(os.fsdecode(reply[offset - length : offset]), version, size, bool(flags & 1)))
            if not has_more:
                return EventBatch(events, cursor)

    def commit_records(self, records: list[Record]) -> tuple[int, ...]:
        """Apply records at most once, and return the value after each addition, or none if they are lost."""
        body, identifier = b"".join(record.encode() for record in records), os.urandom(16)
        if len(records) > MAX_RECORD_COUNT or 32 + len(body) > MAX_COMMIT_SIZE:
            limits = f"{MAX_RECORD_COUNT} records or {MAX_COMMIT_SIZE} bytes"
            raise OSError(errno.E2BIG, f"{len(records)} reads and writes of {32 + len(body)} bytes exceed {limits}")
        counter_count = sum(record.kind == Kind.ADD for record in records)
        try:
            self.send_commit(identifier, body)
        except OSError as error:
            code = error.errno or errno.EIO
            if code in (errno.EIO, errno.ECONNABORTED, errno.ENOTCONN):
                raise UnknownOutcomeError(code, f"The outcome of the commit is unknown: {error.strerror}") from None
            failed_index, _ = self.read_report(identifier, 0)
            if failed_index < 0:
                raise self.explain_error(code, None) from None
            raise new_error(code, records[failed_index].path or ".", records[failed_index].get_target()) from None
        return self.read_report(identifier, counter_count)[1] if counter_count else ()

    def send_commit(self, identifier: bytes, body: bytes) -> None:
        epoch = self.epoch
        while True:
            request = struct.pack("<HHI", FORMAT, COMMIT, 32 + len(body)) + epoch + identifier + body
            try:
                if self.file.writable():
                    os.pwrite(self.file.fileno(), request, 0)
                elif len(request) <= MAX_IOCTL_SIZE:
                    self.call_ioctl(request, 0, None)
                else:
                    raise new_error(errno.EROFS, None)
                return
            except OSError as error:
                if error.errno != errno.ESTALE:
                    raise
                # No call with this identifier has applied.
                self.epoch = current_epoch = os.pread(self.file.fileno(), 8, 0)
                if current_epoch == epoch:
                    raise
                epoch = current_epoch

    def read_report(self, identifier: bytes, counter_count: int) -> tuple[int, tuple[int, ...]]:
        """Return the index of the failed record or -1, and the values of the counters."""
        offset = FIRST_REPORT_OFFSET + int.from_bytes(identifier[:6], "little")
        try:
            report = os.pread(self.file.fileno(), REPORT_HEADER_SIZE + 8 * counter_count, offset)
        except OSError:
            report = b""
        if not report.startswith(identifier):
            return -1, ()
        failed_index, count = struct.unpack_from("<iI", report, 16)
        return failed_index, struct.unpack_from(f"<{count}q", report, REPORT_HEADER_SIZE)
