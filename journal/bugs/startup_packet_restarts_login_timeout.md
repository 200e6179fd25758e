# The startup packet restarts the login timeout

**Found by** an independent, model-run test of the fixes for cancel requests, links and unnamed statements.

**Symptom.** A client that sent its startup packet after 9 s was closed after 19 s, not 10 s, and after 28 s with a late SSLRequest too.

**Cause.** The SSLRequest and the admission each set a new deadline.

**Fix.** A server or a proxy has one deadline for a connection, which only the wait for a login slot extends. Still open: a proxied login
has the proxy's deadline and then the server's, because the link's open frame does not carry the elapsed time.

**Test.** The script of this name, which failed before. `sql/proxied_startup_packet_restarts_login_timeout` is expected to fail.

**Cost.** None.
