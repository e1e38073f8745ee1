# Operating a cluster from the docs

## Problem

The commands for access, monitoring and replacement had unit tests, but nobody had followed the manual on separate hosts.
We did so on nine 1-vCPU VMs with three spares: install, load, replace a live site, lose a site, rebuild it, back up, restore.

## What failed

| Symptom | Cause | Change |
| --- | --- | --- |
| 2 of 4 restores of a 2 GiB object failed | See below | See below |
| `cluster remove` refused a node that `drain` had just reported as drained | The check ignored the parts of a split, and the roster | It covers both |
| `cp -r` showed 99% from its first second | The total grew with the walk | A first pass measures the source |
| `TierstoreCommitsSlow` fires on a healthy cluster (in a promtool test) | With over 21% of commits in the bucket from 51 to 102 ms, the interpolated p99 exceeds 100 ms | The threshold is the bucket's bound |
| A revoked mount returned `EHOSTUNREACH` | A refused handshake matches two sentinels | `EACCES` comes first |
| The runbook's successors of a lost site could not vote | It omitted `metadata: true` | Documented |

## Uploads on a saturated link

The first guess was a disturbance of the VMs' network, because machines were being added at the time. The second failure
named a node of another site, which pointed to the client: 64 MiB in flight delay its probes beyond 150 ms, every node
looks silent, and each block is sent to up to eight nodes. `put` of 200 MiB through a link of 200 Mbit/s, which needs
8.4 s, three runs each:

| Client | Result | Sent, with retransmissions |
| --- | --- | --- |
| Before | Fails after 12 to 13 s, three of three | 474 to 522 MiB |
| A block that times out while others are stored starts again | 29, 34, 33 s | 1,095 to 1,319 MiB |
| **The same, and a full block moves on only after 2 s of silence** | 9.5, 9.6, 8.7 s | 245 to 285 MiB |

The restore without a cap then passed three of three, in 63 to 68 s; the two earlier passes took 85 and 90 s.
The cost is that an upload of 4 MiB or more waits 2 s, not 150 ms, for a node that stops without closing its connections.

## Revoked node certificates

Clients did not check them. The options were not measured:

- Ask the cluster. The node that answers may be the revoked one, so it proves nothing.
- Match the certificate's name with the client's list. That misses a superseded certificate, and names were free labels.
- A standard CRL. Existing authorities lack the key usage to sign one.
- **List the serials in the client's credential file**, which already holds the trust anchors and is read on each
  connection. It needs the file to be distributed, as a removal does anyway.

## A second pass, under systemd

The manual was followed again from a release archive, on loopback addresses: access, rotation of certificates and of the
authority, a rolling restart and a backup under 500 operations/s (37,500 offered, none failed), replacing a node, a live
site and a lost site. The unit ran in a Debian 12 container under `systemd-nspawn`. QEMU was tried first: with KVM the
guest hung, and under emulation nine nodes were too slow on a loaded host.

| Symptom | Cause | Change |
| --- | --- | --- |
| `systemctl restart` succeeded with a bad configuration or a read-only data directory | `Type=simple` | `Type=notify`. The node notifies before it serves, or the first founding voter could never start |
| `restore --overwrite` of a truncated file replaced some objects and then failed | Checksums are per object | A regular file is verified first |
| With eight of nine founders up, `status` named only the quorum | No case for a missing map | A first `risk:` line |
| Prometheus kept scraping removed nodes and missed their successors | A list written by hand | `init` writes a file for `file_sd_configs` |
| A lost site had no series in "Serving nodes" | Its nodes are not scraped | Recording rules that yield 0, and instant queries |
| A rotated certificate copied by root was not loaded | The owner changed | The manual gives the command |

Grafana itself was not available from Debian or conda-forge, so the dashboard has never been rendered. Its queries run in a
real Prometheus, and Grafana's Foundation SDK v0.0.22 decoded the file strictly. That a stat panel on a range query keeps
showing the last sample of an ended series is reasoning from its default reducer, not an observation.

`bench` did not finish its audit when every node of one site had been replaced during the run. A client reads its list of
nodes only at its start, and the audit reads from each site. That is the documented limit, and is unchanged.

## Rolling restart, measured again

`workloads/rolling-restart.yaml` on 32 vCPUs with a load average of 40 to 100 from other work. No request failed.

| Commit | Longest write stall of each run, ms |
| --- | --- |
| `8f28fd9` | 114, 114, 102 |
| `3d004a1`, alternating with those | 121, 119, 124 |
| `3d004a1`, just before | 122, 209 |

The 209 ms is one of 45 stops and exceeds the 200 ms target. That node's stop took 57 to 78 ms in the other runs. The host's
load is the likely cause, but the run's logs were not kept. An 8-vCPU machine had earlier given 120, 126 and 127 ms.
