# A silent link keeps its sessions for 60 s

**Found by** earlier model-run checks, and listed in the README without a test.

**Symptom.** With only the link's packets dropped, a proxied session stays open beyond the 5 s silence timeout.

**Cause.** A link's heartbeats come from its session thread, so the proxy cannot tell a lost path from a long parse while the server reports its role.

**Fix.** None tried. A timeout of 5 s would end healthy sessions. A fix needs the role reply to say which links' threads are busy.

**Test.** The script of this name, which is expected to fail.
