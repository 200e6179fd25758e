# Tracking durable points

## Problem

VDL must advance for 1,500,000 records a second, each acknowledged by six copies, at a cost that does not depend on the
number of segments. Recovery must find the same point from any read quorum.

## The unit is a batch, not a record

The starting design tracks every record. Here the sealer groups the log into batches, and only a batch's end can be an
SCL, a VDL or a cut. This was chosen on paper; per-record tracking was not built.

- A chunk (one batch's records for one segment) is encoded and compressed once, and the same bytes go to six nodes, to
  their WALs, to gossiping peers and to replicas. No cut ever splits one, so storage never re-encodes redo.
- The segment's chain costs one link per chunk instead of one per record.
- A batch counts its chunks that lack a quorum. An acknowledgement looks only at its own segment's oldest chunks.
- Recovery needs no set of LSNs: a batch is whole exactly if its chunks' record counts add up to its length.

The cost is that a transaction waits for the slowest segment of its whole batch. VCL is global, so it would wait for
all earlier records anyway. A transaction that does not fit starts a new batch, so small ones do not wait for it.

## Recovery copies its tail by gossip

The first plan had the new writer resend the tail on append streams. That needs streams in the fencing epoch and again
in the open one: two more TLS handshakes per node. The writer now only asks the copies to gossip, and polls them. If the
tail's only holder dies, the attempt times out and the next one may choose another cut, as nothing was published.

One trap: fence replies must not be reused after a membership change. A learner's reply from before it caught up would
count in a read quorum of the new set. Each attempt therefore fixes the memberships first, and then asks.

## Batch pacing

A batch is sealed at once if nothing is in flight. Otherwise it waits for a fraction of the commit latency.
`hexad bench --rate 750000 --connections 512 --live-entries 5000000`, with five replicas serving reads, for 8 s on a
quiet 32-core machine. The system was saturated, so the rates are capacities. Three runs each, alternating:

| Setting | Row changes/s, thousands | Disk write requests/s | Storage main loops, cores |
|---|---|---|---|
| 4 batches per round trip, at most 1 ms apart | 390, 670, 643 | 16,100 to 21,300 | 2.3 to 3.0 |
| **2 per round trip, at most 2 ms** | 540, 747, 644 | 12,500 to 14,600 | 1.9 to 2.4 |
| 1 per round trip, at most 2 ms | 582, 739, 655 | 13,300 to 14,700 | 2.0 to 2.1 |

The first run of each row had a busy host. The guess that smaller batches give lower latency was wrong on one shared
disk, where they only add syncs. Each of these was then changed alone, from the chosen row:

| Change | Row changes/s, thousands | Verdict |
|---|---|---|
| No spinning before a loop sleeps | 614, 751, 676 | Within the noise; spinning stays for one client's latency |
| 8 session threads and 2 network threads, from 12 and 4 | 663, 734, 669 | Up to a core less CPU; 2 network threads adopted |
| No prefetch of pipelined keys | 651, 725, 653 | Within the noise here |
| `-O3` with link-time optimization | 699, 703, 742 | About 4% less session CPU; not adopted, as every test would link slowly |
