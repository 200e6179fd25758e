#!/usr/bin/python3
"""A cancel request ends the waiting commit of executemany(returning=True), and leaves psycopg 3.1 in pipeline mode.

Usage: NAME.py BINARY [control]. The commit waits behind undurable redo. The control does not flush its results.
"""
# xfail: known issue
import threading
import tomllib
import urllib.request
from pathlib import Path

import psycopg

from harness import Cluster, Fault, encode_query, run_case, wait_until

MAX_UNDURABLE_BYTES = 1 << 20
# The timeouts keep the writer from refusing writes, or ending connections, while storage is paused.
# With a second thread, a commit could be admitted while the blocker's append is counted but has yet to return.
SETTINGS = ["server.max_undurable_redo=1MiB", "server.silence_timeout=60s", "server.commit_timeout=120s",
            "server.session_thread_count=1"]
CANCEL_PERIOD_S = 0.2


def fetch_undurable_bytes(cluster: Cluster) -> float:
    port = tomllib.loads(Path(cluster.directory, "cluster.toml").read_text())["server"][0]["metrics_port"]
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=20) as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("hexad_undurable_bytes"))


def send_cancel_requests(connection: psycopg.Connection, stop_event: threading.Event) -> None:
    while not stop_event.wait(CANCEL_PERIOD_S):
        connection.cancel()


def check_cancellation(cluster: Cluster, is_control: bool) -> None:
    blocker = cluster.open_connection()
    blocker.run_query("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (0)")
    blocker.run_query("CREATE TABLE events (id int PRIMARY KEY, padding text)")
    values = ",".join(f"({index},'{'x' * 500}')" for index in range(4000))
    blocker.run_query(f"BEGIN; INSERT INTO events VALUES {values}")
    connection = psycopg.connect(cluster.format_dsn(), autocommit=True)
    stop_event = threading.Event()
    canceller = threading.Thread(target=send_cancel_requests, args=(connection, stop_event), daemon=True)
    try:
        with connection.pipeline():
            connection.cursor().executemany("INSERT INTO payments VALUES (%s)", [[1]], returning=not is_control)
            cluster.run_command("local", "pause", "storage")
            blocker.send_messages(encode_query("COMMIT"))
            if not wait_until(lambda: fetch_undurable_bytes(cluster) > MAX_UNDURABLE_BYTES, 60):
                raise RuntimeError(f"expected over {MAX_UNDURABLE_BYTES} undurable bytes")
            canceller.start()
    except psycopg.Error as error:
        print(repr(error))
    stop_event.set()
    canceller.join()
    cluster.run_command("local", "resume", "storage")
    if (row_count := cluster.open_connection().get_value("SELECT count(*) FROM payments")) != "1":
        raise RuntimeError(f"expected 1 row after the cancelled commit, got {row_count}")
    if connection.pgconn.pipeline_status != 0:
        raise Fault("57014 and a usable connection", "a connection in pipeline mode")


run_case(check_cancellation, settings=SETTINGS)
