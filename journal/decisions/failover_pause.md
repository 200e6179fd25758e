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

## Not built

A successor that reads only the log above its own position. The whole read is under 38 ms here. It matters after a long stall in a site outage, when up to 1 GiB is above VDL.
