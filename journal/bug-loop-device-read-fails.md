# A read of a loop device got EIO

- **Found by** a model acting as tester. Large reads from an ext4 image on the mount failed while another file in the image was written.
- **Cause.** A kernel thread looks like a thread of io_uring. The mount cannot tell whether such a read continues the previous one of 1 MiB, so it refused it after a write in place.
- **Fix.** Each request of a kernel thread counts as a call of its own. A block device promises nothing across requests.
- **Cost.** One read of `/proc` for an asynchronous read that follows a full one.
- **Test.** `TestLoopDeviceReadsOnAfterWriteInPlace`. It replaces a unit test whose fake caller could not differ from io_uring.
