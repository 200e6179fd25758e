# The disconnection probe broke a waiting COPY of lib/pq

**Found by** an independent, model-run test of clients.

**Symptom.** Go's lib/pq abandoned the connection when a `COPY FROM` waited for a lock.

**Cause.** The [probe](killed_copy_client_keeps_locks.md) was a ParameterStatus. During COPY that driver accepts only a notice.

**Fix.** During `COPY FROM` the probe is a DEBUG notice. psql prints those, so a COPY that reads 1 MiB between two checks gets none: it
soon reaches the end of the stream by itself. A TLS key update was rejected: it does not pass the proxy, and Go's TLS library fails after 16 in a row. Sending one notice a byte
at a time was rejected because a driver may block on a partial message.

**Test.** `tests/cases/clients/parameter_status_interrupts_copy.py`, and `test_blocked_clients.py`. lib/pq itself was not run with the fix.

**Cost.** A client whose COPY is slower than 2 MiB/s, with input queued, gets two notices a second. A faster one that is killed is noticed
once the socket buffers have been read.
