# acldefault did not quote the owner's name

**Found by** an independent, model-run test of the engine.

**Symptom.** It gave `ledger-owner=arwdDxt/ledger-owner`.

**Cause.** It formatted the bare name.

**Fix.** It quotes the name with the function that `relacl` uses.

**Test.** `tests/cases/engine/acldefault_omits_quotes.py`.

**Cost.** None.
