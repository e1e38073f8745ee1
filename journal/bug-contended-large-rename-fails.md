# The rename of a large directory failed with `EFBIG` beside a writer

- **Found by** a model acting as tester, with 18,000 files and ten appends a second to one of them. `mv` neither moved nor copied the directory. With 10,000 files one run gave `EBUSY`.
- **Cause.** After two conflicts the rename reserved all files in one transaction. At 18 Ki each, that exceeds the limit of 256 Mi from about 14,000 files, and from 48 Mi it makes the coordinator pace the move that follows.
- **Fix.** The reservations are committed 2,000 at a time, and last 0.2 ms longer for each object, so that the first outlast the later ones and the move. Reserving only the files that changed last would
  have let writers of the others defeat the move. A reservation that is still too large gives `EXDEV`.
- **Cost.** If the renaming mount stops after its reservations, writers wait for up to 7 s instead of 2 s in a directory at the limit of 24,000 objects.
- **Test.** `TestRenameReservesLargeDirectoryBesideWriter`.
