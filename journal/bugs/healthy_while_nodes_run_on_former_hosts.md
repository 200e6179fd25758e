# The status passed while moved nodes ran on their former hosts

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** `hexad status --wait` exited with 0, although nothing ran on the cluster file's hosts.

**Cause.** It never compared a node's registered address with the cluster file.

**Fix.** A node that is up on another host is a health problem, which names both hosts. The status page does not check this.

**Test.** `operator/healthy_while_nodes_run_on_former_hosts`.

**Cost.** After a change of several hosts, the wait passes only once all have moved.
