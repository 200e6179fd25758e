# Status named a dead controller as the active one

**Found by** an independent, model-run test of network faults, as a lead.

**Symptom.** With two sites' nodes and the active controller dead, `hexad status` still printed that controller's name.

**Cause.** A standby reports the name in etcd's record.

**Fix.** The row says that no active controller replies. A later review of the known issues confirmed the same for the JSON and the
page's footer. `hexad status --json` now has an empty `active_controller` unless that controller replied, and the footer says that none
answers if the recorded one is among the unhealthy peers. A controller's own `/status.json` keeps the recorded name, beside `unhealthy_peers`.

**Test.** The script of this name, `StatusReportTest.JsonNamesActiveControllerOnlyIfItReplies` and
`test_page_does_not_name_dead_controller_as_active`, which failed before.

**Cost.** None.
