# The close of a new file erased the file that was renamed over it

- **Found by** a model acting as tester. One site created a name and wrote. Another renamed a finished file to that name. The first site's close replaced its content.
- **Cause.** A new file adopted whichever file had its name at the first commit. A move keeps the versions of the content, so the rename seemed to precede the write.
- **Fix.** Before an adoption the mount looks for a move record of that file, and fails with `ESTALE` if there is one. Succeeding as an unlinked file was rejected: the rename may have had `RENAME_NOREPLACE`, and then no order explains the lost write.
- **Cost.** A read and a search for each adoption.
- **Test.** `TestNewFileLeavesFileThatWasRenamedToItsName`.
- **Remains.** A move record lasts 10 minutes, and a transaction records at most 4,096 moves.
