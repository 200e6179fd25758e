# A streaming scan with a cast failed with 53200

**Found by** an independent, model-run test of the SQL layer.

**How it showed.** `SELECT count(*) FROM files WHERE content::text <> ''` exceeded `work_memory` on rows of alternating sizes.

**Cause.** Each growth of a node's result was charged, and nothing was credited. A cast replaces its buffer for each row.

**Fix.** The charge follows the result's size in both directions. Three holders that were not charged at all now are: wide numerics,
function results, and the keys of an IN list, each of which repeats the values of the other key columns. A string that is too long
for any key is no longer copied for each item.

**Test.** `IntermediateMemoryTest`; its three tests failed without the fix.

**Cost.** An IN list whose keys are over 256 bytes each and exceed `work_memory` together now fails with 53200.
