"""Prints the changes below a directory of a tierstore mount.

Usage: python3 watch.py DIRECTORY [CURSOR]
"""

import sys

import tierstore


def main() -> None:
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    with tierstore.Directory(sys.argv[1]) as directory:
        watcher = directory.watch(int(sys.argv[2]) if len(sys.argv) == 3 else 0)
        print("cursor", watcher.cursor, flush=True)
        for events, cursor in watcher:
            for event in events:
                print("delete" if event.is_delete else "put", event.path)
            print("cursor", cursor, flush=True)


if __name__ == "__main__":
    main()
