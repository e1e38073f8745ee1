# A short outage stopped the restore of a large object

- **Found by** the operations tester (a model). Script: `restore_of_large_object_stops_at_short_outage`.
- **Cause.** Only commits were retried. A streamed object's blocks are uploaded before that, and a pipe cannot be read again.
- **Fix.** The restore retries each block, for the same 90 s.
- **Test.** `TestRestoreOfLargeObjectOutlastsOutage`.
- **Cost.** A lasting outage is reported after 90 s instead of 10 s.
