# Backup and restore

**Problem.** A `DELETE` without `WHERE` reaches all six copies in seconds. A model-run trial as a new user gave that as the first reason
not to adopt Hexad. The goals were a latest restorable point under 5 s old, no work for the writer, and never a wrong database.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the archiver runs | In the controllers: one in each site, with a directory and etcd. Their certificate has its own kind, so a cluster without a backup grants nothing new | A sixth kind of process needs tables in every cluster file. A server has no disk for a spool, and other engines would need libcurl |
| Who may write | Whoever creates the next numbered object. Standbys poll for it, and take over if it does not appear | A lease in etcd still needs the create-only writes for safety, and stops the backup when etcd is down |
| Failover of the archiver | All three follow the log and spool it | One follower: at 47 MB/s a server's 64 MiB backlog lasts 1.4 s, less than any takeover, so each would leave a gap |
| The catalog | Every change is in a log object, with checkpoints | One manifest for each snapshot needs a listing of thousands to find a point, and has no order against retention |
| A commit's time | The writer's seal time, in the stream to replicas | Its arrival at the archiver is after the acknowledgement, so a restore would lack acknowledged commits. One time for each frame errs by up to 2 ms. Samples polled from the writer are lost with it |
| An idle volume's time | An empty commit each second, on request | The archiver's clock cannot tell an idle writer from a deposed one |
| A snapshot's pages | Built at an LSN that a server names, as a read is. No read point is held, so stored pages may be newer | Stored images alone: their base can be hours old, so a gap would not heal. Exact versions: a 10 GiB upload would hold the read point for a minute |
| Format | One sorted run for log and pages | Chunks in log order: a replay would need the segment's whole log, up to 10 GiB, in memory |
| Restore | Before the volume exists, one copy from the store and five from peers | Six readers: six times the store's traffic. Filling voters of a live volume: every quorum rule would need a case for them |
| Record counts | The restored cut counts each segment as format version 1 does, by the target's LSN | True counts would have to be archived for every point |
| `hexad dsn` on a restore | The first user's verifier gets a second key pair for the same salt | Replacing it loses the old password. Archiving the plaintext would let a staging copy log in to its source |

The first plan was one merge every ten minutes. That leaves up to 600 objects, each read by 4,000 segments. Two merges of 32 leave at most 62.
Snapshots at a quarter of a segment's size would then upload up to 7 times the log. At the whole size it is 4 times: the log, two merges and a snapshot.

## What failed

- **A resumed archiver kept writing.** Retention had deleted its next log objects, so creating them again succeeded, each just behind the
  collector. The first guard read the store again after a long delay, but a suspended machine's clock shows none. The refresh is now periodic, and the
  collector deletes nothing unless its checkpoint is the newest. `ArchiverThatResumesAfterALongPauseForksAndDeletesNothing` found it.

## Filling a gap

A power loss leaves the last second of the log unarchived, and a gap made every changed segment upload a snapshot before any later point was restorable.
The archiver now reads that redo from the nodes, with the requests that gossip uses. It does so only where it would otherwise write a gap: a standby's
redo is better, since nodes have no seal times. Giving the filled commits the time of their predecessor was rejected, because a restore would then have
commits that began after its target. So the filled span stays unrestorable, and only the snapshots are saved.

## What a snapshot reads and uploads

An incremental snapshot read every page of a changed segment. A node keeps the highest LSN of each 16 pages, but scattered changes reach every such group.
An LSN for each page would add 390 MB to a node's memory. Each page file now has its highest LSN too, since materialization
writes only changed pages. A page is read if both bounds are above the last snapshot, or if it has a newer record in memory. Incremental transfers use the same test.

A growing ledger is the worst case for full snapshots, since each is twice the previous one. With two segments, 9.7 million row changes and 718 MB of log, the store received
2.10 GB, or 2.9 times the log: 0.9 for the log objects, and 2.0 for the first merge and the snapshots. The run of 200 s had no second merge, which adds at most 0.9.

The bound of five fails for updates of cold data: a snapshot uploads a page for each record of 65 bytes. Retention needs those snapshots only to drop the log, so they now wait while
that log is smaller than they are, for up to four retentions. With `scripts/bench cold-backup --scale 0.3`, one run each:

| Uploads for each byte of log | At half of the retention | Postponed |
|---|---|---|
| 12,000 updates/s of 20,000 pages | 102 | 19 |
| 39 updates/s | 171 | 154 |

By calculation, 40 TB under 47 MB/s of log and the default retention fall from 5.6 to 3.8. The cost is up to five retentions of log in the store, but no more than about the data's size. Sparse updates gain nothing, since each still
changes a page of its own. Waiting without a limit would meet the bound, but each log run costs every segment's restore a request, and 84 are added each day. A layer of redo in place
of pages would avoid both. It needs a new archive format, since an older reader would skip the layer and restore a wrong database, and it was not built.

## Restore speed

On one disk, a restore fills six copies at 168 MB/s each, or 52% of that disk's rate for writes alone. The same disk also serves the store and the reads of five transfers, and does a TLS copy at only 0.67 GB/s.
So one disk cannot show the target of 70%. A later run gave 128 MB/s.

A profile of 0.6 GB on tmpfs and four busy cores shows where the time goes. Reading, decrypting and decoding the store takes 0.9 CPU s, within the first second. The five transfers and the six copies' writes take about 10 CPU s
in the next three, mostly in the kernel and in TLS, and no function has over 7%. So a restore costs what five repairs cost ([Repair in seconds](fast_repair.md)), and the store's reader is under a tenth of it. Six readers would
halve the CPU time and remove the disks' reads, for six times the store's traffic; that was not built. `scripts/bench restore` now also compares with six file copies, which is the limit of one disk.

**At 600 nodes,** 10.9 GiB in 4,000 segments took 310 s from one MinIO host, whose link allows 40 s. The cluster's start took 50 s of that, and a machine with ten nodes failed meanwhile. The controllers logged 3,330 timeouts of jobs, each of which discards
the job's work. By the code, each of the three coordinators opened 3,600 jobs at once, and repeated those that another had begun every second, with a TLS handshake each. A coordinator now runs at most 256, and waits for a segment that another is filling.
That cause is inferred: twelve nodes on one machine show no timeout, so the gain is unmeasured. What remains for segments this small is that each opens every log run, with two requests.
