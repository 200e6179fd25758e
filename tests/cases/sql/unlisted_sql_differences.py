#!/usr/bin/python3
"""Rare statements whose rows or SQLSTATE differ from PostgreSQL 15's, and that docs/sql.md does not list.

Usage: unlisted_sql_differences.py BINARY [control]. The control runs the usual forms. 0A000 counts as correct.
"""
from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
EXPECTED_RESULTS: dict[str, object] = {
    "SELECT count() FROM items": "42809",
    "INSERT INTO items VALUES (1) ON CONFLICT (id DESC) DO NOTHING": "42P10",
    "INSERT INTO items VALUES (1) ON CONFLICT ON CONSTRAINT positive_id DO NOTHING": "42809",
}
EXPECTED_CONTROL_RESULTS: dict[str, object] = {
    "SELECT count(*) > 0 FROM information_schema.tables": [("t",)],
    "SELECT item.id FROM items item": [],
    "INSERT INTO items VALUES (1) ON CONFLICT (id) DO NOTHING": [],
}


def check_statements(cluster: Cluster, is_control: bool,
                     expected_results: dict[str, object] = EXPECTED_RESULTS) -> None:
    session = cluster.open_connection()
    session.run_query("CREATE TABLE items (id int PRIMARY KEY CONSTRAINT positive_id CHECK (id > 0))")
    failures = []
    for query, expected in (EXPECTED_CONTROL_RESULTS if is_control else expected_results).items():
        result = session.run_query(query, check=False)
        actual = result.sqlstate or result.rows
        if actual not in (expected, "0A000"):
            failures.append((query, actual))
    if failures:
        raise Fault("PostgreSQL's results", failures)


if __name__ == "__main__":
    run_case(check_statements, settings=SETTINGS)
