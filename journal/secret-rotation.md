# Rotating the nodes' secret

A stolen node's secret stayed valid for the life of the cluster. A search for its uses found one: the HMAC of block capabilities. Certificates, S3 keys and stored data do not depend on it.
Accepting two secrets is easy. The difficulty is that capabilities never expire, and a reader of a replaced version cannot ask for new ones, because that version leaves the history after seconds.

| Option for the capabilities that clients hold | Result |
| --- | --- |
| Accept the old secret for ever, or for a day | The stolen secret keeps working, and a mapping can outlast any period |
| Refuse them as `ErrExpired`, on which a reader fetches its layout again | Needs no new message, and works for e1d72aa's clients. It fails for a replaced version, so it is only the fallback |
| Put the secret's ID into the capability | Changes the handover format and every reply, to save one HMAC for five minutes |
| **Sign them again in the retention call, which every open reader makes each 10 s** | Chosen |
| Distribute the secret through the log | No files to copy, but a stolen node that has not yet been removed gets the new one |

What the first design of the renewal missed:

- The retention call names one capability for each block. While a node has two secrets, its reply makes the client present all of them. Outside a rotation the call costs what it did.
- One refused capability failed the whole batch, and with it the retention of other readers' blocks. The reply now lists it, and that reader fetches its layout again.
- Replacing the reader's layout is not enough. A mount opens further readers on the same `Object`, and hands that over to its next process. The signature is therefore replaced inside the shared capability.
- A commit is encoded twice, once for its checksum, so a signature that changed in between would look like damaged memory. Readers of uncommitted content are not renewed. `retire` waits for the upload lifetime instead.
- `install` does not replace a file atomically. With a secret on each line, a node could read half of the file and drop a secret for 2 s. Both are in one PEM block with a checksum.

Until `retire`, a holder of the old secret can have forged capabilities renewed. That gives no more than reading those blocks then, since they never change and later blocks have random IDs.

## The procedure under load

The loop of `docs/secret-rotation.md` was extracted from that page and run on nine node processes of a deployment from `init`, each with its own loopback address and copy of its files.
`ssh` was a shell function that ran the `install` locally, one second after the previous host, as root. The rotation took 329 s, of which 300 s were the wait.

| Load, from before `add` until after `retire` | Result |
| --- | --- |
| `bench`, 150 operations/s, 40% of them reads of objects of 0.3 to 2 MiB | 57,000 of 57,000 succeeded, and the history had no violation |
| A stalled `get` and a slow S3 download of 96 MiB, both replaced before `add` | Complete and equal |
| A slow `put` and a slow write on the mount, 65 MiB each | Complete and equal |
| A mapping of a replaced file, and idle descriptors of an unchanged, a renamed, an unlinked and a replaced one | The right bytes after `retire` |
| A capability from before `add`, read once a second and never renewed | Accepted until its node had the file of `retire`, then `ErrPermission` |

An earlier run shared its few CPUs with the simulator's tests. There 188 of 57,000 operations and the write on the mount failed, all with timeouts or overload and none with an invalid capability.
