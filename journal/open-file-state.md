# The open file as a state machine

`file` had 88 methods and 13 flags under two mutexes, and `volume` had 129 methods, in one package of 18,400 lines.

| Package | Has | Imports |
| --- | --- | --- |
| `openfile` | The states of an open file, its written ranges, the order of a rewrite among other commits, and when a rewrite commits early | Neither FUSE nor callers. It has no I/O and no clock |
| `backend` | Reads and commits of the store, and the write buffer with its upload | `openfile` |
| `volume` | The tree of committed objects, open files, handles, losses, crash records and their handover state | Both |

Nine flags became one word with a phase, a link, an audience and the end of the wait. `isPending` and `isPrivate` were one fact under two
mutexes. The word is atomic, so several callers no longer take the volume's mutex to read it. Handover format 1 keeps the nine flags.

The commit of a write buffer, the holds of removed files and the unreported losses became types of their own. `Volume` has 53 methods, `File` 58 and `Store` 53.

## Options

- **Making the whole open file free of I/O,** with effects that an adapter runs. A write may upload, commit an older buffer and wait for a lock's fence before it
  returns, all under the file's mutex. As effects these need a continuation for each call. Only the decisions moved.
- **Embedding `Store` in `Volume`** would have changed no call site, and left `Volume` with 106 methods.
- **Moving by hand.** Three people were editing the package. The moves were scripts over `go/types`, run again on the newest commit after each conflict. One
  textual step still turned `%w` into `%s.waiter`, which the linter found, and one dropped a line that another commit had just added.
