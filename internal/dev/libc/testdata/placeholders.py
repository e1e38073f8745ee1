"""Checks what the differential test cannot. The arguments are one directory in the mounts of two sites."""
import array
import ctypes
import errno
import fcntl
import os
import socket
import subprocess
import sys
import textwrap
import time
import unittest

LOCAL, REMOTE = sys.argv[1:]


def is_placeholder(descriptor):
    directory = os.open("/proc/self/fdinfo", os.O_RDONLY)
    info = os.open(str(descriptor), os.O_RDONLY, dir_fd=directory)
    flags = int(os.read(info, 200).split()[3], 8)
    os.close(info)
    os.close(directory)
    return flags & os.O_PATH != 0


def write_file(path, content):
    # O_RDWR keeps the library out of it.
    with open(path, "wb+", buffering=0) as file:
        file.write(content)


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


class PlaceholderTest(unittest.TestCase):
    def setUp(self):
        self.path, self.remote_path = f"{LOCAL}/{self.id()}", f"{REMOTE}/{self.id()}"
        write_file(self.remote_path, b"old content")

    def open_placeholder(self, flags=os.O_RDONLY):
        descriptor = os.open(self.path, flags)
        if flags == os.O_RDONLY:
            self.assertTrue(is_placeholder(descriptor))
        return descriptor

    def read_across_rewrite(self, begin, content, finish):
        """Returns a descriptor and the result of finish. A pass lasts one second, so a slower attempt is repeated."""
        for _ in range(100):
            write_file(self.remote_path, b"old content")
            start_time = time.monotonic()
            descriptor = self.open_placeholder()
            begin(descriptor)
            write_file(self.remote_path, content)
            try:
                return descriptor, finish(descriptor)
            except OSError as error:
                if error.errno != errno.ESTALE or time.monotonic() - start_time < 1:
                    raise
        self.fail("100 attempts each took over a second")

    def test_pass_stays_on_its_content(self):
        for content in (b"NEW CONTENT!", b"N" * 100_000):
            descriptor, rest = self.read_across_rewrite(
                lambda opened: self.assertEqual(os.read(opened, 4), b"old "), content,
                lambda opened: os.read(opened, 100))
            self.assertEqual(rest, b"content")
            self.assertEqual(os.pread(descriptor, 200_000, 0), content)

    def test_read_of_old_size_is_refused(self):
        descriptor = self.open_placeholder()
        size = os.fstat(descriptor).st_size
        write_file(self.remote_path, b"a longer content")
        with self.assertRaises(OSError) as caught:
            os.read(descriptor, size)
        self.assertEqual(caught.exception.errno, errno.ESTALE)

    def test_sendfile_of_old_size_is_whole(self):
        reader, writer = os.pipe()
        self.read_across_rewrite(
            lambda opened: self.assertEqual(os.fstat(opened).st_size, 11), b"a longer content",
            lambda opened: os.sendfile(writer, opened, 0, 11))
        self.assertEqual(os.read(reader, 100), b"old content")

    def assert_sendfile_is_refused(self, descriptor, size):
        with self.assertRaises(OSError) as caught:
            os.sendfile(os.memfd_create("output"), descriptor, 0, size)
        self.assertEqual(caught.exception.errno, errno.ESTALE)

    def test_size_from_stat_of_path_sends_no_prefix(self):
        for unit in (100, 20_000):
            with self.subTest(unit=unit):
                write_file(self.remote_path, b"a" * unit)
                descriptor = os.open(self.path, os.O_RDONLY)
                write_file(self.remote_path, b"b" * 2 * unit)
                size = os.stat(self.path).st_size
                self.assertEqual(os.sendfile(os.memfd_create("output"), descriptor, 0, size), 2 * unit)
                write_file(self.remote_path, b"c" * 3 * unit)
                self.assert_sendfile_is_refused(descriptor, size)

    def test_materialized_descriptor_sends_no_prefix(self):
        descriptor = self.open_placeholder()
        size = os.fstat(descriptor).st_size
        write_file(self.remote_path, b"a longer content")
        fcntl.fcntl(descriptor, fcntl.F_GETFL)
        self.assert_sendfile_is_refused(descriptor, size)
        self.assertEqual(os.sendfile(os.memfd_create("output"), descriptor, 0, os.stat(self.path).st_size), 16)

    def test_lock_from_before_exec_ends_at_close(self):
        before = """
            import fcntl, os, sys
            descriptor = os.open(sys.argv[1], os.O_RDWR)
            os.set_inheritable(descriptor, True)
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            os.execl(sys.executable, sys.executable, "-c", sys.argv[2], sys.argv[1], str(descriptor))"""
        after = """
            import fcntl, os, struct, sys
            def is_locked():
                query = struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0)
                answer = fcntl.fcntl(int(sys.argv[2]), fcntl.F_OFD_GETLK, query)
                return struct.unpack("hhqqq", answer)[0] != fcntl.F_UNLCK
            reader = os.open(sys.argv[1], os.O_RDONLY)
            fcntl.fcntl(reader, fcntl.F_GETFL)
            print(is_locked())
            os.close(reader)
            print(is_locked())"""
        arguments = [sys.executable, "-c", textwrap.dedent(before), self.path, textwrap.dedent(after)]
        self.assertEqual(subprocess.check_output(arguments), b"True\nFalse\n")

    def test_later_mount_hides_files(self):
        os.mkdir(self.path + ".d")
        write_file(self.path + ".d/file", b"content")
        program = """
            import os, subprocess, sys
            print(os.path.exists(sys.argv[1]))
            subprocess.check_call(["mount", "-t", "tmpfs", "none", sys.argv[2]])
            print(os.path.exists(sys.argv[1]))"""
        for target in (self.path + ".d", LOCAL):
            arguments = [sys.executable, "-c", textwrap.dedent(program), self.path + ".d/file", target]
            self.assertEqual(subprocess.check_output(["unshare", "--mount", *arguments]), b"True\nFalse\n")

    def test_large_rewrite_is_one_commit(self):
        observer = os.open(self.remote_path, os.O_RDWR)
        descriptor_count = len(os.listdir("/proc/self/fdinfo"))
        descriptor = self.open_placeholder(os.O_WRONLY | os.O_TRUNC)
        for _ in range(10):
            os.write(descriptor, b"n" * 5000)
        self.assertEqual(os.pread(observer, 100, 0), b"old content")
        os.close(descriptor)
        self.assertEqual(os.pread(observer, 100_000, 0), b"n" * 50_000)
        self.assertEqual(len(os.listdir("/proc/self/fdinfo")), descriptor_count)

    def test_rewrite_follows_rename(self):
        descriptor = self.open_placeholder(os.O_WRONLY | os.O_TRUNC)
        os.write(descriptor, b"new")
        os.rename(self.remote_path, self.remote_path + ".moved")
        os.close(descriptor)
        self.assertEqual(read_file(self.path + ".moved"), b"new")
        self.assertFalse(os.path.exists(self.path))

    def test_descriptor_can_be_passed_on(self):
        self.assertEqual(subprocess.check_output("cat", stdin=self.open_placeholder()), b"old content")
        self.assertEqual(read_file(f"/dev/fd/{self.open_placeholder()}"), b"old content")
        sender, receiver = socket.socketpair()
        with sender, receiver:
            socket.send_fds(sender, [b"x"], array.array("i", [self.open_placeholder()]))
            self.assertEqual(os.read(socket.recv_fds(receiver, 1, 1)[1][0], 100), b"old content")

    def test_program_may_take_private_descriptors(self):
        descriptor = self.open_placeholder()
        other = os.memfd_create("other")
        for number in range(512, 520):
            os.dup2(other, number)
        with open(self.path, "wb") as file:
            file.write(b"new")
        self.assertEqual(os.pread(descriptor, 100, 0), b"new")
        self.assertEqual(os.fstat(other).st_size, 0)

    def test_number_is_reused_after_unwrapped_close(self):
        descriptor = self.open_placeholder()
        ctypes.CDLL("libc.so.6").close(descriptor)
        self.assertEqual(os.memfd_create("other"), descriptor)
        self.assertEqual(os.read(descriptor, 100), b"")

    def test_revoked_access_is_an_error(self):
        os.chown(self.path, 1000, 1000)
        os.seteuid(1000)
        try:
            with subprocess.Popen(["sh", "-c", 'read line; chmod 0 "$0"', self.path], stdin=subprocess.PIPE):
                descriptor = self.open_placeholder()
            self.assertRaises(PermissionError, os.read, descriptor, 100)
        finally:
            os.seteuid(0)

    def test_other_user_gets_no_hit(self):
        os.chmod(self.path, 0o600)
        for _ in range(20):
            for _ in range(20):
                read_file(self.path)
                time.sleep(0.0001)
            os.seteuid(1000)
            try:
                self.assertRaises(PermissionError, read_file, self.path)
            finally:
                os.seteuid(0)


unittest.main(argv=sys.argv[:1])
