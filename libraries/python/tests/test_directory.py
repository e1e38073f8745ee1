"""Tests on two mounts of one empty volume, whose paths are in FIRST_MOUNT and SECOND_MOUNT, and a read-only one in READ_ONLY_MOUNT."""

import errno
import os
import tempfile
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tierstore
from tierstore import Transaction


class DirectoryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.path = Path(tempfile.mkdtemp(dir=os.environ["FIRST_MOUNT"]))
        self.other_path = Path(os.environ["SECOND_MOUNT"], self.path.name)
        self.files = self.enterContext(tierstore.Directory(self.path))
        self.other_files = self.enterContext(tierstore.Directory(self.other_path))

    def assert_error(self, code: int, path: str | None, call: Callable[[], object]) -> None:
        with self.assertRaises(OSError) as raised:
            call()
        self.assertEqual((raised.exception.errno, raised.exception.filename), (code, path))

    def test_single_calls(self) -> None:
        name, content = os.fsdecode(b"d/e/caf\xc3\xa9\xff"), os.urandom(100_000)
        self.files.make_directory("d/e", recursive=True)
        self.files.write_file("f", content, mode=0o600)
        self.files.rename("f", name)
        self.assertEqual((self.other_path / name).read_bytes(), content)
        self.assertEqual((self.other_path / name).stat().st_mode, 0o100600)
        self.assertEqual(self.other_files.read_file(name), content)
        self.assertEqual(self.files.read_file(name, 99_990, 20), content[99_990:])
        self.assertEqual(self.files.read_file(name, 200_000), b"")
        self.assertEqual(self.files.list_directory("d/e"), [(name[4:], 0o100000, (self.path / name).stat().st_ino)])
        self.files.rename("d", "moved")
        self.assertEqual([(entry.name, entry.is_directory) for entry in self.files.list_directory()], [("moved", True)])

    def test_errors_name_their_cause(self) -> None:
        self.files.write_file("f", b"text")
        self.assert_error(errno.ENOENT, "absent", lambda: self.files.read_file("absent"))
        self.assert_error(errno.EEXIST, "f", lambda: self.files.make_directory("f"))
        self.assert_error(errno.EEXIST, "f", lambda: self.files.rename("f", "f", replace=False))
        self.assert_error(errno.ENOTDIR, "f", lambda: self.files.list_directory("f"))
        self.assert_error(errno.E2BIG, None, lambda: self.files.write_file("f", bytes(512 << 10)))
        self.assertRaisesRegex(ValueError, r"'\.\./f'", self.files.read_file, "../f")
        self.assertRaisesRegex(ValueError, "offset is -1", self.files.read_file, "f", -1)
        self.assertRaisesRegex(ValueError, "ttl is 0", self.files.write_file, "f", b"", ttl=0)
        self.assertRaises(TypeError, self.files.write_file, "f", 5)
        self.assertRaisesRegex(FileNotFoundError, "tierstore mount", tierstore.Directory, tempfile.gettempdir())

    def test_conflict_names_its_path(self) -> None:
        self.files.make_directory("d")
        self.files.write_file("seats", b"....")
        for changed, content, expected in [("seats", b"...X", None), ("seats", b"X..X", "seats"), ("d/new", b"", "d"), ("absent", b"", "absent")]:
            transaction = self.files.begin_transaction()
            transaction.read_file("seats", 0, 1)
            transaction.list_directory("d")
            self.assertRaises(FileNotFoundError, transaction.read_file, "absent")
            transaction.write_file("result", b"")
            self.other_files.write_file(changed, content)
            if expected:
                self.assert_error(errno.ECANCELED, expected, transaction.commit)
            else:
                transaction.commit()

    def test_reads_see_own_changes(self) -> None:
        self.files.write_file("a", b"12")

        def change_files(transaction: Transaction) -> bytes:
            transaction.append_file("a", b"3")
            transaction.rename("a", "b")
            transaction.add_to_counter("b", -23)
            transaction.write_at("b", b"x", 4)
            self.assertRaises(FileNotFoundError, transaction.read_file, "a")
            self.assertRaises(ValueError, transaction.list_directory)
            self.assertEqual(transaction.read_file("b", 1, 2), b"00")
            return transaction.read_file("b")

        self.assertEqual(self.files.run_transaction(change_files), b"100\0x")
        self.assertEqual((self.other_path / "b").read_bytes(), b"100\0x")

    def test_exception_after_inconsistent_reads_is_retried(self) -> None:
        self.files.write_file("f", b"old")

        def refuse_content(transaction: Transaction) -> None:
            content = transaction.read_file("f")
            if content == b"old":
                self.other_files.write_file("f", b"new")
            transaction.write_file("result", transaction.read_file("f"))
            raise LookupError(content.decode())

        self.assertRaisesRegex(LookupError, "new", self.files.run_transaction, refuse_content)
        self.assertFalse((self.path / "result").exists())

    def test_threads_take_each_item_once(self) -> None:
        def take_item(files: tierstore.Directory) -> int:
            transaction = files.begin_transaction()
            transaction.require_at_least("stock", 1)
            remainder = transaction.add_to_counter("stock", -1)
            transaction.commit()
            return remainder.value

        self.assertEqual(self.files.add_to_counter("stock", 6), 6)
        with ThreadPoolExecutor(8) as pool:
            futures = [pool.submit(take_item, files) for files in [self.files, self.other_files] * 4]
        self.assertEqual(sorted(future.result() for future in futures if not future.exception()), list(range(6)))
        self.assertEqual([type(future.exception()) for future in futures if future.exception()], [tierstore.CounterTooLowError] * 2)

    def test_watch_and_listing_span_several_replies(self) -> None:
        names, watcher = [f"{index:0200}" for index in range(200)], self.files.watch()
        start = watcher.cursor
        with ThreadPoolExecutor(1) as pool:
            events = pool.submit(lambda: next(batch.events for batch in watcher if batch.events))
            transaction = self.other_files.begin_transaction()
            for name in names:
                transaction.make_directory(name)
            transaction.commit()
        self.assertEqual([event.path for event in events.result()], [f"{name}/" for name in names])
        self.assertEqual(next(batch.events for batch in self.other_files.watch(start) if batch.events), events.result())
        self.assertEqual([entry.name for entry in self.files.list_directory()], names)

    def test_read_only_mount(self) -> None:
        self.files.write_file("f", b"text")
        with tierstore.Directory(Path(os.environ["READ_ONLY_MOUNT"], self.path.name)) as files:
            self.assertEqual(files.run_transaction(lambda transaction: transaction.read_file(transaction.list_directory()[0].name)), b"text")
            self.assert_error(errno.EROFS, None, lambda: files.remove_file("f"))

    def test_ttl(self) -> None:
        """TestDirectLibraries checks the TTLs of these files."""
        with tierstore.Directory(os.environ["FIRST_MOUNT"]) as files:
            files.write_file("Python-hold", b"", ttl=900)
            files.write_file("Python-kept", b"", ttl=900)
            files.run_transaction(lambda transaction: transaction.clear_ttl("Python-kept"))
        self.assert_error(errno.ENOENT, "absent", lambda: self.files.run_transaction(lambda transaction: transaction.set_ttl("absent", 1)))
