# `status --wait` passed between the crashes of a controller

**Found by** a model-run test of what [an earlier fix](status_omits_controllers_and_rebuilds.md) had left open.

**Symptom.** The command passed right after a controller's fifth crash in ten seconds.

**Cause.** It needed only one reply from each controller, and nothing counted crashes.

**Fix.** A controller counts, in its boot directory, the consecutive runs that ended without a shutdown, and reports the count until it has
run for 60 s. From three on, as for `HexadProcessFlapping`, `status --wait` names it and waits. Elections and repair do not read the count.

**Test.** `clients/healthy_while_controller_crashes`, which failed before.

**Cost.** Up to 60 s of waiting after a crash loop has ended, unless the controller is restarted with SIGTERM. A new status field,
`recent_crash_count`. The command still passes before the third crash. The crashes of servers, nodes and etcd members are not counted; the alert covers them.
