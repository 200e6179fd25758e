#!/usr/bin/python3
"""With session_thread_count = 256, which the configuration accepts, the writer aborts once clients use every thread.

The control has 240 threads. Refusing the setting at start-up is a correct result.
"""
import psycopg

import harness

CONNECTION_COUNT = 260


def query_on_every_thread(cluster):
    dsn, connections = cluster.format_dsn(), []
    try:
        for _ in range(CONNECTION_COUNT):
            connections.append(psycopg.connect(dsn, autocommit=True, connect_timeout=20))
            connections[-1].execute("SELECT 1")
    except psycopg.OperationalError as error:
        log_lines = [line for line in cluster.read_log("server-a1").splitlines() if "event loops" in line]
        cause = log_lines[0] if log_lines else str(error).splitlines()[0]
        return (
            f"expected {CONNECTION_COUNT} working connections, got a failure at connection {len(connections)}: {cause}"
        )
    return None


def find_fault(binary, is_control):
    settings = {"server.session_thread_count": 240 if is_control else 256}
    try:
        with harness.start_cluster(binary, settings=settings) as cluster:
            return query_on_every_thread(cluster)
    except harness.SetupError as error:
        if is_control or "session_thread_count" not in str(error).partition(" exited with ")[2]:
            raise
        print(f"the setting was refused: {error}")
        return None


harness.run_case(find_fault)
