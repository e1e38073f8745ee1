#!/usr/bin/env python3
"""Measures a mount with many files. Each case uses a new directory in MOUNT.

Usage: scripts/large-trees.py MOUNT directories TIERSTORE    Times mv, and rm -r in a batch, of 20,000 files.
       scripts/large-trees.py MOUNT contention               Counts replacements and removals in one directory by 64 threads.
       scripts/large-trees.py MOUNT walk PID FILE_COUNT      Stats each file, and prints the memory and idle CPU time of the serving process PID.
"""

import errno
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "libraries/python"))
import tierstore

BATCH_SIZE, THREAD_COUNT, PROCESS_COUNT = 200, 64, 24


def create_batch(root: str, files_per_directory: int, size: int, start: int) -> None:
    def add_files(transaction: tierstore.Transaction) -> None:
        for index in range(start, start + BATCH_SIZE):
            directory = f"directory-{index // files_per_directory}"
            if index == start or index % files_per_directory == 0:
                transaction.make_directory(directory, recursive=True)
            transaction.write_file(f"{directory}/file-{index}.txt", os.urandom(size))

    with tierstore.Directory(root) as files:
        while True:
            try:
                return files.run_transaction(add_files)
            except OSError as error:
                if error.errno != errno.EBUSY:
                    raise
                time.sleep(0.1)


def create_tree(mount: str, file_count: int, files_per_directory: int, size: int) -> str:
    root = tempfile.mkdtemp(dir=mount)
    with ProcessPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(partial(create_batch, root, files_per_directory, size), range(0, file_count, BATCH_SIZE), chunksize=5))
    return root


def time_command(*command: str) -> str:
    started_at = time.monotonic()
    subprocess.run(command, check=True)
    return f"{time.monotonic() - started_at:.2f} s"


def measure_directories(mount: str, program: str) -> None:
    for files_per_directory in (20_000, 20):
        root = create_tree(mount, 20_000, files_per_directory, 1000)
        inode = os.stat(root).st_ino
        print(f"{files_per_directory} files in each directory: mv", time_command("mv", root, f"{root}.moved"), end=", ")
        assert os.stat(f"{root}.moved").st_ino == inode, "mv has copied the directory"
        print("batch rm -r", time_command(program, "batch", "--directory", mount, "--", "rm", "-r", f"{Path(root).name}.moved"), flush=True)
        # The cluster limits the rate of large transactions while it has other work.
        time.sleep(60 if files_per_directory > 20 else 0)


def count_calls(call: Callable[[int], None], limit: int) -> str:
    """Return the rate at which THREAD_COUNT threads call call with the numbers below limit."""
    started_at = time.monotonic()
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(call, range(limit)))
    return f"{limit / (time.monotonic() - started_at):.0f}/s"


def measure_contention(mount: str) -> None:
    path = Path(create_tree(mount, 10_000, 10_000, 10), "directory-0")

    def replace_ordinarily(index: int) -> None:
        with open(path / f"new-{index}", "xb") as file:
            file.write(b"content")
        os.rename(path / f"new-{index}", path / "current")

    with tierstore.Directory(path) as files:

        def replace_directly(index: int) -> None:
            files.write_file(f"new-{index}", b"content")
            files.rename(f"new-{index}", "current")

        print("replacements: ordinary", count_calls(replace_ordinarily, 64), "direct", count_calls(replace_directly, 4000))
        ordinary_rate = count_calls(lambda index: os.unlink(path / f"file-{9999 - index}.txt"), 128)
        print("removals: ordinary", ordinary_rate, "direct", count_calls(lambda index: files.remove_file(f"file-{index}.txt"), 8000))


def count_files(directories: list[str]) -> int:
    return subprocess.run(["find", *directories, "-type", "f", "-printf", "%s\n"], check=True, stdout=subprocess.PIPE).stdout.count(b"\n")


def read_cpu_seconds(process_id: str) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_walk(mount: str, process_id: str, file_count: int) -> None:
    started_at = time.monotonic()
    root = create_tree(mount, file_count, 1000, 0)
    print(f"created {file_count} files in {time.monotonic() - started_at:.0f} s", flush=True)
    directories, started_at = [entry.path for entry in os.scandir(root)], time.monotonic()
    with ThreadPoolExecutor(PROCESS_COUNT) as pool:
        found_count = sum(pool.map(count_files, (directories[index : index + 10] for index in range(0, len(directories), 10))))
    print(f"walked {found_count} files in {time.monotonic() - started_at:.0f} s")
    for _ in range(2):
        cpu_seconds = read_cpu_seconds(process_id)
        time.sleep(10)
        memory = [" ".join(line.split()) for line in Path(f"/proc/{process_id}/status").read_text().splitlines() if line.startswith(("VmRSS", "VmHWM"))]
        print(f"CPU time in 10 idle seconds: {read_cpu_seconds(process_id) - cpu_seconds:.2f} s", *memory, sep=", ")


def main() -> None:
    match sys.argv[1:]:
        case [mount, "directories", program]:
            measure_directories(mount, program)
        case [mount, "contention"]:
            measure_contention(mount)
        case [mount, "walk", process_id, file_count]:
            measure_walk(mount, process_id, int(file_count))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
