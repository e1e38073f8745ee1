# A `chmod` beside a local close and a remote rename failed after the timeout

- **Found by** a model acting as tester. Two sites appended to a log, one rotated it, and the other called `chmod` by path. Within seconds one call took 10 s and failed on a healthy cluster.
- **Cause.** A call by path uses the `File` of an open descriptor. The release of the last descriptor removes that from `Volume.files`, and `MoveOpenFiles` moves only its members. So the call found the new key, but repeated its commit under the old one.
- **Fix.** `File.resolve` also relocates a `File` without descriptors. Every change and `stat` of a committed file follows a move through that function.
- **Cost.** None.
- **Test.** `TestReleasedFileFollowsRename`.
