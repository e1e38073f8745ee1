# After two rotations a descriptor read another file

The mount and histories testers (models) found it: `second_rename_of_name_loses_descriptor`. Move records were indexed by the source name, so the second rename overwrote the first. They are now stored under the FileID, and `resolve` never returns another file; see [mount-identity.md](mount-identity.md) for the options and costs. `TestDescriptorsFollowManyRenames` and `TestRotationOfBusyLogLosesNoRecord` test it.
