# An old password worked for more than 2 s while a site's etcd members were paused

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With the three members of its site paused, a server accepted the old password 2.3 s after the change.

**Cause.** The users were reloaded every 2 s, and that read tried all three silent members first, which took 1.75 s.

**Fix.** After two silent members of a site, a request goes to another site, 0.75 s after its start. Users are reloaded every 0.75 s.
Going to another site after one silent member would have made every client leave its site whenever one member stalls.

**Test.** `EtcdClientTest.TriesAnotherSiteAfterTwoSilentMembers`, and `tests/cases/operator/old_password_outlives_limit.py`, which failed on 0.2.0.

**Cost.** Each server reads the users 1.3 times a second instead of 0.5. A server that reaches no majority of etcd keeps its last
users, as before, so that logins continue.
