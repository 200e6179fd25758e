# Repair at a real size

## Question

With a site down, a second failure stops all writes until every copy of the failed node has been rebuilt. That had been timed with copies of up to 22 MB.
How long does it take when the copies fill the disks, beside what the links allow, and what makes the last ones last? One machine cannot tell:
its links and cores are equal and shared, and its memory holds copies of 30 MB. The smallest cluster that gives a node 40 copies and a choice of targets has six storage machines in each of two sites.

## Method

[docs/scale.md](../../docs/scale.md#repair-at-a-real-size) has the machines and the commands. Copies had 315 MB, which is 12.6 GB of each node's 24 GiB; the survivors need 15 GB and their reserve.
After each run the node started on an empty disk, and `hexad copy replace` gave it 39 or 40 copies again. The *limit* is the lost bytes over the sum of the five receivers' rates in
`run links`, measured for 3 s just before the run (for the first two, for 5 s and up to two minutes before). It assumes no detection time, no TLS, no disk and a perfect division. With direct reads and writes, the sums were 87% and 100% of it.

The old code is that of 83463237, which places and transfers as c19c3e76 does; that release cannot open this data. No build was profile-guided. The changes had temporary switches, so all rows use the same machines and data.

## Results

Seconds from the kill until the replacement votes. Rows are in the order of the runs, and each has one run in each site.

| Code | Site b: half; 90%; all | Limit | Ratio | Site a: half; 90%; all | Limit | Ratio |
|---|---|---|---|---|---|---|
| Old | All 12.4, from the controller's log | 4.9 | 2.5 | 7.2; 13.5; 16.0 | 5.7 | 2.8 |
| 1, 2 and 3 | 7.7; 11.5; 13.4 | Not measured | | 7.9; 12.4; 13.6 | Not measured | |
| 1 | 7.9; 11.0; 12.2 | One receiver's copy failed | | 9.2; 12.9; 13.3 | 5.6 | 2.4 |
| 1, 3, and no request to a filling node | 7.9; 13.5; 14.8 | 4.6 | 3.2 | 7.6; 11.5; 12.1 | 6.1 | 2.0 |
| **1 to 4** | 7.0; 9.8; 11.3 | 5.1 | 2.2 | 7.3; 9.9; 10.4 | 5.5 | 1.9 |
| Old | 7.7; 12.2; 13.0 | 4.8 | 2.7 | 8.3; 14.0; 15.6 | 5.7 | 2.7 |
| **1 to 4**, with 50,000 row changes/s offered | 7.9; 10.8; 11.6 | 5.7 | 2.0 | 7.6; 11.0; 12.2 | 6.9 | 1.8 |

So the aim of twice the limit is met in two runs of four, and missed by up to 12%. The machines' speeds varied by more than a single change gains, so only the sum is established. The ledger was verified; `hexad verify` cannot run with a site down.
Its load lengthens the limit, because the links were measured beside it, and stops with the kill.

## Where the time goes

| Phase | Old | New |
|---|---|---|
| Detection and placement: one polling period, to tell a node from a site | 0.8 to 1.3 s | The same |
| A receiver's rate, of those that were sampled; the plain copy has 410 to 660 MB/s there | 196 to 310 MB/s | 228 to 335 MB/s |
| From 90% to the last | 0.8 to 2.5 s | 0.5 to 1.6 s |
| From a copy's last page to its vote | About 0.2 s | The same |

The receivers are short of cores, and the sources in the other site are half idle. Of a receiver's two cores, the tunnel takes 0.85, the transfer loop 0.35, the host withholds 0.25, an etcd member 0.15 (on three of five), and the main loop 0.07; 0.3 are idle.
The disk is busy for a quarter of the time. The storage processes take 3.4 CPU s for a GB, and 3.0 now, for both sides together. The last ones were on the slowest machines: in one old run, receivers ended between 8.3 and 16.0 s.

## Changes

| | Change | Its own gain |
|---|---|---|
| 1 | A learner that has under a quarter of its pages moves to a node with 1.5 copies less to fetch (`MoveQueuedLearner`) | On a shared machine, with shaped links of 24 MB/s and one receiver at 10, copies of 25 MB, one run each and only waiting learners moved: 2.4 times the limit before, 1.6 after. With equal links, 9, 9, 8, 7 and 7 copies became 8 each. Above: 2.7 to 2.4 in site a |
| 2 | A source whose node is filling copies itself gets one request at a time | Receivers send 10 to 30 MB/s, not 20 to 100. No shorter time was shown by itself |
| 3 | A large transfer on one loop preallocates its files, and writes 1 MiB at a time while the volume does not commit | The kernel's I/O workers, 0.08 cores, are gone. No shorter time was shown by itself |
| 4 | Such a transfer has 12 requests outstanding on each of three connections, not 4 | The step from 13.5 s to 10.9 s, in the means of two runs. Connections had run out of data, and BBR reported them as limited by the application |

After these runs, 2 to 4 were restricted to transfers of at least 64 MiB, and 4 to those that start while the volume does not commit. The tests for slow sources were scaled by the number of requests,
since a longer queue would otherwise look like a slow peer. That final form ran only on one machine and in the simulator.

Change 1 only drops a learner and adds another, as the progress deadline does, and learners never vote. It converges because each move brings two queues closer.

## What failed

- **No requests at all to a filling node.** The receivers then had 0.7 idle cores and were no faster, which showed that the window was the limit. It would also forgo the site's own link where the one between sites is slow.
- **Moving to the shortest queue, whichever it is.** In the simulator, a slow node counted as silent, lost its learners, returned with an empty queue, and was given eight. A target must now have stayed up, and have fetched something.
- **Requiring a target with 5% of its disk available.** These disks report a capacity of 252 GB, so no node qualified. A target need only be in no worse a tier than the source.
- **Polling `hexad status` with a silent site.** Each call takes 2 s there. The measuring host was given routes that refuse the lost site's addresses.

## What stands in the way

- A second of detection is a fifth of this limit. With 10 GiB copies it would not count.
- TLS, checksums and about eight copies of each byte in memory share the receiver's two cores with the tunnel, for which the limit has them all. `memmove` is 15% of a local profile.
- Queues are compared in bytes, not in time, so a slow node can still start a last copy just before a fast one becomes idle.
- At 600 nodes each receiver gets one copy, so nothing can move, and the slowest of 40 machines decides. A second learner for a slow transfer would help. Neither that nor that size was tried.
