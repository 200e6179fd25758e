# A storm of logins with retries admits no client

**Found by** an independent, model-run test of the fixes for cancel requests, links and unnamed statements.

**Symptom.** Of 6,000 clients that retried with a 2 s timeout, none logged in within 25 s. No release had this fault.

**Cause.** To let a cancel request pass stalled logins, TLS handshakes took no login slot. So all advanced together, and missed the clients'
deadline together.

**Fix.** That change was undone. [The order of the waiters](cancel_with_drivers.md) lets the cancel request pass instead. In one run of
the same storm, 1,118 clients logged in.

**Test.** The storm would overload a CI machine. `sql/stalled_tls_handshakes_are_unbounded`, which failed before, counts the handshakes that
a server and a proxy admit.

**Cost.** A cancel request over TLS again needs a slot.
