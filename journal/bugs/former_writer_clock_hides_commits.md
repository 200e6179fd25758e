# A writer with a fast clock hid its successor's commits

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After two seconds of a writer that was 30 minutes ahead, every target of the next 30 minutes gave the state before it.

**Cause.** Times were forced to rise.

**Fix.** Seal times are kept, and a fall begins a new range. Resolving a target in the newest range that has it was rejected: after a writer
whose clock was behind, that gives commits from much later. A time that two ranges have is refused instead, and `backup status` lists such
times. To keep them few, the catalog records steps of over 5 s, and a range is split at one that another range overlaps. The backup's age is
at least the monotonic time since its latest point changed, so a time in the future cannot silence the alert.

**Test.** `backup/former_writer_clock_hides_commits.py`, `WrongClockTest` with eight offsets, and `BackupUnderFaults`.

**Cost.** A failover to a writer whose clock is behind by more than the failover took shows as a gap. Format: `idle_spans`. Not timed.
