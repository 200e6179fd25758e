# Idle sessions kept their last statement's parse tree and plan

## Found by

An independent, model-run load test.

## How it showed

100 pooled sessions each ran one `INSERT` of 20,000 rows and stayed idle. The writer then used more than twice the sum
of its memory limits.

## Cause

The unnamed portal and the unnamed statement kept their syntax and plan until the next query. Each parse cache could
also keep one tree of up to 8 MiB.

## Fix

A closed portal releases its statement. Between transactions, an unnamed statement above 1 MiB keeps only its text, and
is parsed and planned again if it is bound again, in the time zone of its last planning. Cached trees beyond a session's
512 KiB share an eighth of `total_work_memory`, and are not cached when that is used up.

Charging unnamed statements to `total_work_memory` was rejected, because idle sessions would then make others'
statements fail. The trees and plans of running unnamed statements are therefore still bounded only by the limits of the
query text.

With limits that add up to 512 MiB, the writer's RSS with the 100 idle sessions is now 592 MiB, and 309 MiB after they
close.

## Test

`IdleSessionKeepsOnlyTheTextOfALargeUnnamedStatement` in `tests/unit/sql/retained_memory_test.cc`, and the script of
this name in `tests/cases`.

## Cost

A large unnamed statement that is bound in a later transaction than its Parse is parsed again.
