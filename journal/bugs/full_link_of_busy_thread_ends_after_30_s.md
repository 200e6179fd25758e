# A busy thread's full link ends after 30 s

**Found by** an independent, model-run test of the fixes for cancel requests, links and unnamed statements.

**Symptom.** With full link buffers and session threads stalled for 40 s, all 40 proxied sessions ended. The documented timeout is 60 s.

**Cause.** `TCP_USER_TIMEOUT`, 30 s, also ends a connection whose receive window stays closed.

**Fix.** A proxy sets that option to 60 s on its links.

**Test.** `sql/busy_thread_ends_proxied_session` now stalls the threads for 40 s with full buffers, which failed before.

**Cost.** Window probes back off, so a path that is lost while the window is closed can take up to 60 s to detect, not 30 s, if the server
still reports its role.
