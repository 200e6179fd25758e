#!/usr/bin/python3
"""Session and utility statements whose result differs from PostgreSQL's. A refusal with 0A000 is accepted."""
import psycopg

from harness import Fault, run_case

# Each case is (statements, uses_pipeline, expected): a SQLSTATE, the first value of the last result, or "success".
CASES = [
    (["SELECT 1; VACUUM"], False, "25001"),
    (["SELECT 1; COMMIT; VACUUM"], False, "25001"),
    (["SELECT 1", "VACUUM"], True, "25001"),
    (["SELECT 1", "DISCARD ALL"], True, "25001"),
    (["SET TimeZone = 'europe/dublin'"], False, "success"),
    (["SET TIME ZONE 5.5", "SHOW TimeZone"], False, "<+05:30>-05:30"),
    (["SET work_mem = '64MB'"], False, "success"),
    (["SHOW transaction_deferrable"], False, "off"),
]


def get_outcome(dsn, statements, uses_pipeline):
    with psycopg.connect(dsn, autocommit=True) as connection:
        try:
            if uses_pipeline:
                with connection.pipeline():
                    cursors = [connection.execute(statement) for statement in statements]
            else:
                cursors = [connection.execute(statement) for statement in statements]
        except psycopg.Error as error:
            return error.sqlstate
        return cursors[-1].fetchone()[0] if statements[-1].startswith("SHOW") else "success"


def check_statements(cluster, _is_control):
    dsn = cluster.format_dsn()
    outcomes = [(case, get_outcome(dsn, *case[:2])) for case in CASES]
    if mismatches := [(case, actual) for case, actual in outcomes if actual not in (case[2], "0A000")]:
        raise Fault("PostgreSQL's results", mismatches)


run_case(check_statements)
