# Overload that feeds itself, and what clients can hold

Measurements are from one machine with 32 cores, shared with other work at a load average of 60 to 95. [storms.md](storms.md) has
the runs at 600 nodes.

## Handshakes

TLS handshakes ran on the loop that owned the connection. 4,800 logins at once paused commits for seconds, and a storage
node with thousands of closed connections in its queue signed for each of them, at full CPU, and answered nobody.

Every step of a handshake now runs on a pool with a quarter of the cores: one for peers, and one for clients, so that peers
never wait behind logins. The first step is skipped if the peer has closed. Moving whole connections to a loop of their own
would have covered only accepted ones, and the writer's network loops also connect.

| 4,800 logins at once | Longest commit, ms | Failed logins |
|---|---|---|
| Before, clients at nice 10 | 426, 832, 317 | 653, 0, 4,800 |
| Handshakes on the pool, clients at nice 10 | 207, 94, 152 | 0, 0, 4,000 |
| The same, clients at nice 0 | 317 | 3,029 |
| Also 256 logins at a time, each holding its slot for at most 1 s; nice 10 | 124, 181 | 4,702, 4,800 |
| The same at nice 0 | 218 | 2,121 |
| A slot is held until 2 s after the login's last message (chosen); nice 0 | 354 | 0 |

The failures are the 10 s limit on a login. All logins advanced at the same slow pace and missed it together. The first
throttle repeated the mistake that it was meant to fix: its fixed timeout admitted 256 logins a second, about what the
starved clients could finish. The machine's load changed between rows, and the last is one run. A later run of the last design, at a load
average of 72, had a longest commit of 116 ms, against 134 ms before the logins, and no failure.

## Reconnecting

`RpcClient` reconnected with the next call, and closed a connection after 1 s of silence, so an overloaded peer got a new
handshake from everyone every second. `ReconnectPolicy` separates two cases. An attempt that reaches no process costs the
peer nothing, and backs off only to 50 ms. A handshake that leads to no reply doubles the timeouts, up to 8 s, and backs off
to 1 s. Doubling every connect timeout was rejected, as TCP's own backoff would then delay the end of a partition. Calls wait
for the next attempt instead of failing at once, so a result always comes from an attempt that followed the call.

## Names and the log

With the first of two name servers dead, lookups took 5 s and each late answer was discarded, so there was no commit until it
returned. The resolver now keeps every answer, and refreshes it in the background. The same fault, with the loss of the
writer's site, paused commits for 0.17 s. The price is that a host that has moved is first tried at its old address.

A full stderr pipe blocked whichever loop logged. spdlog's asynchronous logger cannot wait for a flush, and so loses the
reason for an exit. `NonBlockingLogSink` drops and counts instead, and a flush waits for at most a second.

## Liveness is progress on commits

With only its large packets dropped, a writer committed nothing and looked healthy. It took four changes:

1. After a timeout, a node is reachable only once it answers a redo frame. Each reconnection used to count.
2. Pending redo without progress for four silence timeouts refuses writes, whatever the nodes answer.
3. A replica proves its own paths with 10 KB messages before it asks to take over, as it may share the fault.
4. The successor's recovery then stalled in 2 of 4 seeds, which was unexpected. The old writer's site had the longest tail,
   and its small fence replies arrived but its large ones did not. An attempt after a stalled read now skips that site.

[An etcd leader](../bugs/mtu_fault_at_etcd_leader_prevents_failover.md) in such a site needed a fix of its own. Not solved: an append stream
measures progress by whole frames of up to 1 MiB, so a link too slow for one in `silence_timeout` counts as down.

## Vanished clients

The kernel sends no keepalive while a reply is unacknowledged, so locks were held for 940 s. `TCP_USER_TIMEOUT` also ends a
live client that does not read. The server instead polls `TCP_INFO` of sessions without new messages every 2 s, and ends
those with unanswered retransmissions or probes and no acknowledgement for 25 s. Probes of a closed window back off to 120 s,
which only Linux 6.15 and later can limit.

## Descriptors and mappings

Clients could take every descriptor, and before Linux 6.13 each takes four mappings, so the writer aborted at 16,221
connections. Both now lower `max_connections`, and the pools of unused stacks have a common bound. With guard markers made to
fail by seccomp, 17,000 logins gave 10,073 sessions and 6,927 errors 53300, in 41,782 mappings. Dropping the guard pages
beyond the limit was rejected, as a stack overflow would then corrupt memory.
