"""Reads on a writer whose clocks have stopped, and the time to replace a writer whose process has ended."""

import math
import time
from pathlib import Path

import psycopg
import pytest

FAKETIME_LIBRARIES = sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
# After the successor's changes, each gives another result than on the old writer's data.
QUERIES = [
    "SELECT value FROM register WHERE id = 0",
    "SELECT value FROM register WHERE id = 0 FOR UPDATE",
    "BEGIN; UPDATE register SET value = value + 1 WHERE id = 1 RETURNING value",
    "INSERT INTO register VALUES (2, 0)",
    "SELECT * FROM new_table",
]


def query_resumed_writer(create_cluster, monkeypatch, tmp_path):
    """Suspends the writer as a hypervisor does, commits on its successor, and returns the SQLSTATEs of QUERIES."""
    if not FAKETIME_LIBRARIES:
        pytest.skip("libfaketime is not installed")
    cluster = create_cluster(netns=True, nodes_per_site=2, settings={"server.lease_reads": False})
    offset_file = tmp_path / "clock_offset"
    offset_file.write_text("+0")
    cluster.change_processes("local", "kill", "server")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(FAKETIME_LIBRARIES[0]))
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_file))
        patch.setenv("FAKETIME_NO_CACHE", "1")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "0")
        # Otherwise mimalloc reads the clock while libfaketime allocates, and the two deadlock.
        for option in ("ALLOW_DECOMMIT", "DECOMMIT_DELAY", "SEGMENT_DECOMMIT_DELAY"):
            patch.setenv(f"MIMALLOC_{option}", "0")
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
        cluster.start_processes("server-a1")
    assert cluster.wait_for_writer() == "server-a1"
    cluster.start_processes("server")
    cluster.wait_until_healthy()
    cluster.open_connection().execute(
        "CREATE TABLE register (id int PRIMARY KEY, value int); INSERT INTO register VALUES (0, 1), (1, 1), (2, 1)")
    connections = [cluster.open_connection("server-a1").pgconn for _ in QUERIES]

    pause_time = time.monotonic()
    cluster.pause_processes("server-a1")
    # So that no message tells the old writer of its successor.
    cluster.partition_site("a")
    cluster.open_connection(cluster.wait_for_writer(excluded_name="server-a1")).execute(
        "UPDATE register SET value = 2; DELETE FROM register WHERE id = 2; CREATE TABLE new_table (id int PRIMARY KEY)")
    for connection, query in zip(connections, QUERIES):
        connection.send_query(query.encode())
    offset_file.write_text(f"-{math.floor(10 * (time.monotonic() - pause_time)) / 10}")
    cluster.resume_processes("server-a1")

    sql_states = []
    for connection in connections:
        results = list(iter(connection.get_result, None))
        errors = [result for result in results if result.status == psycopg.pq.ExecStatus.FATAL_ERROR]
        # A lost connection has no SQLSTATE.
        sql_states.append((errors[0].error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"08006").decode()
                          if errors and not any(result.ntuples for result in results) else "00000")
    return sql_states


def test_writer_with_stopped_clocks_reveals_nothing(create_cluster, monkeypatch, tmp_path):
    sql_states = query_resumed_writer(create_cluster, monkeypatch, tmp_path)
    assert set(sql_states) <= {"08006", "08007", "57P03"}, sql_states


def test_killed_writer_is_replaced_without_timeout(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    cluster.change_processes("local", "kill", "server-a1")
    successor = cluster.wait_for_writer(excluded_name="server-a1")
    assert any("writer server-a1 has exited" in cluster.read_log(name) for name in cluster.list_names("server"))
    load.wait_for_commits()
    load.finish_and_verify()
    assert cluster.wait_until_healthy()["writer"] == successor
