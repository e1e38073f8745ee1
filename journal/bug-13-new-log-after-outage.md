# An outage made the descriptor of a new log fail permanently

- **Found by** the mount tester (a model). Scripts: `new_log_descriptor_dead_after_outage`, `clean_descriptor_stale_after_worker_crash`.
- **Symptom.** Appends failed after the outage, and `pread` on a synced descriptor gave `ESTALE` after a crash.
- **Cause.** The write-back did not repeat a first commit. A restored descriptor continued a pass even if it had read no version.
- **Fix.** The write-back repeats it, and such a descriptor has no pass.
- **Tests.** `TestNewLogSurvivesOutage`, `TestSyncedRewriteSurvivesWorkerCrash`.
- **Cost and limits.** A descriptor whose own data was dropped still fails until it is reopened.
