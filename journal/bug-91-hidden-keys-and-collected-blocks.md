# Hidden keys, and readers that outlive their blocks

Found by reading the documented limits.

- **A copy omitted keys that no path spells.** They now appear under aliases; `TestKeysThatAreNoPathCanBeCopiedAndRemoved`.
- **Open: a mapping or a slow pass over a rewritten file** gets `SIGBUS` or `ESTALE` once the old blocks are collected. The error is explicit. A fix needs a durable hold on a replaced version, which was not attempted, and no test shows it.
