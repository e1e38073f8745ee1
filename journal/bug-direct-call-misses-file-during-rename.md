# A direct call missed a file while its opened directory was renamed

- **Found by** the history tester (a model), as stale reads through `mountfs`. Script: `direct-get-misses-file-during-rename`.
- **Symptom.** A get or commit of `sub/f` gave `ENOENT` when another site renamed the opened directory during the call: 20 times in 80 renames.
- **Cause.** The walk checked the opened directory, and then looked for `sub` under that directory's key, which the rename had just changed.
- **Fix.** After `ENOENT`, `ENOTDIR` or `EACCES` on a path with a subdirectory, the call reads the opened directory again, and starts over if that has changed.
  Ordinary lookups already did so. The second read cannot use a suspended request, which keeps its first result.
- **Test.** `TestDirectCallFindsSubdirectoryWhileItsBaseIsRenamed`.
- **Cost.** One more read of the directory, usually from the cache, and a goroutine for each such refusal. Calls on the mount's root have neither.
- **What failed.** A test that renamed at the lookup of `sub`: a prefetch sends that lookup before the check of the opened directory.
- **A lead.** In one run, a tester (a model) got `ENOENT` instead of `EISDIR` from 3 of 638 gets of a directory during renames. `refuseDirectory` reads after the check of the opened directory.
