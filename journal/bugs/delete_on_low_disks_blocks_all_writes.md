# On low disks, one DELETE exhausted every node for good

**Found by** an independent, model-run test of the storage node.

**Symptom.** With 66 MiB free on six 320 MiB disks and a reserve of 64 MiB, a `DELETE` of every seventh row committed. All nodes
then stayed exhausted with 16 MiB free, and refused `DELETE`, `TRUNCATE` and `DROP TABLE` too.

**Cause.** Each small record rewrites a whole page. Materialization ran down to a quarter of the reserve before any cleaning, although
appends stop at half. Cleaning then had an eighth of the reserve, 8 MiB, and needed the live pages of a file of up to 64 MiB.
It also gave up if the one file that it had selected did not fit.

**Fix.**

- A page file takes at most 1/32 of the reserve. With the default reserve that is the same 64 MiB as before.
- While a node is reclaiming, a materialization commits after two files instead of four. Under 7/8 of the reserve it then cleans
  until it is above that again, or has few dead images. Two files and one cleaned file are less than the 3/8 above exhaustion.
- While reclaiming, cleaning takes the emptiest file of any copy *that fits*, and measures the disk before each step. An idle node
  otherwise learns of freed space only every 2 s.

The file size is set at the start and not by the current level: files that were written while there was space must be cleanable
later, and the rule that merges small files would rewrite smaller ones endlessly. [Larger files](large_page_files_block_writes_on_low_disks.md) are split.

**Test.** `LowSpaceTest.SmallRecordsForManyPagesNeverExhaustALowNode` failed without the cleaning inside the job. `PageFileSizeTest` covers the size.
After the same `DELETE`, the original script showed 65 MiB free, and `DROP TABLE` committed.

**Cost.** A node with a reserve under 2 GiB, as on a disk under 8 GiB, has more and smaller page files. On a low node, materialization waits
for cleaning, which may copy many pages for each that it frees. No format or message changed, and no rule for deleting a file.
