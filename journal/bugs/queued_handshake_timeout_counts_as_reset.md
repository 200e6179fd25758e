# A TLS handshake that timed out in its queue counted as a reset

**Symptom.** On one machine, a site's return beside a stalled node paused commits for 2.9 s, with refusals, in one of two runs at 600 nodes. With 102 nodes on four busy cores it did in both of two runs, for 3.8 and 2.7 s.

**Wrong guesses.** That the returning nodes answered and then timed out again, which would have called for a longer outage rule. Then that the stalled node closed a connection when it resumed, since the first
refusal coincided with that. The writer logged only a node's first failure, so it now also logs the one that ends the tolerance. That line read `TLS handshake timed out`.

**Cause.** The returning site's handshakes queue in the writer's pool. One whose deadline has passed there fails its socket with DeadlineExceeded. The stream then failed the socket a second time, which returns
the stored status, and that is always Unavailable. The writer takes any other error than a timeout for a reset, so the stalled node no longer counted as reachable (I12), and its segments had three copies.
The controller and the RPC clients got the same wrong code. The simulator has no TLS, and returned the right one.

**Fix.** `TcpStream::CompleteHandshake` keeps the code. No rule of I12 changed. With this and the [selective resends](../decisions/selective_chunks.md), the same return paused commits for 0.16 s, and refused none.

**Test.** `NetworkTest.HandshakeThatTimesOutInItsQueueReportsTheTimeout`. Over 180 of its 200 connections had the wrong code before.
