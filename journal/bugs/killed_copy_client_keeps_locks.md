# A client that was killed during a blocked COPY kept its locks

**Found by** an independent, model-run test of the clients.

**Symptom.** 45 s after SIGKILL the session still held its row locks, directly and through the proxy.

**Cause.** The waiting statement read nothing, so the receive window was zero and the client's FIN stayed behind its unsent data.

**Fix.** Once a busy session has had 4 KiB of unread input for three checks, and while it has no sealed output, each check sends the ParameterStatus `integer_datetimes = on`. A closed socket answers
with a reset. The sender writes it between messages, and flushes nothing. The proxy forwards it like any reply, so it needs no knowledge of the protocol.
Probing from the first check on failed `ProxiedSession.ReleasesItsLocksWhenItsClientDisconnectsBehindAFullWindow`: the probe ended the session before the proxy's own check could.

**Tests.** tests/integration/test_blocked_clients.py: killed clients, which failed before, and live ones with psql, psycopg 2 and 3, asyncpg and JDBC.

**Cost.** 26 bytes twice a second for such a session. While the session has output that waits for durability, no probe is sent, for at most `commit_timeout`.
