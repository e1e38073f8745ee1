# A mount that could not inspect its callers only logged a warning

Found by reading the documented limits. Without `CAP_SYS_PTRACE` the mount went on with weaker guarantees. `callers.CheckPermission` now refuses the start and names what is missing, and a request whose answer depends on an unreadable caller fails with `EPERM`. The cost is that an ordinary user's mount needs `kernel.yama.ptrace_scope=0`.

The tests are `TestMountThatCannotInspectCallersDoesNotStart`, `TestSettingsThatPreventInspectionAreRefused`, `TestCallerOutsidePIDNamespaceIsRefused` and `TestHiddenCallerGetsErrorsInsteadOfWrongResults`. `TestManifestsLetMountsInspectCallers` checks the CSI manifests; the systemd unit runs a node, which inspects nobody. An exited caller takes the code path of a hidden one, and has no test of its own.
