# The simulator's phase without faults began during a switchover

**Found by** the simulator, seed 15048723 at commit f16ce59.

**Symptom.** A write got 57P03 in the phase in which no fault may explain an error.

**Cause.** The check was wrong. The operator had requested a switchover 1.5 s earlier, and the successor accepted it only in that phase.
A writer that hands over refuses writes, as documented.

**Fix.** `RequireNoPendingSwitchover` precedes that phase, and fails if a request is neither refused nor finished in 30 s. The errors
that the phase allows are unchanged. Later commits changed the seed's schedule, so it does not replay the failure.
