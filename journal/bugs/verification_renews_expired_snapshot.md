# With log nodes, `hexad verify` replaced an expired snapshot with another expired one

**Found by** one random seed in 1,000, in which replicas kept reattaching. That seed was not recorded. 400 seeds with a forced small backlog, small socket buffers
and a busy workload gave one verification that exceeded 10 s, and 13 that took over 1.5 s.

**Cause.** Each renewal of the snapshot took the commit LSN, waited up to `silence_timeout` until that was readable, and then used the LSN from *before* the
wait. Under redo pressure the age limit of snapshots falls below that wait, so the new snapshot had expired before its first request, eight times in a row.
A reattaching replica is not needed for this. It holds the minimum read point until its first report, which adds to the pressure, and the same overload makes it reattach.

**Fix.** Only the start of a comparison waits, and every snapshot is the readable LSN at that moment. Of those 14 seeds, seven still take over 1.5 s, and the slowest 6.2 s.

**Wrong guess.** That the waits merely made it slow. A first scenario with long mark intervals showed a factor of only 1.7, because the read point moves only at marks.

**Tests.** `VerificationProgressTest` failed with "8 snapshots in a row expired" for four seeds of four, after 12 to 21 s. It now takes 4 s.
