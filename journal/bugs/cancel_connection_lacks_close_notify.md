# TLS connections ended without close_notify

**Found by** running libpq 18 and psycopg 3.3, which reported each cancel request as failed: "unexpected eof while reading".

**Cause.** Nothing called `SSL_shutdown`.

**Fix.** A TLS stream sends the alert when it is closed or destroyed, and in reply to its peer's. After a TLS error it sends the fatal alert.
The send never waits, and is omitted if it would interrupt a record, so a client that does not read cannot delay the close.

A process that stops or restarts destroys no stream. It parks its loops, and then sends the alert to each client from one thread.
A mutex in each session would also do, but every read and write would pay for it.

**Test.** `sql/cancel_connection_lacks_close_notify` ends a connection in nine ways, on a server and on a proxy. All 18 failed before the fix.
