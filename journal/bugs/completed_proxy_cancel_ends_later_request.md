# A cancel request that the proxy has given up ends a later statement

**Found by** an independent, model-run test of the cancel requests.

**Symptom.** After a writer's pause of 2.3 s, the requests that followed a completed cancel request got 57014.

**Cause.** The proxy closes the cancel connection after 2 s, and the writer runs the request when it resumes.

**Fix.** The proxy reads each session's BackendKeyData, and adds to a cancel request the number of bytes that the session's client had sent.
The server cancels only requests that start before that offset, whether the call precedes or follows their data. A server of 0.2.0 ignores
the field. Without it, as from a proxy that does not carry the session, the server uses the bytes that its link has delivered, and the bug
remains. A timeout of 7 s, tried earlier, did not help.

**Test.** The script of this name: 116 of 120 requests were cancelled before, and none after.

**Cost.** A new field in `CancelStatementRequest`. A cancel request visits the proxy's threads until one has the session.
