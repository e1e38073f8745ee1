# `cp -r` replaced the attributes of existing directories

- **Found by** the operations tester (a model). Script: `cp_recursive_replaces_destination_access`.
- **Symptom.** A private destination became root's and 0755, and lost its extended attributes.
- **Cause.** Each directory's marker was replaced like a file.
- **Fix.** A destination that exists is not written. Existing directories below it get the source's mode and owner, as with `cp -a`,
  and keep their FileID and their other extended attributes.
- **Test.** `TestCopyKeepsExistingDirectories`.
