# stat showed an outdated size beside a local truncate

- **Found by** a model acting as tester. With two sites resizing one file, about one `stat` in ten on a resizing mount gave an old size, often with the new mtime.
- **Cause.** By experiment on Linux 7.3: while a `truncate` or `fallocate` extends the file, a stat gets at most the kernel's cached size, whatever the reply says. The first guess was that any resize hides any size, and a test with a shrinking truncation passed without a fix.
- **Fix.** A stat waits for the node's resize, reads the record, and raises the cached size by a notification before it replies. Waiting alone left 10 mixed results of 934, because a queued truncation begins just as the reply is sent.
- **Cost.** A stat waits for up to one commit while a process on its mount resizes the file to more than zero bytes.
- **Test.** `TestStatBesideLocalExtensionShowsNoOutdatedSize`.
- **Second fix.** One run still had 1 mixed result of 3,777, where it had been 2,487 stale and 3,438 mixed ones in 40 s. One resize had ended during the stat's read, and the next had begun, so the stat raised nothing.
  It now reads again, up to 8 times (`TestStatAcrossTwoResizesShowsNoMixedState`). On a node that has ever been resized, each growth that a stat finds is also sent as a notification. One run then had none in 3,638.
- **Remains, by reasoning.** The kernel starts an extension before the mount receives it. A reply in that interval can lose a growth at a node's first resize, or if another resize has ended since the notification. No test can hold the kernel there.
