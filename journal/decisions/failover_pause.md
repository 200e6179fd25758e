# Where a failover's pause goes

**Problem.** At 600 nodes, killing the writer paused commits for 680 and 780 ms, against a target of 500. Recovery was 116 ms of that, and the rest was unknown.

**Method.** The cluster of `scripts/bench outage --nodes 600` on an idle virtual machine with 32 cores, at 250,000 row changes/s on 2,048 connections through the proxy. The servers' and
the proxy's logs give the times since `kill -9`. Two kills, after the first change below.

| Phase, ms | First kill | Second |
|---|---|---|
| The kernel frees the dead process's memory, and only then closes its sockets | 307 | 159 |
| The successor reads etcd, and surveys 609 nodes | 45 | 54 |
| Its claim | 18 | 8 |
| Fences; chain points and the log's tail; publishing the cut | 18; 38; 23 | 23; 34; 19 |
| Promotion, until the proxy follows | 15 | 23 |
| 2,048 sessions close, clients log in, and the first commits. Meanwhile 600 nodes make TLS connections on the same cores | 182 | 223 |
| The pause | 647 | 545 |

## Changes

- **A promotion waited for the log streams' TLS handshakes:** 105 and 125 ms on four busy cores, against 2 and 15 afterwards. Log nodes that have answered the fence now count as reachable, as data nodes did.
  Fence replies that arrive while the cut is published count too.
- **The process's exit.** `exit_mmap` was 123 of the 127 ms of `do_exit` for a writer of 1.1 GB, and it grows with the memory. A server now has a child that shares its address space
  and nothing else, so the sockets close first. On four busy cores, peers noticed after 16 and 69 ms instead of 57 and 102. It does not help if both are killed, as by the OOM killer.
  A thread with a private descriptor table would need a second way to detect an exit, and may itself be the one that frees the memory.

- **A stalled relay hid the writer's exit.** It keeps its group's streams open, so with a site down segment 0 could lack a read quorum without one, and the successor waited for the lease: 1.67 s in the simulator,
  against under 0.5. The check now asks the log nodes, which have no relays (`KilledWriterIsReplacedWithinHalfASecondDuringAStallInAnOutage`).
- **Replicas followed the successor of a silent writer 1.3 to 1.5 s late,** because they were connecting to the old one. At 750,000 row changes/s that exceeds the backlog of 64 MiB, and would cost every cache (calculated).
  The attempt now ends when etcd shows another epoch.
- [Replicas retain the undistributed log](../bugs/large_log_tail_deposes_successors.md#the-read), and [etcd's return is noticed sooner](../bugs/etcd_election_restarts_writer_timeout.md).

## What stands in the way

With the writer's site cut off, the pause was 1.87 s at 600 nodes, and 1.73 to 1.93 s in four runs at 30. `writer_timeout` is 1.5 s of that, and the recovery took under 25 ms at 30 nodes. The rest is two polls of etcd and
the clients' logins. A shorter timeout would depose writers that their hosts merely pause.
