# A deposition executed the library's host program again

**Found by** an independent, model-run test that built another engine on the library.

**Symptom.** After a switchover the host started again from `main`, and repeated an `INSERT`.

**Cause.** The writer's term always ended with `RestartProcess`, which suits only a server.

**Fix.** It does so only after `EnableAutomaticRestart`, which `hexad`'s daemons call. Otherwise the process continues, and the term stops its streams, its recovery and its
supervision. Writer calls then return `Unavailable`. The lease is revoked and the waits are aborted as before, so the deposed server acknowledges nothing, and another can claim the volume.

**Tests.** `LibraryMisuseTest.DeposedHostKeepsRunningAndAnotherServerTakesOver` and `HostThatIsDeposedDuringRecoveryStopsRecovering` failed before.
`test_deposed_host_is_not_executed_again` in tests/integration/test_library.py uses real processes.

**Cost.** A program that relied on the restart must call `EnableAutomaticRestart`. A deposed volume keeps its threads, its peer address and its polling of etcd until the process ends.
