# One damaged subdirectory of `blocks/` kept a node from starting

- **Found by** two models acting as testers, who cleared one directory inode with `debugfs`. Every start then exited with `structure needs cleaning`.
- **Cause.** The start failed with the error of any listing. A file has generations for a name that cannot be replaced, and a subdirectory had no alternative.
- **Fix.** The copies in a subdirectory whose listing reports damage count as lost, and the node says that it may have lost blocks. Their repair and new blocks
  get flat files, which every release reads. They move back at a start at which the subdirectory can be listed.
- **Second find,** by a model acting as tester. A subdirectory that became a regular file while its node ran failed every repair of its blocks, and then the next start. Only the start
  knew of damage, and it did not count `ENOTDIR`. Now any write that meets such an error in a subdirectory is repeated as a flat file.
- **Cost.** 1/256 of the node's blocks stay flat until the file system is repaired, and the migration warns about them up to once an hour.
- **Tests.** `TestDamagedSubdirectoryLosesOnlyItsCopies`, `TestSubdirectoryThatBecomesFileLosesOnlyItsCopies` and `TestSubdirectoryThatRefusesNamesStopsNoWrite`.
