# Status named a dead controller as the active one

**Found by** an independent, model-run test of network faults, as a lead.

**Symptom.** With two sites' nodes and the active controller dead, `hexad status` still printed that controller's name.

**Cause.** A standby reports the name in etcd's record.

**Fix.** The row says that no active controller replies. The JSON and the page's footer still give the recorded name.

**Test.** The script of this name, which failed before.

**Cost.** None.
