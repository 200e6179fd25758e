# Replicas that prefetch the log

**Choice:** at high rates, the replica that the writer feeds gets the log batches from a log node, reports them, and gets only references from the writer.

## Problem

On separate machines at 835,000 row changes/s, every connection from the writer had a round trip of 16 to 23 ms, against a minimum of 1.2. Its outbound link, about 290 MB/s, was one full queue, which a
transaction passes twice. For each row change it sent 225 bytes to log nodes, 66 to the first replica, and 30 to clients. When its host withheld cores, all added latency was between the seal and the first acknowledgement.

Two guesses came first. Both were toggled on the running writer, in one closed loop each, with six periods of 1.2 s for each scheduling mode:

| Guess | Thousands of row changes/s |
|---|---|
| BBR's window, which follows the minimum round trip, limits each stream | BBR 815, CUBIC 840, Reno 840 |
| Threads wait in run queues while cores idle | Default 663; session threads pinned 676; and the others kept off their cores 586; `SCHED_IDLE` 537; pinned with it 648; on five cores 617; `SCHED_BATCH` 629. The host withheld 1.1 to 1.7 cores |

## Options

| Option | Verdict |
|---|---|
| The replica follows a log node, and gets only the commit LSN from the writer | A stalled log node would stop all replicas until a timeout, and the replica would need rules for holes, cuts and uncommitted batches |
| The writer sends references at once, and the replica asks for what it lacks | No further reports, but a round trip and a resend path after each fault |
| **The writer refers only to batches that the replica has reported** | Chosen. It is a cache: the stream's order, positions and cuts are unchanged, and a miss is today's frame. It costs one small report for each batch, and a wait for it |
| One site's source is fed by another site | Not built. It saves another copy, but two sites would depend on one node, which would send three copies |
| An entropy coder after LZ4 | Not built. By count half of a ledger's redo is random, and it is a new stored format |

- The source of a site already sends two copies, so the replica subscribes to one of the other two nodes. These pass forwarded batches on only to replicas, so no cycle can form.
- A subscription that is late doubles what the replica receives. So it is dropped after a second in which three quarters of the bytes were sent whole, and the pause before the next doubles up to 16 s.
- After a missed report the writer does not wait again until the reports have caught up, so a stalled node delays one frame.
- It starts at 32 MiB/s, about 500,000 row changes/s. Below that the link has room, and the replicas' lag has a target. That was later lowered to 12 MiB/s:
  at 202,000 row changes/s the large ledger stayed below it, and its replica took 88 of the 450 bytes that the writer sent for each, on a machine whose cores limit the rate and pay for each byte.

## Results

In the simulator, with commits of 4,000 bytes, the writer sends the replica 0.02 of the log instead of 1.0. With the log node paused, or unreachable, no commit takes 15 ms to reach the replica (`ReplicaPrefetchTest`).

On separate machines at 600 nodes (371cd54a, one run of each kind, sampled each second):

| | Bytes to the replica for each row change | The writer's link | The replicas' lag, p99 |
|---|---|---|---|
| Before, at capacity (835,000/s) | 66 | About 290 MB/s, full | Not recorded |
| At capacity (1,250,000/s), with the proxies' short replies too | 2 to 29 | 255 to 350 MB/s | 16 to 57 ms |
| At 750,000/s, with under one core withheld | Mostly 0 to 20 | 150 to 190 MB/s | Mostly 10 to 30 ms |
| Its worst seconds, with 1.5 to 3.3 cores withheld | 32 to 65 | 175 to 270 MB/s | 24 to 143 ms |

So the first version failed just when the link was slowest: it waited a fixed 5 ms while commits took 15 to 36, and dropped its source below half. The wait now follows the commit's latency, up to 25 ms, and the
limit is a quarter. That change has only a test in virtual time (`PrefetchTrackerTest`). The own gain of prefetching in capacity was not isolated; by bytes it is 26%, while the link is the limit.

**What remains.** Three log copies, 190 to 200 bytes for each row change. In single seconds the writer sent 300 to 430, when it took over from lagging forwarders or distributors.
