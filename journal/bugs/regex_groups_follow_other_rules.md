# Capture groups followed Perl's rules

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `regexp_replace('Mrs Smith', '^(Mr|Mrs) ?(.*)$', '\2')` gave `s Smith`.

**Cause.** RE2 makes only the whole match the longest. It divides it by Perl's preferences, and keeps groups of earlier iterations.

**Fix.** RE2 now only finds the match. `RegexGroupFinder` divides it by PostgreSQL's rules, by running the automaton of each part forwards
and that of the remainder backwards. Refusing ambiguous patterns would have refused most useful ones.

**Test.** `tests/cases/queries/regex_groups_follow_other_rules.py`, and `test_sql_regex.py`, which compares random patterns with PostgreSQL.
40,000 patterns with 12 texts each gave no difference.

**Cost.** Groups take more passes over the matched text. A few patterns, such as `(a|a*b)*`, take quadratic time, which is interruptible and
limited to 2^28 steps. Not timed.
