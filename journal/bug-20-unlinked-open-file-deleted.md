# An unlinked open file was deleted under its holder

Found by the mount and connectors testers (models). [mount-identity.md](mount-identity.md) has the design and costs.

| Script | Cause | Fix |
| --- | --- | --- |
| `unlink_of_busy_file_breaks_remote_descriptor` | After four conflicts the unlink fell back to a delete | `removeFile` reserves the file; `TestRemovalKeepsFileThatClientsOverwrite` |
| `many_unlinked_open_files_are_deleted` | Holds were added one commit at a time | `holdRemovedFiles` adds 64 at a time; `TestEachOfManyUnlinkedOpenFilesGetsItsHold` |
| `unlinked_open_file_is_lost`, `csi_unpublish_deletes_file_of_other_volume` | A stopping mount deleted every removed file without a hold | `releaseAllHolds` deletes only its own, once others have had time to hold them; `TestStoppingMountKeepsUnlinkedFileThatIsOpenElsewhere` |

The rate of holds is still bounded, and only 1,000 files were tried.
