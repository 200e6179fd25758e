# An unsupported statement after COMMIT left half of a query string committed

## Found by

An independent, model-run test of the SQL layer.

## How it showed

`BEGIN; UPDATE ...; COMMIT; ALTER TABLE ... ADD COLUMN ...` failed with 0A000 after its update had committed.

## Cause

The check before a string runs only planned the session commands. Schema changes and settings are analyzed when they
execute, and data statements were skipped because they may need an earlier statement's table.

## Fix

`FeatureChecker` analyzes every statement after the first `COMMIT`, with no lock. It keeps the tables that the string
creates and drops, with its rollbacks, on top of the current catalog. Schema changes expose the steps that change
nothing, and `SET` is applied and undone. Errors other than 0A000 are left to the execution.

A 0A000 that depends on a value at run time, such as the argument of `current_setting`, or on another session's
concurrent schema change, still comes when its statement runs. Its detail then says that an earlier transaction has
committed.

## Test

`tests/integration/test_sql_query_strings.py`.

## Cost

In a query string with statements after a `COMMIT`, those are planned twice.
