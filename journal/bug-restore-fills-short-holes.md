# A restore fills short holes

- **Found by** a model acting as tester. A file with 400 KiB of data and a hundred holes just below 1 MiB was restored as 95 MiB. Its bytes were right.
- **Cause.** A restore keeps only holes of at least 1 MiB and 1/1024 of the object. That bounds the extents of its one commit, which it must choose while it streams the content.
- **Not fixed,** and not attempted. A fix has to bound the extents in another way, so that every object that the store has accepted still restores.
- **Test.** `TestRestoreKeepsShortHoles` is expected to fail.
