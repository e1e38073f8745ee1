# The blocks of a node whose only disk had failed were not rebuilt

- **Found by** a model acting as tester, who shut down the file system of a running storage node. Its blocks stayed at two copies until a full pass, which is hourly. `status --check` failed meanwhile.
- **Cause.** The other holders had settled those blocks, and ask again only when the layout changes. A node's only disk is never detached, so its epoch stayed. The node itself offers no block whose length it cannot read.
- **Fix.** A node that has more damaged copies than it has announced, and can neither replace nor offer them, changes the top 16 bits of its storage epoch in the map. Its status ignores those, since no disk is lost. The holders then ask it again, and give the copies to its substitute.
- **Rejected.** Offering the length in the file's name, which [has lost an object before](bug-damaged-length-blocks-drain.md).
- **Cost.** One change of the cluster map in 30 s while such a node finds more damage. It needs a finalized upgrade.
- **Test.** `TestBlocksOfDeadOnlyDiskAreRebuilt`.
