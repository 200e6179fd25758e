# The manual contradicted itself

**Found by.** A model-run comparison of the brief's and the manual's statements with each other. No test shows a wording.

Where the product cannot keep the stronger statement, the README's known issues list the miss.

| Stronger statement | Contradicted by | Outcome |
|---|---|---|
| Repair takes seconds for each segment, and commits resume within 30 s of losing a site and a node | 10 GiB took 43.8 s | Missed. The transfer used 86% of the link |
| In a site outage, commits do not wait for a stalled node | Blocked for 23 s of the first minute | Missed until the log-only voters have joined, which a stalled copy itself delays |
| Reads need three copies | Recovery needs five after reboots, and seven of eight in an outage | Missed. Three unverified copies may all lack a commit, and log-only voters enlarge the set that a read quorum must meet |
| Normal reads need no quorum round | The writer confirms its leadership before it answers | Kept for pages, which come from one copy. Missed for queries on the writer: without the round a deposed writer returns stale rows |
| Only log records cross the network, or pages only for misses and repair | Read-ahead, warming and `verify` read pages too | Kept on the write path. The other reads are now listed |
| Writes are refused after 1.5 s without four full copies | 30 s while a log-only voter answers | Missed, as the shorter time would refuse writes for each stall in an outage. Every commit is still on four copies |
| A site outage needs no command | After reboots it needs `declare-lost` | Missed. Nothing tells a rebooted disk from a restored one |
| Writes resume by themselves if a survivor of a site and a node reboots | etcd then stays down | Missed if one of etcd's last five members reboots, for the same reason |
| Every wait names the command that ends it | "No command ends that wait" | Kept. Status names the disks to put back and the start command, and the protocol page now says so |
| TLS is required | `require_tls` may be false | Kept by default. Removing the key would break cluster files that follow the manual |
| `declare-lost` loses data only after a restore from a snapshot | Also after an ignored fsync, or with a damaged last WAL group | Missed. Every warning now names the wider risk |
| An upgrade restarts one process at a time | From 0.1.0 everything stops | Kept within a format version, and missed across one |
| `hexad init cluster.toml` | `hexad init` with `HEXAD_DIR` | Both work. The example file now uses the manual's form |

**Cost.** None in the product.
