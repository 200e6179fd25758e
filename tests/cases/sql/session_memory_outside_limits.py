#!/usr/bin/python3
"""One read-only connection retains server memory that no limit counts: in expression results, portals and plans.

Usage: session_memory_outside_limits.py BINARY [control]. The control uses the unnamed statement and the unnamed portal.
Each scenario stops at the first error, or once the writer's RSS has grown by more than MAX_GROWTH_MIB.
"""
import time

from harness import Fault, encode_bind, encode_execute, encode_parse, get_rss_mib, run_case

SETTINGS = [
    "server.work_memory=64MiB",
    "server.total_work_memory=128MiB",
    "server.total_transaction_memory=128MiB",
    "server.total_input_memory=128MiB",
]
# 1.5 times the sum of the cache and the three total_*_memory limits.
MAX_GROWTH_MIB = 768
LARGE_VALUE = "x" * 1_000_000


def retain_expression_results(connection, name):
    query = "SELECT " + ", ".join(f"$1 || '{index}' = ''" for index in range(25))
    return connection.run_messages(
        encode_parse(name, query), encode_bind("", name, [LARGE_VALUE]), encode_execute(""), check=False
    )


def retain_portal_parameters(connection, name):
    connection.run_query("BEGIN")
    query = "SELECT " + ", ".join(f"${index + 1} = ''" for index in range(30))
    return connection.run_messages(encode_parse("", query), encode_bind(name, "", [LARGE_VALUE] * 30), check=False)


def retain_plans(connection, name):
    return connection.run_messages(
        encode_parse(name, "SELECT $1::int IN (" + ",".join(["1"] * 100_000) + ")"), check=False
    )


def check_memory(cluster, is_control):
    credentials = cluster.create_read_only_user()
    failures = []
    for run_scenario in (retain_expression_results, retain_portal_parameters, retain_plans):
        connection = cluster.open_connection(**credentials)
        pid = cluster.get_pid()
        initial_mib = get_rss_mib(pid)
        for request_count in range(1, 61):
            result = run_scenario(connection, "" if is_control else f"name_{request_count}")
            if result.sqlstate or get_rss_mib(pid) - initial_mib > MAX_GROWTH_MIB + 128:
                break
        if result.sqlstate and result.sqlstate[:2] not in ("53", "54"):
            raise RuntimeError(f"{run_scenario.__name__} failed with {result.sqlstate}: {result.message}")
        time.sleep(3)
        growth_mib = get_rss_mib(pid) - initial_mib
        outcome = (
            f"{run_scenario.__name__}: growth_mib={growth_mib} request_count={request_count} sqlstate={result.sqlstate}"
        )
        print(outcome)
        if growth_mib > MAX_GROWTH_MIB:
            failures.append(outcome)
        # A new process, so that the next scenario cannot reuse freed memory.
        cluster.run_command("local", "kill", "server")
        cluster.run_command("local", "up")
    if failures:
        raise Fault(f"53200, 54000 or an RSS growth of at most {MAX_GROWTH_MIB} MiB", "; ".join(failures))


run_case(check_memory, settings=SETTINGS)
