# After an accepted loss, an open snapshot read pages of the opened log

**Found by.** An independent, model-run test of `hexad recover` on real processes.

**Symptom.** A REPEATABLE READ transaction on a surviving replica had seen a discarded commit. Once another session had loaded a page, it read
that page without the commit. `hexad recover` also called a volume open whose writer had no copies.

**Cause and fix.** Nodes refuse a void snapshot, but the engine's cache served it, as it rightly does after any other gap. A server whose position is void now
restarts, as after a deposition. A program that embeds the library without automatic restarts must end those snapshots itself.

**Test.** `test_snapshot_of_discarded_commits_never_shows_the_opened_log`, and `DataLossTest.ReplicaLosesItsCacheAndItsDiscardedSnapshots`. **Cost.** One more
failover if that server had become the writer.
