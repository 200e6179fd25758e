# hexad verify skipped log nodes

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** It reported OK with a log node's manifest damaged.

**Cause.** It asked only nodes with a full voter of a data segment, as release 0.2.0 needed.

**Fix.** It asks every node that has a voter of any kind.

**Test.** `operator/verify_skips_log_nodes`.

**Cost.** `verify` needs every log voter to answer, as it needs every copy.
