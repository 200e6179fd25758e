# No log voter was rebuilt between a drain of all log nodes and its switchover

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** Commits ran on eight voters indefinitely.

**Cause.** The planner placed nothing on a draining node, and all were draining.

**Fix.** While the segment is needed and every log node drains, it ignores that flag.

**Test.** `outages/draining_log_segment_is_not_rebuilt`.

**Cost.** None.
