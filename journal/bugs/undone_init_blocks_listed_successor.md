# An outdated `init` in a copy of the cluster directory blocked the listed successor

**Found by** an independent, model-run test of the fix for [abandoned moves](abandoned_move_stops_listed_processes.md).

**Symptom.** A name moved from host A to B. Before B's first start, `init` ran with the old cluster file in a copy of the directory. B
exited with "has moved from host B to A", even after another `init` in the current directory.

**Cause.** The copy recorded B's certificate as unlisted. The current directory had no reverted move, so its `init` did not contact etcd.
The fix for abandoned moves introduced this.

**Fix.** `init` reads the record of each name that moved earlier. If its certificate is unlisted, and neither current nor replaced, `init`
issues a new one and warns. Deleting the entry would be unsafe: either directory may be the outdated one, and the target of a move that
really was abandoned would then stop the listed process.

**Tests.** The script of this name, which failed before, `outdated_init_keeps_move_abandoned` and `HostRecordTest`.

**Cost.** Once a name has moved, later runs of `init` take up to 3 s longer without etcd, and then skip the check. The successor needs the
new `credentials.pem`.
