# A silent link keeps its sessions for 60 s

**Found by** earlier model-run checks, and listed in the README without a test.

**Symptom.** With only the link's packets dropped, a proxied session stays open beyond the 5 s silence timeout.

**Cause.** A link's heartbeats come from its session thread, so the proxy cannot tell a lost path from a long parse while the server reports its role.

**Fix.** The server's kernel acknowledges the proxy's heartbeats and window probes while the thread is busy. So the proxy extends the timeout
only while `TCP_INFO` shows no retransmissions or probes that have gone unanswered for 4 s. A `TCP_USER_TIMEOUT` of 5 s would also end a link
whose busy thread has a full receive buffer. A TCP relay that acknowledges data and forwards none still looks like a busy thread.

**Tests.** The script of this name, which failed before. `busy_thread_ends_proxied_session` requires that a stalled thread keeps its sessions.

**Cost.** One system call a second for a silent link. A loss of only the link's packets for 5 s now ends its sessions, as documented.
