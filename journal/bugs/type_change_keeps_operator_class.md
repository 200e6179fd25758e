# A change of type kept an operator class

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** The index's definition could not be restored.

**Cause.** Only `CREATE INDEX` checked the class.

**Fix.** `CheckKeyTypes` does, for both statements. A default class is dropped, as in PostgreSQL.

**Test.** `schema/type_change_keeps_operator_class`, and `schema_edge_cases.sql`.

**Cost.** None.
