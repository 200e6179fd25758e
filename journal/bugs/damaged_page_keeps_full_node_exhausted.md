# One damaged page kept an exhausted node full

**Found by** an independent, model-run test of [the fix for full nodes](full_node_never_frees_dropped_data.md).

**Symptom.** An exhausted node found a damaged page. It never repaired it, and never freed a table that was dropped afterwards.

**Cause.** A circular wait. Repair stopped at the same free space as the transfer that had filled the disk. Cleaning and the fetching of shrunken
images skipped every copy that had a damaged page.

**Fix.** Page repair may use the reserve down to 5/32, which leaves cleaning the space for one file. A damaged file is copied with cleaning's own space,
as it is freed at once. Shrunken images are fetched despite damaged pages. A reclaiming node cleans the files of such a copy that have no damaged page.

**Tests.** `LowSpaceTest.ExhaustedNodeRepairsADamagedPageAndIndex` and `ExhaustedNodeFreesPagesAlthoughMoreAreDamagedThanItCanRepair`. Both failed without the change.

**Cost.** None found. No format or message changed.
