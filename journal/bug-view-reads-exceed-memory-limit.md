# Reads in views exceeded the memory limit

- **Found by** the mount tester (a model). Script: `view_reads_exceed_memory_limit`.
- **Symptom.** Six views took a mount with a limit of 512 MiB to 1.6 GiB.
- **Cause.** A view keeps each small file that it has read, and nothing counted them.
- **Fix.** All views together keep a sixteenth of the limit. Other files are read again under their version condition, as large ones are.
  The content from before a handover is not counted.
- **Test.** `TestContentOfViewsIsBounded`.
- **Cost.** Past that share, a second read costs a round trip.
