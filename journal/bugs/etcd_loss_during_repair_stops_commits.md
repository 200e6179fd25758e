# Commits stopped when etcd failed during a membership change

**Found by.** An independent, model-run test of the operator's tools, on the unchanged programs of 0.2.0.

**Symptom.** The writer was paused for 0.5 s during `copy replace`, and etcd was killed. Nothing committed until etcd
returned, with every node running.

**Cause.** The controller waited up to 1 s for the writer to read a change, and then sent it to the nodes whatever the
result. The writer cannot count acknowledgements under a membership that it has not read (I10).

**Fix.** If the writer has not confirmed the revision, the controller first writes to etcd. If that fails, the nodes
keep the old membership until etcd returns or the writer confirms.

**Why no commit is at risk.** It only delays an announcement, which safety never depended on.

**What remains, and why.** If etcd still works after the wait, the nodes get the change, since repair must need no
writer. Should etcd fail before the writer has read it or been replaced, commits wait for etcd. The same holds if a node
reads the change from etcd first, as at its start. Both ways to end that wait risk a commit. Acknowledging under the
older membership lets the writer commit above step 3's SCL on a copy that step 5 removes. Adopting a membership from a
node or a controller drops I10's proof that the server is still the writer. So this outage is kept, and docs/protocol.md
states it.

**Tests.** `MembershipAnnouncementTest`, at three steps of a replacement. All failed before the fix.
`WriterWithoutEtcdTest` checks that a writer which is cut off from etcd does not hold up repair.

**Cost.** One more etcd write for each announcement that no writer confirms.
