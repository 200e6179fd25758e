# The scale of an indexed min or max is not a bug

Of 1.0 and 1.00, `min` returns 1.00 from a scan and 1.0 from an index. PostgreSQL 15 does both on the same rows: `enable_indexscan = off` gives
1.00, and `enable_seqscan = off` gives 1.0. Without those settings its statistics decide, so there is no one answer to match.

`test_minimum_of_equal_numerics_is_one_that_a_postgres_plan_returns` shows that, and that each of Hexad's plans agrees with the same plan there.
