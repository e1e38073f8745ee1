# fstat and futimens acted on another descriptor

- **Found by** the mount tester (a model): `fstat_in_other_thread_uses_foreign_descriptor`.
- **Cause.** These requests name no handle. The mount took the one that the thread had opened, or else the last.
- **Fix.** Where the descriptors differ, the mount reads the descriptor's number from the caller's system call, copies it with `pidfd_getfd`, and sends itself an ioctl on the copy. That request names the handle (`descriptor_identity.go`). Matching the process instead of the thread would still confuse two descriptors of one process. Calls by path, and through `O_PATH` or a stacked file system, keep the former rules.
- **Test.** `TestAttributeCallsOnOtherThreadUseTheirDescriptor`.
- **Cost.** One more request for such a call if the file is open several times and the descriptors have seen different states. Not measured.
