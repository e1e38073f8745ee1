# A sparse file or the outage of a site delayed garbage collection

- **Found by** a model acting as tester. Deleted data stayed until the forced collection after 15 minutes, on full disks too.
- **Cause.** The trigger subtracted the sizes of the objects, which count holes and shared extents, from the stored bytes divided by a fixed number of copies, of which an outage defers half.
- **Fix.** A full disk starts a collection in every interval. Otherwise the estimate subtracts the known excess of the sizes: what the last collection measured, or the largest amount by which they have exceeded the stored bytes since. Holes that appear in the same interval as the garbage can still hide it until the forced collection.
- **Cost.** A cluster with a full disk scans its metadata in each interval, for at most a quarter of the time. The reply of a step has one more field.
- **Test.** `TestHolesHideNoGarbage`, `TestMissingCopiesHideNoGarbage`. Only the scripts of the tester cover the full disk.
