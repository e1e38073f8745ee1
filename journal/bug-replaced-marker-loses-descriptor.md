# A descriptor lost its file after the client had replaced the directory's marker

- **Found by** a model acting as tester. The Go client moved a file and then its empty directory. After another rename of that directory, the open file gave `ESTALE`.
- **Cause.** The file's move created the new directory, and its record named that FileID. The directory's move replaced it, so no record led from there to the next name.
- **Fix.** A move over a directory also writes its record under the replaced FileID. A node follows such a record for an ancestor only, so the replaced directory itself stays removed.
- **Cost.** One more lookup for a transaction that moves directories, and one record for each that it replaces. An older node ignores that record, and so also an earlier move of the replaced directory.
- **Test.** `TestDescriptorFollowsRenameAfterClientHasMovedItsDirectory`.
