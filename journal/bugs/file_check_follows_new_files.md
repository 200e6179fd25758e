# `hexad verify` did not end while a copy created files faster than they were checked

**Found by** seed 54008143 on e6774ce8, one of 10,000: "no progress in 30000 ms: server-1:1 did not reply in time". Commits continued throughout, and no data was at risk.

**Cause.** `CheckNextFile` visited a copy's page files and delta files by ascending number, with no upper bound. Under load, new delta files kept appearing ahead of the
position: on one node it advanced from file 186 to file 1,753 in 29 s, without leaving segment 0. Earlier verifications, whose callers had timed out, were in the same loop, and
shared the node's time. The scrubber uses the same function, with a pause after each file, so it too could stay in one copy. The order was the same in 6249e1ec.

**Fix.** Descending order. The work for a copy is then bounded by the files that exist when the pass reaches them. Later files are left to the next pass, as later WAL groups already were.
An upper bound in `FileCheckPosition` would do the same, but needs two more fields.

**Wrong guess.** That the lagging copy in the failure's report delayed the comparison. The first comparisons took about 1 s; a log of each request's position showed the rest.

**Test.** `DeltaFilesTest.FileCheckEndsWhileFilesAreCreatedFasterThanTheyAreChecked`.
