#!/usr/bin/python3
"""Each fetch from a named portal visits every key of its IN list, so reading the portal takes quadratic time.

Usage: cursor_over_in_list_takes_quadratic_time.py BINARY [control]
The control uses the unnamed portal twice.
"""
import os

from harness import Fault, encode_bind, encode_execute, encode_parse, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
ROW_COUNT = 100_000
BATCH_SIZE = 500
MAX_DURATION_RATIO = 8
# CPU time is counted in ticks of 10 ms.
MIN_BASELINE_S = 0.2


def get_user_cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as file:
        return int(file.read().rpartition(")")[2].split()[11]) / os.sysconf("SC_CLK_TCK")


def measure_fetch_seconds(connection, portal, pid):
    query = f"SELECT id FROM payments WHERE id IN ({','.join(map(str, range(ROW_COUNT)))})"
    connection.run_query("BEGIN")
    connection.run_messages(encode_parse("", query), encode_bind(portal, ""))
    start_time = get_user_cpu_seconds(pid)
    row_count = sum(len(connection.run_messages(*[encode_execute(portal, 1)] * BATCH_SIZE).rows)
                    for _ in range(ROW_COUNT // BATCH_SIZE))
    duration_s = get_user_cpu_seconds(pid) - start_time
    connection.run_query("ROLLBACK")
    if row_count != ROW_COUNT:
        raise RuntimeError(f"expected row_count={ROW_COUNT}, got {row_count}")
    return duration_s


def check_duration(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("CREATE TABLE payments (id int PRIMARY KEY)")
    connection.run_query("INSERT INTO payments VALUES " + ",".join(f"({n})" for n in range(ROW_COUNT)))
    baseline_s = max(measure_fetch_seconds(connection, "", cluster.get_pid()), MIN_BASELINE_S)
    duration_s = measure_fetch_seconds(connection, "" if is_control else "p", cluster.get_pid())
    outcome = f"duration_s={duration_s:.2f} baseline_s={baseline_s:.2f}"
    print(outcome)
    if duration_s > MAX_DURATION_RATIO * baseline_s:
        raise Fault(f"at most {MAX_DURATION_RATIO} times the unnamed portal's CPU time", outcome)


run_case(check_duration, settings=SETTINGS)
