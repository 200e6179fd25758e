#!/usr/bin/python3
"""A REPEATABLE READ report beside the ledger load becomes much slower once its snapshot is old.

Usage: long_report.py HEXAD_BINARY
One transaction on the writer and one on a replica repeat `SELECT sum(balance) FROM accounts` for REPORT_SECONDS. Each
scan is compared with one at a new snapshot. The issue shows as a ratio above MAX_SLOWDOWN, which grows with the
snapshot's age, or as 72000. A wrong sum or any other error gives exit status 2.
"""
# xfail: known issue
import subprocess
import sys
import threading
import time

import psycopg

from harness import LocalCluster, format_up_arguments, print_log


def time_statement(connection, statement, parameters=None):
    """Returns the duration in seconds, and the first row, the command tag or the error."""
    start_time = time.monotonic()
    try:
        cursor = connection.execute(statement, parameters)
        result = cursor.fetchone() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        result = f"ERROR {error.sqlstate} {str(error)[:220]}"
    return round(time.monotonic() - start_time, 2), result


REPORT_SECONDS = 400
MAX_SLOWDOWN = 10
OLD_VERSION_METRIC = "hexad_engine_old_version_reads_total"
QUERY = "SELECT count(*), sum(balance) FROM accounts"


def run_report(cluster, server, outcomes, bug_found):
    report_connection, reference_connection = cluster.open_connection(server, 30), cluster.open_connection(server, 30)
    reference_connection.execute(QUERY)
    report_connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    start_time, max_slowdown, error = time.monotonic(), 0, None
    while not bug_found.is_set() and time.monotonic() - start_time < REPORT_SECONDS:
        age_seconds = round(time.monotonic() - start_time)
        initial_read_count = cluster.get_metrics(server)[OLD_VERSION_METRIC]
        report_seconds, result = time_statement(report_connection, QUERY)
        read_count = int(cluster.get_metrics(server)[OLD_VERSION_METRIC] - initial_read_count)
        reference_seconds = time_statement(reference_connection, QUERY)[0]
        print_log(
            f"{server} age_seconds={age_seconds} report_seconds={report_seconds} reference_seconds={reference_seconds}",
            f"old_version_read_count={read_count}",
            result,
        )
        if result == (1_000_000, 0):
            max_slowdown = max(max_slowdown, report_seconds / max(reference_seconds, 0.01))
        else:
            error = f"{str(result)[:11]} at {age_seconds} s"
        if error or max_slowdown > MAX_SLOWDOWN:
            bug_found.set()
        bug_found.wait(10)
    outcomes[server] = {"max_slowdown": max_slowdown, "error": error}


SETTINGS = ("storage.redo_memory=1GiB", "storage.retained_wal_size=64MiB")
LOAD_FLAGS = (f"--rate=20000 --duration={REPORT_SECONDS + 40} --connections=8 --threads=1 --pipeline-depth=8 "
              "--distribution=uniform --live-entries=200000")
with LocalCluster(format_up_arguments(SETTINGS, nodes_per_site=2, replicas=2, cache_size="512MiB")) as cluster:
    command = [cluster.binary, "bench", "--dsn", cluster.dsn, *LOAD_FLAGS.split()]
    cluster.extra_processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(15)
    outcomes, bug_found = {}, threading.Event()
    threads = [threading.Thread(target=run_report, args=(cluster, server, outcomes, bug_found))
               for server in ("server-a1", "server-b1")]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
print(outcomes)
if any(outcome["error"] and not outcome["error"].startswith("ERROR 72000") for outcome in outcomes.values()):
    sys.exit(2)
sys.exit(bug_found.is_set())
