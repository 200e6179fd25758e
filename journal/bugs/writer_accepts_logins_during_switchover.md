# A writer that was handing over accepted new sessions

**Found by** `test_rolling_restart`, which lost 88 connections instead of 16 with a slow etcd.

**Symptom.** A client that reconnected after 57P03 reached the same writer, and got 57P03 again.

**Cause.** Logins were refused only after the deposition, which follows the drain and the release of the lease in etcd.

**Fix.** The term tells the front end before it stops admitting writes. Direct logins then get 57P03, after which libpq tries the next host. A
proxy's sessions are refused when they are opened, so it retries until the successor is the writer. A switchover always ends in a deposition, so
the refusal is never withdrawn. Admission, the drain and the lease are unchanged.

**Tests.** The script of this name, which failed before. `test_rolling_restart` has its original form again, and
`test_clients_do_not_return_to_a_writer_that_hands_over` must pass.

**Cost.** No new session can read on that writer during the handover.
