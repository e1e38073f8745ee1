# The path under which `batch` runs its command

## Problem

`tierstore batch -- python3 -m venv --copies venv` exited with 0, and every script of the environment named an interpreter under
`.txn/batch-…`, which the commit had removed. Any command that stores its working directory was affected.

## Options

| Option | Result |
| --- | --- |
| Bind the view over the command's directory | `..` would leave the transaction without an error, whereas it stayed inside before |
| **Bind the view over the volume's root, in a private mount namespace** | Paths are the same as outside, and absolute ones join the transaction. Needs `CAP_SYS_ADMIN` |
| A user namespace for other callers | Other owners and groups read as `nobody`, so `tar` and `rsync -a` would store wrong owners. Containers usually forbid it too |
| Refuse without the capability | `tar -x` and `rm -r` in a container work today, and would stop |
| **Without the capability, fail a view into which its own name is written** | The name has 26 random characters, so a match is never an accident. A compressed or encoded copy of the path is not found |

The namespace belongs to one locked thread, which binds and forks. The other threads keep the original mounts, so they reach
`.ctl` and remove the view, and no helper process is needed.

In a bound view a symbolic link may lead out of the volume, because a path that comes back enters the view again. So a virtual
environment no longer needs `--copies` there.
