# A chunk that no peer could deliver kept a new copy filling

**Found by** an independent, model-run test of switchovers and repair.

**Symptom.** The writer's site dropped large packets, one commit reached only its two copies, and a node of another site died. Writes stayed
refused.

**Cause.** A new copy was filling until it had the highest SCL of any peer that answered, including chunks above VDL.

**Fix.** It needs the lower of that SCL and VDL. This decides only when the controller promotes it: steps 3 and 4 of the membership change
still require every possible commit (I10).

**Test.** The script of this name, which failed before.
