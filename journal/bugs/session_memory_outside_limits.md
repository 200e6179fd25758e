# One session could keep memory that no limit counted

## Found by

An independent, model-run test of the SQL layer.

## How it showed

A read-only connection grew the writer by 900 MiB with a few dozen requests: prepared statements with large intermediate
results, portals with large parameters, or statements with long `IN` lists.

## Cause

Only the numbers of statements and portals were limited. Plans kept their buffers, and portals their parameters, for
reuse.

## Fix

`RetainedMemory` counts an estimate for each named statement and named portal. Beyond 4 MiB in a session, that is
limited by `work_memory` and charged to `total_work_memory`. A portal frees large parameters when its execution ends.
Once the buffers that executions have left in a session's plans exceed 4 MiB, `StatementTrimmer` discards those plans,
and their next execution plans again.

The three requests now add 32, 103 and 81 MiB, and the last two end with 53200.

The copies of the settings that savepoints keep count too, and a setting's value has the limit of any value, 1 MiB. Before that,
100,000 savepoints could each keep a `search_path` of any length.

## Test

`tests/unit/sql/retained_memory_test.cc`, and the script of this name in `tests/cases`.

## Cost

A session with more than 260 MiB of named statements, portals and savepoints gets 53200. Statements that handle values of megabytes
are planned again more often. Each execution adds a reference count and a sum of a few buffer sizes.
