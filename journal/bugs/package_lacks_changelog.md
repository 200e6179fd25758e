# The package lacked the upgrade steps

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** The installed manual linked to `CHANGELOG.md` and `README.md`, which were not installed.

**Cause.** Only `docs/` was installed.

**Fix.** Both are installed, with the manual in `docs/` beside them, so that the links resolve.

**Test.** `test_installed_manual_includes_upgrade_steps`.

**Cost.** The manual has moved to `/usr/share/doc/hexad/docs`.
