# A chunk that no peer could deliver kept a new copy filling

**Found by** an independent, model-run test of switchovers and repair.

**Symptom.** The writer's site dropped large packets, one commit reached only its two copies, and a node of another site died. Writes stayed
refused.

**Cause.** A new copy was filling until it had the highest SCL of any peer that answered, including chunks without a quorum.

**Fix.** Peers from which a fetch has timed out do not count, if the others are a read quorum. This decides only when the controller
promotes the copy: steps 3 and 4 of the membership change still require every possible commit (I10). Requiring no more than VDL was tried
first, and failed a second independent test with several segments.

**Test.** The script of this name and `core/unfetchable_tail_blocks_repair_of_idle_segment`, which failed before.

**Cost.** No change of a format or of the commit path.
