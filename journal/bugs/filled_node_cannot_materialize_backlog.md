# A node that was filled to 1/4 reserve stays exhausted (open)

**Found** as a limit of [materialization in steps](backlog_exceeds_space_for_pages.md).

**Symptom.** A node has 20 MB of redo for 12 MiB of pages, and 1/4 reserve free. It stays exhausted after the snapshot has ended, although it
would have enough space once the redo is materialized. With 7/8 reserve it recovers. No commit is at risk.

**Cause.** Page writes stop at 1/4 reserve, and a WAL file is freed only after its pages are written. This release stops fetching such a backlog
earlier. Release 0.2.0 did not, and another program that fills the disk has the same effect.

**Test.** KnownIssue.FilledNodeCannotMaterializeBacklog. It shrinks the simulated disk, and does not run 0.2.0.
KnownIssue.LowNodeCannotCleanLargePageFiles is a different case: that node is only low, and has no backlog.

**Attempt.** Steps were allowed to write down to 5/32 reserve, where page repair stops. The node recovered on 1 of 4 seeds, and the change takes
the space that repairs and cleaning need. It was undone. The WAL files of 0.2.0 take up to 64 MiB, so with a small reserve no step would fit.

**Since the [levels](../decisions/disk_space_levels.md) were simplified,** page writes stop at 1/8 reserve, and the node recovers from 1/4 on 3 of 4 seeds. On the fourth, four steps wrote 740 KiB of pages
and freed 500 KiB of WAL: the oldest redo creates pages that are larger than itself. No threshold removes that, so the test now leaves 1/8.
