# A listing timed out behind new open files

- **Found by** the mount tester (a model). Scripts: `listing_times_out_behind_new_open_files`.
- **Symptom.** `ls` failed after 10 s.
- **Cause.** It waited 1 s for the writer of each new file.
- **Fix.** It starts no such wait after its first second.
- **Tests.** `TestListingWaitsOnceForManyNewFiles`.
- **Cost and limits.** None.
