#!/usr/bin/python3
"""The former writer's restart resets logins that are in progress, and libpq then tries no other host.

Usage: login_after_switchover_is_dropped.py BINARY [control]. The control connects after the former writer's restart.
"""
# xfail: known issue
import select
import time
from concurrent.futures import ThreadPoolExecutor

from psycopg import pq

from cases.support.script import check_setup, print_log, run_case
from small_cluster import create_cluster

SWITCHOVER_COUNT = 3
CLIENT_COUNT = 60
START_INTERVAL_SECONDS = 0.015
# Added to each step of a login, as a round trip between sites would be.
ROUND_TRIP_SECONDS = 0.01


def try_login(dsn, delay_seconds):
    """Returns libpq's error message, or None if it has connected."""
    time.sleep(delay_seconds)
    connection = pq.PGconn.connect_start(dsn.encode())
    try:
        while (status := connection.connect_poll()) not in (pq.PollingStatus.OK, pq.PollingStatus.FAILED):
            is_reading = status == pq.PollingStatus.READING
            select.select([connection.socket] if is_reading else [], [] if is_reading else [connection.socket], [], 10)
            time.sleep(ROUND_TRIP_SECONDS)
        return None if status == pq.PollingStatus.OK else " ".join(connection.error_message.decode().split())
    finally:
        connection.finish()


def find_fault(is_control):
    errors = []
    with create_cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        if not cluster.open_connection("server-b1").execute("SELECT pg_is_in_recovery()").fetchone()[0]:
            cluster.run_command("switchover")
        second_port = str(cluster.get_process_config("server-b1")["client_port"])
        for _ in range(SWITCHOVER_COUNT):
            check_setup(cluster.is_healthy(60), "expected a healthy cluster before the switchover")
            logins = [executor.submit(try_login, cluster.dsn, (3 if is_control else 0) + index * START_INTERVAL_SECONDS)
                      for index in range(CLIENT_COUNT)]
            cluster.run_command("switchover")
            # A login that libpq also tried on the second host may fail, as no server is the writer for a moment.
            new_errors = [error for login in logins if (error := login.result()) and second_port not in error]
            print_log(f"{len(new_errors)} of {CLIENT_COUNT} logins failed without trying the second host")
            errors += new_errors
            check_setup(cluster.is_healthy(60), "expected a healthy cluster after the switchover")
            cluster.run_command("switchover")
    if errors:
        return f"expected 57P03 and then the second host, but {len(errors)} logins got errors such as: {errors[0]}"


run_case(find_fault)
