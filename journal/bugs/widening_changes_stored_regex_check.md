# Widening a column gave its stored check the new regular expression rules

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** After `ALTER email TYPE varchar(255)`, a check of 0.3.0 failed every write with 2201B, or was violated by stored rows.

**Cause.** A change of type prints each expression and binds it again, which dropped [the mark of its
rules](upgrade_leaves_regex_index_stale.md).

**Fix.** `KeepLegacyRules` carries the rules over, for checks, defaults and indexes.

**Test.** `CatalogTest.StoredRegularExpressionsKeepTheRulesOfTheirRelease`. The report's script also passed on data of c19c3e76.

**Cost.** None.
