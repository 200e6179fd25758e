#!/usr/bin/python3
"""A comparison of a date with a timestamp counts as unable to fail, so it moves before its guard and gives 22008.

In the control, every date is within the range of a timestamp.
"""
from harness import Cluster, Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]


def check_filter_order(cluster: Cluster, is_control: bool) -> None:
    session = cluster.open_connection()
    day_count = 100_000 if is_control else 200_000_000
    session.run_query("CREATE TABLE events (id int PRIMARY KEY, day date)")
    session.run_query(f"INSERT INTO events VALUES (1, date '2020-01-01' + {day_count}), (2, '2020-01-02')")
    result = session.run_query("SELECT id FROM events WHERE day < CURRENT_DATE AND day < timestamp '2030-01-01'",
                               check=False)
    if result.rows != [("2",)]:
        raise Fault([("2",)], result.sqlstate or result.rows)


run_case(check_filter_order, settings=SETTINGS)
