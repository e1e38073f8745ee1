# CSI: who owns the mount processes

**Problem.** A mount must survive a restart of the driver, come back after its own crash, and expose one prefix only.
These options were reasoned; only the last was built.

| Option | Objection |
| --- | --- |
| FUSE inside the driver | every driver upgrade disconnects every container |
| One mount per host, with subdirectories bound into pods | `.txn` exists only at a mount's root, so pods lose transactions |
| One mount per volume, bound into each pod | binds of one mount are propagation peers, so covering a dead read-write target would also cover a read-only one with a writable mount |
| One mount per publication | two processes per pod and volume; chosen |

A new session lets the mount outlive the driver process, and that passes a test on a bare host. It is not enough in
Kubernetes, where the runtime kills the container's whole control group. So `tierstore csi mounter` starts the mounts
from a separate DaemonSet. The tests run both ways.

A crashed worker is restarted by the mount's own supervisor. If both die, the connection is gone for good. Detaching the
dead target and mounting again would not reach a running container, whose bind mount belongs to the old peer group. The
driver therefore mounts in its state directory and binds that **on top of** the dead target, which propagates to
containers with `HostToContainer`. The test does this twice in a row, for a writer and a read-only reader.

Kubernetes can call `NodePublishVolume` periodically (`requiresRepublish`), which would replace the driver's one-second
probe. It was not tried: there is no kubelet with a container runtime here, and it ties recovery to one orchestrator.

**Cost.** gRPC and the CSI types add about 8 MB to the binary and 0.5 MB of anonymous memory to every process.

## Running the image

No Docker engine or registry is reachable here, but Debian has Buildah and runc. The Dockerfile built unchanged on a
base image assembled from the local toolchain. OCI configurations then reproduced the three pods of the
manifests, and a BusyBox container appended to one file by path and to another through a held descriptor, every 0.3 s.

| After | Lines by path | Lines by descriptor |
| --- | --- | --- |
| start | 7 | 7 |
| SIGKILL and restart of the node container | 17 | 17 |
| SIGKILL of the mount's worker | 25 | 25 |
| SIGKILL and restart of the mounter container | 33, with 3 failed opens | 25: `ENOTCONN` from then on |

csi-sanity gives the same 28 passes on nine real processes as on the in-memory metadata service.
