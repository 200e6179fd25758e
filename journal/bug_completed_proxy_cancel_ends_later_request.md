# A cancel request that the proxy has given up ends a later statement

**Found by** an independent, model-run test of the cancel requests.

**Symptom.** After a writer's pause of 2.3 s, the requests that followed a completed cancel request got 57014.

**Cause.** The proxy closes the cancel connection after 2 s, and the writer runs the request when it resumes.

**Fix.** Tried and undone: a timeout of 7 s left the script failing, which was not traced. A fix needs the request to name a position in its
session's input.

**Test.** The script of this name, which is expected to fail.
