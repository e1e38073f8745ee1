# A rename over a file failed beside a directory of its name

- Found by: the mount tester (a model). Script: `rename_over_file_beside_directory`.
- Symptom: a rename over `a` failed while the key `a/b` existed.
- Cause: it required the absence of `a/`, as for a new name.
- Fix: a rename over an existing file requires only the parent.
- Test: `TestRenameReplacesFileBesideDirectory`.
