"""One open snapshot pushes redo beyond redo_memory. Each page read then reads and decodes that redo from the WAL.

The control has the same load and snapshot, and a cache that holds the table, so the writer reads no page.
"""
# xfail: known issue
import os
import random
import threading
import time

from cases.support.local_cluster import format_up_arguments
from cases.support.script import print_log
from cases.support.sql_sessions import Cluster, copy_rows, run_case, run_statement

ROW_COUNT = 50_000
VALUE_COUNT = 1000
VALUE_BYTES = 1900
WRITER_COUNT = 8
ROWS_PER_UPDATE = 200
PHASE_DURATION_S = 10
REDO_MEMORY_MIB = 32
MAX_NODE_MIB = 400


def load_tables(connection):
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    connection.execute("CREATE TABLE bodies (id int PRIMARY KEY, body bytea)")
    copy_rows(connection, "bodies", VALUE_COUNT, lambda key: f"{key}\t\\\\x{os.urandom(VALUE_BYTES).hex()}\n", 1000)
    copy_rows(connection, "documents", ROW_COUNT, lambda key: f"{key}\t{'x' * VALUE_BYTES}\n", 5000)


def format_update(writer_number):
    ids = ",".join(map(str, random.sample(range(writer_number, ROW_COUNT, WRITER_COUNT), ROWS_PER_UPDATE)))
    return (f"UPDATE documents SET body = bodies.body FROM bodies WHERE documents.id IN ({ids}) "
            f"AND bodies.id = (documents.id + {random.randrange(VALUE_COUNT)}) % {VALUE_COUNT}")


def run_phase(cluster, writers):
    """Returns the largest node's peak memory in MiB, the number of updates, and the longest update's duration."""
    deadline, latencies_s = time.monotonic() + PHASE_DURATION_S, []

    def send_updates(writer_number, connection):
        while (start_time := time.monotonic()) < deadline:
            run_statement(connection, format_update(writer_number))
            latencies_s.append(time.monotonic() - start_time)

    threads = [threading.Thread(target=send_updates, args=arguments) for arguments in enumerate(writers)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    peak_mib = max(cluster.get_resident_bytes(name, "VmHWM") for name in cluster.list_names("storage")) >> 20
    print_log(f"peak_node_mib={peak_mib} update_count={len(latencies_s)} max_latency_s={max(latencies_s):.1f}")
    return peak_mib, len(latencies_s), max(latencies_s)


def measure_phases(binary, cache_size):
    """Returns the results of run_phase before and after one session has opened a snapshot."""
    settings = [f"storage.redo_memory={REDO_MEMORY_MIB}MiB", "storage.retained_wal_size=32MiB",
                "storage.max_replay_size=128MiB", "server.session_thread_count=2"]
    arguments = ["--log-nodes", *format_up_arguments(settings, nodes_per_site=2, replicas=0, cache_size=cache_size)]
    with Cluster(arguments, binary) as cluster, cluster.open_connection() as connection:
        load_tables(connection)
        writers = [cluster.open_connection() for _ in range(WRITER_COUNT)]
        first_result = run_phase(cluster, writers)
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.execute("SELECT count(*) FROM bodies")
        return first_result, run_phase(cluster, writers)


def find_fault(binary, is_control):
    _, (peak_mib, _, latency_s) = measure_phases(binary, "256MiB" if is_control else "32MiB")
    if peak_mib > MAX_NODE_MIB:
        return f"with redo_memory={REDO_MEMORY_MIB}MiB a node took {peak_mib} MiB, and an update {latency_s:.1f} s"
    return None


run_case(find_fault)
