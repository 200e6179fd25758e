# acldefault did not quote the owner's name

**Found by** an independent, model-run test of the engine.

**Symptom.** It gave `ledger-owner=arwdDxt/ledger-owner`. pg_dump then saw a difference from `relacl`, and for a removed owner wrote grants that did not restore.

**Cause.** It formatted the bare name.

**Fix.** It quotes the name with the function that `relacl` uses.

**Test.** `tests/cases/engine/acldefault_omits_quotes.py`, and `tests/cases/clients/dump_fails_after_owner_is_recreated.py`.

**Cost.** None.
