# Refused transactions left their reads to the next one

**Found by** the large ledger on 600 nodes at 83463237, with a site down and a node killed.

**Symptom.** Writes were refused for 2.1 s, as they must be. In the three seconds after that, 242, 1,091 and 5,835 transactions committed, against 12,400 offered, which more than doubled the backlog.
On one machine with 60 nodes, the writer read 23,000 pages in a second of refusals, and then 393, 78, 72, 60, 64 and 32 for each commit in successive seconds, instead of 15.

**Cause.** The server announces the keys of a pipeline's statements, and the first statement that needs one looks them all up. A refusal precedes that, so the keys stayed, and those of the next transaction were added.
At 128 keys their pages were read without admission. When the refusals ended, each of the 2,048 sessions held about 64 useless keys, and waited for admission to read them. Any error before the first lookup did the same.

**Fix.** An error discards the keys that have not been looked up.

**Test.** `test_failed_transactions_leave_no_reads`: 20 failed transactions caused 400 reads, and now cause none.

**Cost.** None. The fix has not run on separate machines.
