# The simulator exceeded its fault budget after a temporary directory

**Symptom.** Seed 56009699 of commit 9b6b857 stayed closed, with four of nine log copies lost in three sites. No other of 10,000 seeds failed.

**Verdict.** The simulator exceeded the fault model. Hexad was right to stay closed, and lost no commit.

| Virtual time, s | Event |
|---|---|
| 4.7 | Sites a and c start on empty temporary directories. The log segment has voters, but is not in use yet |
| 5.8 | The nodes stop, and their real directories return. etcd still names the temporary ones |
| 6.3 | The controller replaces three voters of the unused log segment, which needs no quorum, by copies on the registered directories |
| 6.9 | log-c0 starts and registers its real directory. The budget counts its voter as lost |
| 7.1 | log-a0 is still starting, so its voter matches its registration and is not counted. The budget allows a rollback of site b: two more votes |

**Fix.** A node counts as lost while a destroyed temporary directory is registered for it. With that, the seed's trace is identical up to the rollback, which is refused, and the seed passes.

Counting only the voters on such a directory would not do: the controller can place one after the budget has been spent.

**Test.** `FaultBudgetTest.DestroyedTemporaryDirectoryCountsAsLostUntilItsNodeRegistersAgain`.
