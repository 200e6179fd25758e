#!/usr/bin/python3
"""The proxy's read port refuses logins when its preferred replica is full, although other replicas are idle.

Usage: read_port_picks_full_replica.py BINARY [control]
The control leaves the replica in the proxy's site below max_connections.
"""
import time

import psycopg

from harness import Fault, run_case

MAX_CONNECTIONS = 8
LOGIN_COUNT = 10


def test_read_port(cluster, is_control):
    cluster.start_processes(3, "--set", f"server.max_connections={MAX_CONNECTIONS}")
    proxy = cluster.config["proxy"][0]
    preferred_replica = next(
        name for name in list(cluster.servers)[1:] if cluster.servers[name]["site"] == proxy["site"]
    )
    connections = [cluster.open_connection(preferred_replica) for _ in range(2 if is_control else MAX_CONNECTIONS)]
    dsn = cluster.format_dsn("--proxy")
    time.sleep(2)
    errors = []
    for _ in range(LOGIN_COUNT):
        try:
            with psycopg.connect(dsn, port=proxy["read_port"], target_session_attrs="any", connect_timeout=5) as client:
                client.execute("SELECT 1")
        except psycopg.OperationalError as error:
            if "too many clients" not in str(error):
                raise
            errors.append(error)
        time.sleep(0.2)
    print(f"{preferred_replica} has {len(connections)} direct connections")
    if errors:
        raise Fault(f"expected a login on an idle replica, got 'too many clients' on {len(errors)} of {LOGIN_COUNT}")


run_case(test_read_port)
