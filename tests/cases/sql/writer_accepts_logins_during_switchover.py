#!/usr/bin/python3
"""A writer that refuses writes for a switchover accepts new sessions, and refuses their writes too.

Usage: writer_accepts_logins_during_switchover.py BINARY [control]. The control reconnects after a delay.
"""
import concurrent.futures
import time

import psycopg

from harness import Fault, run_case

SETTINGS = ["server.max_spin_duration=0us", "storage.max_spin_duration=0us"]
SWITCHOVER_COUNT = 6
TIMEOUT_S = 60
INSERT = "INSERT INTO payments VALUES (1)"


def connect_to_writer(dsn):
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return psycopg.connect(dsn, autocommit=True)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise


def is_refused_twice(dsn, connection, delay_s):
    """Writes until an error, and returns whether the switchover also refuses the write of the next connection."""
    deadline = time.monotonic() + TIMEOUT_S
    try:
        while time.monotonic() < deadline:
            connection.execute(INSERT)
        raise RuntimeError(f"no write failed within {TIMEOUT_S} s")
    except psycopg.OperationalError:
        connection.close()
    time.sleep(delay_s)
    with connect_to_writer(dsn) as next_connection:
        try:
            next_connection.execute(INSERT)
        except psycopg.OperationalError as error:
            print(error)
            return "this server is" in str(error)
    return False


def check_logins(cluster, is_control):
    cluster.open_connection().run_query("CREATE TABLE payments (id int)")
    dsns = [cluster.format_dsn(*arguments) for arguments in ([], ["--proxy"])]
    refused_count = 0
    for _ in range(SWITCHOVER_COUNT):
        cluster.run_command("status", "--wait", str(TIMEOUT_S))
        with concurrent.futures.ThreadPoolExecutor(len(dsns)) as executor:
            results = [executor.submit(is_refused_twice, dsn, connect_to_writer(dsn), int(is_control)) for dsn in dsns]
            cluster.run_command("switchover")
            refused_count += sum(result.result() for result in results)
    if refused_count:
        raise Fault("no session on a writer that hands over", f"{refused_count} sessions whose first write got 57P03")


run_case(check_logins, settings=SETTINGS, replica_count=1, proxy_count=1)
