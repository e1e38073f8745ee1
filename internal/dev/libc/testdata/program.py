"""Answers each line "read PATH" with the file's size and content, and "write PATH TEXT" with "ok"."""
import os
import sys

for line in sys.stdin:
    command, path, *text = line.split()
    if command == "read":
        with open(path) as file:
            print(os.stat(path).st_size, file.read(), flush=True)
    else:
        with open(path, "w") as file:
            file.write(text[0])
        print("ok", flush=True)
