# An asynchronous `RWF_APPEND` beside a stat overwrote another site's appends

- **Found by** a model, by reading the fix of [bug-append-flag-overwrites.md](bug-append-flag-overwrites.md). With two threads that called `stat`, 28 of 469 acknowledged appends of another site were overwritten, without a fault.
- **Cause.** The mount took a write for a possible append only if its offset equalled the size that it had last told the kernel. The kernel had taken the offset before that reply, or had ignored the reply.
- **Fix.** A node keeps the sizes that it has had since the kernel's last certain one. A write at one that was replaced in the last 2 s may be an append. For an older one the mount reads the kernel's size.
  After a refusal it sets that size, so a repetition succeeds. The kernel's truncation after a failed write is recognized by the same list.
- **Cost.** An asynchronous positional write at exactly such a size gets `ESTALE` once. Each node has 24 more bytes, and up to 4 KiB while others resize an open file.
- **Tests.** `TestAsynchronousAppendFlagBesideStatOverwritesNothing`, `TestAsynchronousWriteAtFormerSizeSucceeds`.
- **Limit.** The request does not say when the kernel read its size. It is missed if the kernel replaces a size that has been outdated for 2 s, just after an append has taken it.
