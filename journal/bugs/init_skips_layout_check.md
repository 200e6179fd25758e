# `hexad init` skipped the layout check if no controller's process file was valid

**Found by** an independent, model-run test.

**Symptom.** It accepted five members for six voters.

**Cause.** An unknown previous layout counted as a new cluster.

**Fix.** If `admin/` exists, it asks etcd, and warns if etcd does not answer.

**Test.** `operator/init_skips_layout_check_with_invalid_controller_files`, which failed before.

**Cost.** Up to 20 s in that state without etcd.
