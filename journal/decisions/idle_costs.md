# What a storage node does regardless of the load

## The problem

With a prototype of the log segment, 600 nodes on one machine used 20 cores at 100,000 row changes/s, nearly as many as at 250,000.

The figures below are from 60 nodes with 40 copies each, as at full size, on tmpfs and on a busy machine. Counts carry over; times do
not. The scheduler's statistics gave each thread's wake-ups, and `perf` the shares.

## Where it goes

A wake-up costs 50 to 75 µs on this virtual machine, mostly in cache misses, so wake-ups and handshakes are what counts. An idle node woke
75 to 90 times a second. A frame of the writer adds about four wake-ups, and there are 20 frames a second at any rate.

| Cause, for each node | Before | After |
|---|---|---|
| Gossip: a comparison with one peer, nearly always on a new TLS connection of 3.4 ms for both ends | 0.71 connections/s in the simulator. 42% of the node's CPU in its first 40 s, and after each round | 0.095 connections/s |
| The scrubber's pass over the files | 108 wake-ups/s and 5.8 ms/s in all, on 12 idle nodes with 40 copies each | 51 and 3.7 ms/s, in one run each |
| Polls by three controllers | 6/s | Unchanged |
| Measuring the backlog | 10/s while redo arrives, 4% of the CPU | Unchanged |
| Reads of etcd | 0.55/s | Unchanged |

## The changes

1. **The controller tells each node which of its copies lag.** It has every SCL twice a second anyway. A node that is told so compares
   with a peer only every 10 s, and otherwise as before. A node that had missed the tail of all 40 segments is now complete within 3 s of
   being seen to lag; the comparisons needed up to a second for each copy.
2. **The scrubber pauses for eight times as long as its last pass over the files took,** from 5 to 60 s. A full node's pass takes
   minutes, so it hardly changes there.
3. **A controller keeps its connections to etcd's members** for its health probes. Its handshakes fell from 24 to 9 ms of CPU a second.

## etcd

Each linearizable read costs a round of messages among the nine members, or about 5 ms of CPU in all. With 600 nodes there were 430 a second (calculated), and the members took 2.1 cores.

| Reads a second | Before | After | Change |
|---|---|---|---|
| The nodes' polls of the revocations and of the members' records | 270 | At most 36 | `SharedReads`: a member answers a storage node from a read that began at most 0.5 s earlier |
| Each supervisor's check that its leader has a majority | 36 | 0 | A commit since the last check shows the same. Regaining a leader still takes a read |
| The nodes' checks of their registration, and the polls of servers, controllers and supervisors | 130 | 130 | |

The members then took 1.2 cores on the idle machine, and 0.7 with 12 nodes; the two changes were not measured apart. Two threads for each member instead of one took 9% more.
A serializable read would be cheaper still, but a member that is cut off would then hide a revocation without limit.

## Rejected, and open

- Fixed gossip partners would reuse connections, but keep 40 open on each node, and find a missed tail no sooner.
- Writing the WAL on the node's own thread on tmpfs would halve the wake-ups of a frame, and help only benchmarks.
- While etcd was starved of CPU, handshakes with its members were half of the nodes' CPU. That [was a bug](../bugs/etcd_hedges_cause_handshake_storm.md).
