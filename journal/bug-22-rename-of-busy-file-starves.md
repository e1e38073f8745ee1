# A log that was being written could not be renamed

The mount tester (a model) found it: `rename_of_busy_file_starves`. A move is conditioned on its source's version, and lost to every append. A rename that keeps conflicting now reserves its files, which makes their writes wait for up to 2 s; see [mount-identity.md](mount-identity.md). `TestRotationOfBusyLogLosesNoRecord` tests it.
