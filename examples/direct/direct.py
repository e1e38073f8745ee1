"""Direct calls on a tierstore mount, as specified in docs/direct-format.md.

Usage: python3 direct.py DIRECTORY PASSENGER...

Books a seat for each passenger: decrements DIRECTORY/free-seats and creates
DIRECTORY/bookings/PASSENGER in one transaction.
"""

import errno
import fcntl
import os
import random
import struct
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

FORMAT, GET, COMMIT = 1, 1, 2
IF_VERSION, PUT = 1, 3
IOCTL_SIZE = 16383
IOCTL_COMMAND = 0xC000D401 | IOCTL_SIZE << 16
REPLY_HEADER_SIZE = 104

Result = TypeVar("Result")


class Directory:
    """A directory of a mount. Threads may share it."""

    def __init__(self, path: str) -> None:
        self.descriptor = os.open(os.path.join(path, ".tierstore-direct"), os.O_RDWR)
        self.epoch = os.pread(self.descriptor, 8, 0)

    def close(self) -> None:
        os.close(self.descriptor)

    def get_file(self, path: str) -> tuple[int, bytes]:
        """Return the committed version and content of path."""
        name = os.fsencode(path)
        first_version, content = 0, b""
        while True:
            request = struct.pack("<HHHHQQ", FORMAT, GET, 1, len(name), len(content), IOCTL_SIZE) + name
            buffer = bytearray(request.ljust(IOCTL_SIZE, b"\0"))
            length = fcntl.ioctl(self.descriptor, IOCTL_COMMAND, buffer)
            version, _, _, size = struct.unpack_from("<QQQq", buffer, 16)
            if content and version != first_version:
                content = b""
                continue
            first_version = version
            content += buffer[REPLY_HEADER_SIZE:length]
            if len(content) == size:
                return version, content

    def commit_records(self, records: bytes) -> None:
        """Apply records at most once. After EIO, ECONNABORTED or ENOTCONN the outcome is unknown."""
        identifier = os.urandom(16)
        header = struct.pack("<HHI", FORMAT, COMMIT, 32 + len(records))
        try:
            os.pwrite(self.descriptor, header + self.epoch + identifier + records, 0)
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise
            self.epoch = os.pread(self.descriptor, 8, 0)
            os.pwrite(self.descriptor, header + self.epoch + identifier + records, 0)

    def run_transaction(self, attempt: Callable[["Transaction"], Result], timeout: float = 30) -> Result:
        """Run attempt and commit, and start again after each conflict within timeout seconds."""
        deadline, backoff = time.monotonic() + timeout, 0.01
        while True:
            transaction = Transaction(self)
            result = attempt(transaction)
            try:
                self.commit_records(transaction.records)
                return result
            except OSError as error:
                if error.errno != errno.ECANCELED or time.monotonic() > deadline:
                    raise
            time.sleep(random.uniform(0, backoff))
            backoff = min(2 * backoff, 0.32)


class Transaction:
    """One attempt. Its reads become conditions, and do not see its writes."""

    def __init__(self, directory: Directory) -> None:
        self.directory = directory
        self.records = b""

    def add_record(self, kind: int, path: str, operand: int, data: bytes = b"") -> None:
        name = os.fsencode(path)
        self.records += struct.pack("<HHIQ", kind, len(name), len(data), operand) + name + data

    def read_file(self, path: str) -> bytes | None:
        """Return the content of path, or None if it is absent."""
        try:
            version, content = self.directory.get_file(path)
        except FileNotFoundError:
            self.add_record(IF_VERSION, path, 0)
            return None
        self.add_record(IF_VERSION, path, version)
        return content

    def write_file(self, path: str, data: bytes, mode: int = 0o644) -> None:
        self.add_record(PUT, path, mode, data)


def book_seat(passenger: str, transaction: Transaction) -> int | None:
    """Return the passenger's seat number, or None if no seat is free."""
    seat = int(transaction.read_file("free-seats") or 0)
    if seat == 0:
        return None
    transaction.write_file("free-seats", b"%d\n" % (seat - 1))
    transaction.write_file(f"bookings/{passenger}", b"%d\n" % seat)
    return seat


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    directory = Directory(sys.argv[1])
    for passenger in sys.argv[2:]:
        print(passenger, directory.run_transaction(partial(book_seat, passenger)) or "sold out")
    directory.close()


if __name__ == "__main__":
    main()
