# A restore removed U+FEFF from an enum value

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** If a dump's first value was an enum label that starts with U+FEFF, the restore stored another label, or failed.

**Cause.** [The rule for dumps](copy_stores_byte_order_mark.md) covered only string columns.

**Fix.** It covers enum columns too.

**Test.** `reports/restore_drops_u_feff_of_enum`.

**Cost.** None.
