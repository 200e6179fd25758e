# `NOWAIT` failed while `ON CONFLICT DO NOTHING` examined a row through a unique key

**Found by** an independent, model-run test of [the earlier fix](nowait_fails_on_unlocked_row.md).

**Symptom.** While other sessions repeated such an `INSERT` for an existing secondary key, `FOR UPDATE NOWAIT` got 55P03 within about 300 attempts.

**Cause.** Only an owner's last lock was marked as provisional. The statement locks the row and then its index entry, which replaced the row's mark.

**Fix.** The last two locks are marked.

**Test.** `LockTest.NoWaitRequestWaitsForARowThatIsProvisionallyLockedBeforeItsIndexEntry` failed without the fix. The original script has this
name in `tests/cases`.

**Cost.** One more store for each provisional lock.
