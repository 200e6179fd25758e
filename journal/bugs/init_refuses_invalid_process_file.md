# `hexad init` failed on a controller's invalid `process.toml` instead of regenerating it

**Found by.** An independent, model-run test of the fixes to the operator's tools. A regression that was never released.

**Symptom.** After a mistyped key or a truncation in that file, `init` and `certificates renew` ended with its parse error.

**Cause.** The layout check reads the previous layout from the newest controller's file, and let the error pass.

**Fix.** `LoadGeneratedConfig` skips a file that does not parse or has an invalid topology, and takes the next controller's.

**Test.** `operator/init_refuses_damaged_process_file`, which failed before.

**Cost.** If every controller's file is invalid, the layout is [checked only if etcd answers](init_skips_layout_check.md).
