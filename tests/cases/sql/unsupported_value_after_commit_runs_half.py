#!/usr/bin/python3
"""A 0A000 that depends on a stored value follows an earlier COMMIT of its query string.

Usage: unsupported_value_after_commit_runs_half.py BINARY [control]. The control has the value as a literal.
"""
# xfail: known issue
from harness import Fault, run_case


def check_query_string(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE payments (id int); CREATE TABLE imports (amount text);"
                      "INSERT INTO imports VALUES ('NaN')")
    value = "'NaN'" if is_control else "amount"
    result = session.run_query(f"BEGIN; INSERT INTO payments VALUES (1); COMMIT; SELECT {value}::numeric FROM imports",
                               check=False)
    outcome = (result.sqlstate, session.get_value("SELECT count(*) FROM payments"))
    if outcome not in ((None, "1"), ("0A000", "0")):
        raise Fault("success, or 0A000 and no row", f"(sqlstate, row_count)={outcome}")


run_case(check_query_string)
