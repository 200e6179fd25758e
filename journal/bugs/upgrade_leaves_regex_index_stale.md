# After the upgrade, an index on a regular expression missed rows

**Found by** an independent, model-run test of the upgrade from 0.3.0.

**Symptom.** A unique index on `substring(reference from '^(?:INV|INV-)(.*)$')` missed rows, returned deleted ones and admitted duplicates.

**Cause.** [The new rules](regex_dialect_differences.md) also applied to expressions whose results had been stored.

**Fix.** A stored call records that it has the new rules. One without that mark is decoded as another function, which has RE2's rules, so it
equals no new expression and its index serves no lookup. A plain sequence of repeated character sets has the same results under both rules,
and is decoded as the new function. Marking the indexes invalid was rejected: that would drop their uniqueness.

**Test.** `CatalogTest.StoredRegularExpressionsKeepTheRulesOfTheirRelease`. The report's script also passed on data of c19c3e76.

**Cost.** Until such an index is created again, lookups scan and `ON CONFLICT` cannot name its expression. A dump restores with the new
rules.
