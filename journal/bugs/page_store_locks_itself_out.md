# A short-lived program could never become the writer again

**Found by.** An independent, model-run test of the volume library, on the unchanged programs of 0.2.0.

**Symptom.** From its 258th run on, each run of `examples/page_store` took a second longer. From the 317th, every run
gave up after 60 s.

**Cause.** Every run is a short term. The delay was measured from when the process first saw the lease, so neither a
pause between runs nor an earlier run's wait counted.

**Fix.** The lease carries the writer's wall clock, and the delay counts from it if that is earlier. A claim after ten
minutes without a writer is not counted. Runs in quick succession still slow down after 256, as each uses two of the
volume's epochs, but a run that gives up now shortens the next one's wait.

**Why no commit is at risk.** The delay only rations epochs. The waits for a silent writer and for lease reads still use
the server's own monotonic clock.

**Tests.** `ClaimDelayTest.DelayIsReportedAndContinuesAcrossRestarts` and
`ClaimAfterLongestDelayIsImmediateAndNotCounted`. Both fail with the old behaviour put back. They replace the script,
which took eight minutes and required that 264 runs in quick succession are not delayed at all. That still does not
hold, and `KnownIssue.ConsecutiveShortRunsAreDelayed` expects it to fail.

**Not fixed.** Exempting terms that end cleanly was examined and rejected. Such a term still uses two of the 262,143
epochs, so at the measured 1.8 s for each run, a loop would make the volume permanently unwritable in under three days.
Removing the delay needs wider epochs, which changes every stored LSN.

**Cost.** One more field in the lease, which 0.2.0 ignores. A server whose wall clock is ahead of the last writer's
waits that much less.
