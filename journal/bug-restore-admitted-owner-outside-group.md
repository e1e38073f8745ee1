# A restore admitted an owner whom a 0750 directory kept out

- **Found by** a model acting as tester. A user who had left the group of a 0750 directory could not reach a file of theirs in it. After `restore --to`, or `snapshot restore --key` under a widened directory, they could read and write it.
- **Cause.** If the file had the group of the directory, `RestoreRules.ApplyTo` assumed that its owner is a member.
- **Fix.** Such a top-level object goes to root unless its owner also owned the directory, as one with another group already did. It keeps its group and the permissions of that.
- **Cost.** An owner who is a member has only the permissions of the group until a `chown`.
- **Why no restore is exact for both.** The store has no group memberships, so a member and a non-member give it identical input. The source admits the first and denies the second, and the owner bits of a mode apply to either. One of the two must be wrong, and a `chown` undoes a denial but no disclosure.
- **Test.** `TestRestoreDoesNotAdmitOwnerOutsideTheGroup`. `TestRestoreKeepsOwnerInsideTheGroup` shows the cost, and is expected to fail.
