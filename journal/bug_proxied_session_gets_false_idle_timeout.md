# A stall of the writer ended active proxied transactions as idle

**Found by** an independent, model-run test of the clients.

**Symptom.** After a pause longer than `idle_in_transaction_session_timeout`, sessions that had sent their next statement got FATAL 25P03.

**Cause.** The session's timer ran before the link's fiber delivered the waiting frames.

**Fix.** An overdue session waits 20 ms more, and again after each stall, up to 20 times. With 100 sessions, neither a single wait nor
waiting while the link had unread input was enough.

**Test.** The script of this name, which failed before.

**Cost.** The timeout fires 20 ms late, and later on a thread that keeps stalling.
