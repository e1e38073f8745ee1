# mountfs.ReadFile returned a part of a record

- **Found by** the mount tester (a model). Script: `mountfs_read_file_returns_prefix`; 38 of 292 calls, and 0 of 361 with the fix.
- **Cause.** The file grew, so a `pread` filled the buffer. A truncation then made the next one return 0, which was taken for the end of that version.
- **Fix.** A pass counts only if its last part was short, or reached the requested length.
- **Test.** `TestReadOneVersionTakesNoFullBufferForTheEnd`.
- **Cost.** One more pass if the file has grown to exactly the buffer's size.
