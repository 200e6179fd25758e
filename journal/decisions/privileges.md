# Privileges and the audit log

**Problem.** Any read-write user could drop any table, and only a failed login left a line in the log. A payments processor's audit requires both to change.

## Who is restricted

Users are in etcd, so that logins work without the volume. Owners and grants must be in the catalog, so that they are transactional and restored with the data.

| Option | Verdict |
|---|---|
| Every new user starts without privileges, as in PostgreSQL | Breaks scripts that follow the manual of 0.2, where `hexad user create` gives full access |
| A user is restricted once the catalog has a role of its name | `DROP ROLE`, or a restore to an earlier time, would make it a superuser |
| A flag on the user's record | Chosen. No SQL statement can change it, and existing users keep their access |

## When a statement is checked

A check while planning is simplest, but a plan outlives `SET ROLE` and `REVOKE role`, and sessions share plans. So the binder only lists what the plan needs of each table,
and a restricted session checks that list after it has locked the tables. The result is kept until the catalog or the role changes. An unrestricted session pays one branch.

Schema changes are checked where they lock an object, and ownership is the default there. A statement that forgets its check is therefore too strict, and never too lax.

An identity column's `nextval` needs no privilege. The first attempt marked that call in `Expression::value`, which is also where each call leaves its last result: any `nextval`
would have passed from its second row on. Reading the evaluator showed that before any test ran. The mark is now a field of its own.

## What is logged

A statement's own text can hold values, in a default or a check. The lexer's tokens are logged instead, with each literal replaced. They are computed once for a query string,
so a migration with thousands of statements stays linear.

`tests/integration/test_sql_privileges.py` applies random grants to Hexad and PostgreSQL, and compares the outcomes of 60 statements under each role, and `pg_dump`'s grants.
