# The session proxy

**Choice:** a stateless proxy carries sessions as tagged frames on a few links, and each link runs on one of the server's
session loops with all of its sessions. [architecture.md](../../docs/architecture.md#the-session-proxy) has the rules.

## Problem

On separate machines, thousands of ordinary connections ran at the rate of a program that only moves the same packets. Each
request cost the writer a packet each way, two system calls and two TLS records. A multiplexer in front of an unchanged writer,
which kept a socket and TLS for each session, had gained nothing on pipelines.

A proxied session is a `Stream`, so the handshake, held output and cancellation are the code of a direct connection. A frame's
payload is copied once, into the buffer of the session's suspended read.

## The first result

25 machines, with an 8-core writer and one 8-core client machine, before the changes below. Single short runs, in row changes/s.

| | Direct | Through the proxy | The floor through its proxy |
|---|---|---|---|
| Pipelined, 4,096 connections | 536,000 | 650,000 to 768,000 | 1,400,000 |
| A round trip for each statement | 52,000 | 79,000 | 197,000 |
| A lone commit, p50 | 5.96 ms | 6.39 ms | 4.8 ms; 4.4 direct |

The pipelined gain was under 1.5 times because the limit had moved to the client machine: the generator took 3.1 cores and the
proxy 3.3 to 3.7, while in the second row the writer's session threads were 25% busy. The floor has no TLS at either end.
The proxy added 0.43 ms to a lone commit, against a goal of 0.3. The floor's proxy adds as much, so the probable cause is the two
further wake-ups of an idle virtual core. Only polling through a whole commit would avoid them, and that was not tried.

## How many links

A session never leaves its link, and a link never leaves its loop. Fewer links mean fewer packets, and more spread the load.

| Option | Why not |
|---|---|
| One link, whose loop hands frames to the others | Two more thread handoffs for each request, and one loop does all TLS |
| Always one link to each loop | 50 proxies and 12 loops make 600 links. At 75,000 transactions/s each carries one in 8 ms, so nothing is combined (calculated) |
| The server directs each session to a loop, preferring its proxy's links | It balances counts, not load. Of two proxies each would get half of the loops, and an idle one would waste its half |
| **Chosen:** four links for each loop in all, or one for every 128 sessions of a proxy, and at most one to each loop | |

Only the last was built. Fifty proxies with little load each still combine few requests, so they do better as a tier of a few.
A proxy uses no more threads for the writer than it has links.

## When to send

A fixed interval since the last send, as in the floor, would delay a lone client whose round trip is shorter than it. So the
interval follows the number of sessions that were active in the last 50 ms, and is zero below eight.

A window of 64 KiB would make turns unnecessary, but allows a `COPY` only 21 MB/s at a round trip of 3 ms. The window is 256 KiB,
and a turn 64 KiB. On a saturated network, a whole window of one session can still be ahead of another's frame in the kernel.

## CPU for each request

Two local clusters ran side by side, old and new, with 2,048 connections on two session threads, on a machine whose load average
was 50 to 300. So only the differences mean something. Times are µs for each row change; an interactive one is 1.2 requests.
In one earlier pair of interactive runs, the first version took 27 µs of the session threads, against 54 directly.

The profile was flat, and mostly first touches of a session's memory: by its next turn, a stack has left the caches and the TLB.

| Change | Result, each pair |
|---|---|
| A fiber prefetches the stack of the one scheduled after it | Interactive: session threads 18.8 to 17.4 and 19.9 to 18.8, proxy 32.6 to 30.8 and 35.9 to 34.4. Pipelined: 4.65 to 4.42, and 3.29 to 3.10 |
| A reply that needs no wait skips the sender fiber, and clients' TLS buffers are freed when idle (measured together; only the first affects proxied sessions on the server, and only the second the proxy and direct ones) | Session threads 17.6 to 15.9 and 19.3 to 17.6. Proxy 31.8 to 30.4 and 36.1 to 34.7, and 82 to 70 MB. Direct 46.3 to 43.0 |
| A link's reader yields after 32 frames | On one link with 340 sessions, 4 to 15% more throughput and a lower p99 in all six pairs. An interactive statement costs the session threads 16% more, as batches are smaller. No gain with two links and a saturated proxy |
| One fiber on each loop waits for all of its proxied commits | Waiting, waking and sending fell from about 8% of the writer's profile to 3%. In total time it was lost in the noise: of seven pipelined pairs, three were better |
| A paced proxy thread sleeps until its next send | Sleeps for each row change fell from 0.13 to 0.07. CPU changed by -12 to +12%, mostly downward. The gain should be larger with idle cores, where a loop otherwise polls, but none were available |
| Huge pages for the heap (`MIMALLOC_LARGE_OS_PAGES`) | Session threads 1 to 7% less, proxy 0 to 4% more. Not adopted |

Without the yield, a link's sessions form a convoy: the server answers all before any reply leaves, and the proxy delivers all
before any request leaves, so the stages take turns. With several links on one machine, other links probably fill the gaps.

The proxy's time is now 51% kernel, of which 38 points are the `send` to the client, 27% OpenSSL and 15% its own code. So its own
code has little left to give. Two larger steps were not taken. A TLS record layer of our own would save about 18% (estimated), and
is not worth its risk. A Unix socket without TLS for clients on the same machine would remove most of the rest on both sides, but
every benchmark must use TLS. It was [added later](client_side.md), as an option.

## Wrong guesses

- **Five seconds of silence means a dead server.** One long step of a statement stops its loop's heartbeats too. The proxy now
  waits while that server still answers about its role, which another thread does.
- **A read-port session is that of a read-only user.** After a promotion it then got 42501 instead of 25006, on which pools
  reconnect. It now keeps the behaviour of a replica.
- **A full proxy can leave clients in the accept queue.** A cancel request then hung, and a login got no error. It now has the
  server's reserve of connections, and answers 53300.
- **In the simulator, some client always commits again within 30 s.** After a proxy lost power, all of its clients waited for
  their own TCP timeout. The check of progress now uses a new connection. Real clients need keepalives for the same reason.
