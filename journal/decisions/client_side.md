# The client's machine: generator and proxy

**Problem.** In the main job the proxy took 3.5 to 5.5 µs for each row change and the generator 4, against the writer's 6. A client machine whose host withheld three of
its eight cores [was the bottleneck](where_the_time_goes.md). Replies were also 30 of the 320 bytes that the writer sent for each row change, on a saturated link.

**Choice.** Replies travel as fixed codes, a busy link sends at most once a millisecond, an idle session has no fiber, and the proxy can listen on a Unix socket.
Only the socket halves the cost. With TLS, half of it is the kernel's TCP and a quarter is OpenSSL.

## The limit

A profile of 2,048 connections, in µs for each ten-row transaction. It is flat: no function has over 6%, and the largest are first touches of a connection's memory.

| | Kernel | OpenSSL | libpq | Hexad's code, libc and the allocator | Total |
|---|---|---|---|---|---|
| Proxy | 16, of which 10 are the `send` | 9 | | 7 | 32 |
| Generator | 18, of which 12 are the `send` | 9 | 8 | 6 | 41 |

Each end makes one `send` with one TLS record for a transaction. The proxy makes one `recv`, and libpq two. When a connection's next packet is over 40 ms away, an acknowledgement
goes alone, which `ss` showed for most transactions. So over TCP and TLS, even free code of our own would leave 80% of the cost. The threads' loads were equal within two points.
A wake-up costs about 60 µs more, by the difference between the two loops below, so at a fixed rate the number of wake-ups matters as much as the code.

## Each change's gain

An idle 32-core machine, with proxy (six threads) and generator (four) on eight cores, one build of the servers, and 2,048 connections. Median (range) of three alternating
runs of 3 s, in µs for each transaction. Tags were checked, and tables were not verified.

| Each row adds to the one above | Closed loop: proxy; generator | 375,000 row changes/s: proxy; generator | Its p50 and p99, ms |
|---|---|---|---|
| 09a20cf6 | 28.3 (24.9 to 28.3); 32.7 (29.6 to 34.5) | 46.4 (43.7 to 46.9); 52.9 (52.4 to 53.4) | 2.8; 5 |
| No idle fibers, and reply codes. In the generator: huge pages, TLS read-ahead and shared TLS buffers | 26.2 (25.8 to 26.3); 31.1 (29.6 to 31.2) | 43.8 (43.5 to 45.9); 50.8 (49.1 to 52.3) | 2.9; 5 |
| `max_batch_interval` of 1 ms instead of 500 µs, and the generator's poll delay | Not run | 35.9 (32.9 to 36.0); 53.1 (46.5 to 53.3) | 3.9; 7 |
| Reno instead of BBR on loopback. **Not adopted** | 25.5 (24.6 to 26.3); 30.3 (29.4 to 30.6) | 36.1 (32.0 to 36.7); 51.3 (44.9 to 52.0) | 3.9; 6 |
| The Unix socket | 11.2 (10.6 to 11.8); 16.6 (16.3 to 17.3) | 23.3 (21.7 to 23.6); 29.2 (28.0 to 30.0) | 3.7; 6 |

The closed loop did 1,244,000 row changes/s before (1,241,000 to 1,448,000), 1,298,000 with TLS (1,283,000 to 1,359,000) and 1,809,000 with the socket (1,773,000 to 1,812,000).

- **The longer interval is a trade:** 18% of the proxy's time for 1 ms of latency. It applies only to links with over 125 active sessions, and a commit between sites takes over 10 ms.
- **The generator's poll delay** needs 32 transactions in flight on a thread, which those runs barely had. Side by side on a busy machine it saved 3% at a latency of 50 ms, and nothing at 20.
- **Removing the idle fibers** was expected to save 20%, and saved 3 to 7%. The stacks had been prefetched well, and the misses moved to the sessions' other objects. It also frees two stacks for each connection.
- **Reply codes** shorten the replies to a twelve-statement transaction from about 305 bytes to 21, with the frame's header (calculated). LZ4 was not used: it would compress several sessions' data
  together under TLS, so that packet sizes tell one user about another's secrets. For that reason requests stay as they are, at 119 bytes for each row change.

On separate machines, with 600 nodes and 4,096 connections, two runs each did 961,000 and 864,000 row changes/s with TLS, and 1,254,000 and 1,275,000 with the socket (371cd54).
At 750,000/s with TLS, each client machine's proxy took 1.1 cores and its generator 1.6. The median was 12.6 ms, and that of `hexad_proxy_reply_seconds` between 8 and 12.3.

| Also considered | Result |
|---|---|
| Prefetching the `SSL` object, its `BIO` and libpq's connection | 2 to 9% slower, side by side on a busy machine. The cipher contexts are opaque, and cannot be prefetched |
| A TLS record layer of our own | Not built: at most a fifth of the proxy's time, for hand-written security code. This kernel has no kTLS |
| Reusing the most recently used connection first | Not built. It would leave most of the stated connections idle, and so change the benchmark |

## The low rate after a refusal

A refusal of 0.1 s made the generator replace every connection that got 57P03, and the rate then stayed low beside an idle writer. The guess was that the new sessions
landed unevenly. They do not: after all 2,048 were terminated, the six session threads were at 27 to 30%, and the proxy's at 20 to 22%, as before.

The cause found locally was the logins. Each takes libpq about 10 ms of SCRAM, on 32 connector threads that outnumbered the load threads on the same cores. So the connections
that had returned could not be used until all had. That this was the whole cause on separate machines is inferred. The generator now retries 57P03 on the same connection,
and its connector threads have a lower priority. Thousands of row changes in each second after 2,048 connections were terminated, with 100,000/s offered from two busy cores:

| Connector threads | Seconds 1 to 8 | p99 |
|---|---|---|
| Normal priority | 22, 29, 42, 64, 57, 87, 79, 80; and 21, 51, 54, 69, 67, 71, 83, 75 | 3.4 and 3.9 s |
| `nice` 8 | 28, 67, 86, 102, 94, 106, 108, 102; and 32, 61, 79, 109, 97, 108, 106, 92 | 1.0 and 1.3 s |

While the open loop has a backlog, each reply starts the next transaction at once, as in the closed loop. On the idle machine a backlog of 0.4 s was gone in three seconds, with the logins.

## A hot row through the proxy

The target is a cost of 20% for the interactive Zipf ledger [without deferred locks](deferred_locks.md#the-proxy-without-the-setting). It is **missed**: 42 to 51% with TLS, and 26 to 41% with
the socket ([figures](../../docs/performance.md#a-round-trip-for-each-statement)). A lock is held for a number of round trips, so the hop's share of one round trip is the least cost.
One connection's median time for a statement, in µs, with a core for each process on a busy machine:

| | Direct | TLS to the proxy | Socket |
|---|---|---|---|
| Defaults: loops poll for 50 µs (twelve runs) | 39 to 53 | 61 to 222 | 54 to 94 |
| They poll for 400 µs, and so never sleep (three runs) | 50 to 58 | 77 to 88 | 63 to 69 |

Without any sleep the hop adds about 25 µs with TLS, and the proxy's two `send` calls are over half of its working time. That alone is a cost of a third. The socket adds about 10.
The rest is sleep: the longer round trip outlasts the polling, so proxy and server must be woken too.

The attempt was to keep polling while an unpaced link sends more often than every 400 µs (in the history, as "Poll during a rapid exchange on an unpaced session link"). One TLS connection's statement
fell from a median of 104 µs to 76. But 32 Zipf connections on four cores did 10,400 and 9,600 row changes/s, against 12,000 and 14,900, so it was reverted. It was not tried with idle cores.

With 2 ms between sites the hop does not matter: 32 connections did 5,550 row changes/s directly and 5,960 through the proxy with TLS, in one run of 3 s each.
