# A transfer ended before the size that fstat had shown

- **Found by** a model acting as tester. `fstat` gave 1,105 bytes, and `sendfile` at offset 1,000 then returned 0, while another process on the mount was appending.
- **Cause.** The kernel does not cache the size of a reply that a write has overlapped, and only a node with pages got a notification instead.
- **Fix.** A stat that shows a growth raises the cached size by a notification if the node has both a writer and a reader.
- **Cost.** Two notifications for such a stat.
- **Test.** `TestTransferReachesSizeOfFstatBesideLocalAppend`.
