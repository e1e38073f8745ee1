# stat missed an earlier write while that was committed

- **Found by** a model acting as tester, by reading. A test with a held reply reproduced it.
- **Cause.** A stat of an inode without a descriptor fetched the record, and then tested for buffered changes. A commit between the two left it with neither.
- **Fix.** It fetches once more if a write buffer of the file has ended meanwhile.
- **Cost.** One more lookup in that case.
- **Test.** `TestStatBesideCommitShowsEarlierWrite`.
