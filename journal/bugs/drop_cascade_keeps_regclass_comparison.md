# DROP TABLE ... CASCADE kept a check that compares with the table's regclass

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** `CHECK (source = 'orders'::regclass)` stayed with a dead OID, and refused rows.

**Cause.** A comparison relabels the constant as an `oid`, which is no dependency.

**Fix.** The type from before the relabeling counts too.

**Test.** `schema/drop_cascade_keeps_regclass_comparison`.

**Cost.** None.
