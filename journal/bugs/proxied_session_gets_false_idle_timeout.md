# A stall of the writer ended active proxied transactions as idle

**Found by** an independent, model-run test of the clients.

**Symptom.** After a pause longer than `idle_in_transaction_session_timeout`, sessions that had sent their next statement got FATAL 25P03.

**Cause.** The session's timer ran before the link's fibers had delivered the waiting frames, or sent the last reply.

**Fix.** An overdue session waits 20 ms more. If its timer ran late, it waits for the timeout again, for at most 1 s and 20 times. With 100
sessions beside large INSERTs, that ended none in six runs. Short waits alone, or waiting while the link had unread input, ended 1 to 27. By
reading, a stall that ends just before the timeout can still shorten the client's time.

**Test.** The script of this name, which failed before.

**Cost.** The timeout fires 20 ms late, and later on a thread that keeps stalling.
