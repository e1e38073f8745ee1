# Versions repeated after a new founding

**Found by** the storage tester (a model): `rebuilt_cluster_stale_mount`.

**Symptom.** After a new founding and a restore, a mount that had stayed up served the destroyed cluster's bytes.

**Cause.** Every cluster's log time started at zero, and clients validate cached bytes by version alone.

**Fix.** The founder starts log time at its wall clock's distance from 2026, and records that in the cluster map. A wrong wall
clock gives an arbitrary start, which repeats a key's version only by coincidence.

**Test.** `TestNewFoundingRepeatsNoVersion`.

**Cost.** A new cluster's versions exceed 2^53 at once, instead of after 25 days.
