# Reads in a cluster with slow copies

## Problem

With 600 nodes on overcommitted hosts, the large ledger collapsed to 12,800 row changes/s, with a p99 of 23 s and 2.1 reads for each row change. The floor did 38,000.
A tenth of the storage machines lost over 40% of their time to their host, and most others under 10%. A transaction waits for the slowest of 16 reads, each of which
passes a relay and a node, so nearly every one met a slow machine. Earlier, on quieter hosts, it [ran at 117,000](log_segment_on_separate_machines.md) with the writer half idle.

The writer's metrics of that run were lost. These causes come from the code, and the simulator reproduces the first four.

| Cause | Change |
|---|---|
| A slow node was one that took twice the *mean*, which the slow nodes raised. One that is often paused gets few requests meanwhile, so its average stayed low | Each node's delay is averaged over time, and compared with the median node's |
| A slow node still got one real request at a time, to measure it, and each delayed ten transactions | It gets a duplicate of one read instead. So do idle nodes, which shows when another site is quicker |
| A hedge waited for the 98th percentile, which the slow nodes had set | Through a relay the 90th, and at least twice the median, over the last 1,024 requests |
| Beyond the budget, a request was given 16 times as long when it was sent | It becomes overdue as usual, so its node is avoided, and the oldest gets the next budget. Up to 4,096 reads of budget can be saved |
| After 0.5 s without an admission, `LoadThrottle` admitted every waiter. They kept it over its limit, so the timeout stayed expired, and the cache thrashed for as long as the load lasted | The stalled reservations stop counting, and the queue moves on in order |

## Measurements

`SlowNodesTest`, in simulated time: 150 nodes on 30 hosts, a round trip of 2 to 3 ms, and 100 sessions with 16 reads in each transaction. An overcommitted host is paused half of the time,
for up to 100 ms. Each cell has the transactions in 1.5 s, and the p99 of their reads in ms. The second row is the range of two seeds, the first of three, and the others have one.

| Policy | Quiet | 30% of the hosts overcommitted | The own site overcommitted | Every host paused 9% of the time | Every host overcommitted; requests for each read |
|---|---|---|---|---|---|
| Before | 9,200; 8.4 | 3,600 to 4,900; 80 to 121 | 1,400 to 1,600; 173 to 203 | 7,600 to 8,300; 49 to 103 | 1,000 to 1,200; 1.05 |
| With hedges beyond the budget (see below) | 9,200; 8.5 | 8,100 to 8,300; 24 to 25 | 8,300; 21 | 8,200 to 8,500; 21 to 24 | 1,300 to 1,400; 1.14 |
| That, without avoiding slow nodes | 9,200; 8.5 | 6,200; 63 | 1,300; 203 | 8,500; 20 | 1,400; 1.15 |
| That, with hedges at the 98th percentile | 9,200; 8.5 | 6,300; 82 | 8,200; 21 | 5,700; 136 | 1,400; 1.08 |
| That, with hedges at twice the median | 9,200; 8.5 | 8,300; 27 | 8,400; 21 | 8,600; 20 | 1,900; 1.44 |

With the budget of 3% as it is now, one seed gave 9,000; 8.5, and 8,300; 20, and 7,700; 22, and 8,000; 27, and 1,200; 1.03.
The last row is quicker only because the simulated nodes have no limit on their CPU. A budget of 3% or 10%, and a factor of 1.5 for either threshold, changed little.

## What failed

**Hedging beyond the budget once a later request had been answered in time,** as TCP's RACK detects losses. It tells a stalled relay from a general slowdown, and passed the 200 ms of `KnownIssue.StalledRelayDelaysReads`.
But an overloaded machine still answers some requests in time, and sent each read 1.6 times. A limited debt left 1.1 to 1.55, which breaks P6, and seven integration tests failed. Allowing it only after 0.1 s
did not pass the 200 ms. Hedges and probes now share one budget, and clusters without relays keep the 98th percentile.

## Keys in flight that share a leaf

At 250,000 row changes/s about 23,000 keys are in flight. In a ledger of 780,000 leaves, 5% of them then meet another key's leaf, which is over half of the transactions (calculated).

- The leaf's upgrade started after the transaction's whole round of reads, and the transaction of the first key waited for it too. It now starts when the first key's cell arrives, and only later keys wait.
- The throttle counted a cell as a whole frame once 12% of the reads took whole pages, although splits and admissions to the cache do not grow with the keys in flight. That rule now applies to upgrades only.
- Results reach a session's loop once for each turn of a read loop, and not once for each node's reply.

A partial frame for two keys [came later](cold_row_cost.md#two-keys-in-a-partial-frame).
