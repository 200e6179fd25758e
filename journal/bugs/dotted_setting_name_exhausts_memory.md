# A long dotted setting name took quadratic memory

**Found by** an independent, model-run test of [the relaxed nesting limit](nesting_limit_counts_characters_and_words.md).

**Symptom.** `SHOW a.a. ... .a` with 320 KB of text grew the server by 777 MiB. 0.2.0 refuses it with 54001.

**Cause.** Dots no longer counted as levels, and PostgreSQL's grammar keeps every prefix of such a name until the parse ends.

**Fix.** Every dot of a name but the first counts as a level again. A limit on the parts of one name was rejected: a quoted or
Unicode part would have restarted that count.

**Tests.** `ParserTest.RefusesLongDottedNames` and the script of this name, which both failed before.

**Cost.** A name of three parts counts as one more level.
