# `status --wait` passed with crashing controllers, and status hid a rebuild without disk space

**Found by.** Independent, model-run tests of the operator's tools and of full disks.

| Symptom | Cause | Fix |
|---|---|---|
| `status --wait` passed while two of three controllers exited at every start, so a rolling restart went on | It asked only for an active controller | Every controller must reply, and have read the active one's name from etcd |
| While a rebuild waited for disk space, status said "no command is needed", "wait for the repair", or nothing | No rule matched repairs with their nodes' space | The first line names the nodes and the remedy |

**Tests.** `operator/healthy_while_controllers_crash` and `StatusWaitTest.RebuildThatWaitsForDiskSpaceIsNamed`, which failed before.

**Cost.** `status --wait` fails while any controller is down. One that works between its crashes is
[another bug](healthy_while_controller_crashes.md). A rebuild is named from the moment that its node is low, slightly before it stops.
