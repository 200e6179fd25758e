# Retired files took the space that their own rebuild needed

**Found by** an independent, model-run test of the storage node.

**Symptom.** A node with 170 MB of pages on a 320 MiB disk started with a damaged manifest, and retired its files. The rebuild
stopped at about 80 MiB, and the segment kept five copies.

**Cause.** Retired files stayed while their copy was a member, which it is until its successor is complete.

**Fix.** A node that is low on space asks the other full voters of each such segment, once a second. It deletes the segment's retired page
files if those that answer as verified, in no newer membership, are a write quorum. If the segment is being rebuilt on this node, a trusted read quorum
suffices, since with a site down nothing else restores writes. The retired WAL and manifest go with the last such copy.

**Why no commit is at risk.** The retired copy already counts as lost, so no quorum relies on it, and a trusted read quorum of the others holds every commit
(I6). The check is made at the time of the deletion: that a rebuild has begun shows only a past quorum. Log-only voters are not
counted, as they hold no pages, so beside them nothing is deleted early.

**Test.** `LowSpaceTest.RetiredFilesAreDeletedForSpaceOnlyWhileThePeersHaveEveryCommit` failed without the change. It also requires that the files stay
while three peers are down. The original script reached six ready copies within 5 s.

**Cost.** A low node gives up files that an expert might have salvaged after further failures. No format or message changed.
