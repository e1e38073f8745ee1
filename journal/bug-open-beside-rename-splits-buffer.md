# An open beside a rename got a write buffer of its own

- **Found by** a model acting as tester. An older write through one descriptor overwrote a newer, synced one through another.
- **Cause.** The open fetched the file before a local rename, and registered it under the old key afterwards. Open files were matched by key.
- **Fix.** `lockCommonAddress` precedes every registration and adoption, and keeps the files of one FileID under one key. The FileID alone cannot decide, because the restores of an earlier release made copies that share it. A file counts as a copy only if its version stayed under one key while the other was found under another.
- **Cost.** Two or more reads for an open that races with a rename.
- **Test.** `TestOpenBesideRenameSharesWriteBuffer`, which renames between the fetch and the registration.
