# A jump of the writer's clock deposed it while etcd was down

**Found by** an independent, model-run test of a recorded history.

**Symptom.** With etcd and a site down, a jump of 3 s made the writer step down although four copies answered. Nothing committed until etcd
returned.

**Cause.** The jump timed out the append streams for 30 ms, and the grace period of 1 s counted from the last check before the jump.

**Fix.** Each check that finds the writer isolated counts as one monitoring period at most. A deadline from the first such check was not
enough: a second independent test passed it with two jumps. Stepping down only sends clients elsewhere; fencing and the leadership rounds
(I8, I9) do not depend on it.

**Test.** `clients/clock_jump_without_etcd_deposes_writer`, which failed before.

**Cost.** An isolated writer whose thread is stalled steps down later.
