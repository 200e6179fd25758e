# `hexad status` did not name the certificate error of a storage node

**Found by** an independent, model-run test of the checks in `init` and `status`.

**Symptom.** A running node with an expired certificate was listed as `refusing`, without the documented warning.

**Cause.** The command took the state of nodes from a controller, and did not contact them.

**Fix.** It sends a status request to each `refusing` node, and includes certificate errors in the warning.

**Test.** The script of this name, which failed before.

**Cost.** At most 2 s, and only while a node is `refusing`.
