#!/usr/bin/python3
"""Each site's uplink has RATE_MBIT: 10 Mbit/s for each of the eight remote nodes. One COPY commits 16 MB.

The commit must succeed, and the writer must keep its role. The control raises `silence_timeout` to 10 s. Needs root.
"""
import os
import time

import psycopg

import harness
from link_faults import LinkFaultCluster
from link_rates import limit_uplinks

RATE_MBIT = int(os.environ.get("RATE_MBIT", 80))
NODES_PER_SITE = int(os.environ.get("NODES_PER_SITE", 4))
REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 2))
ROW_COUNT = int(os.environ.get("ROW_COUNT", 16000))


def find_fault(is_control: bool) -> str | None:
    cluster = LinkFaultCluster(NODES_PER_SITE, segment_count=3 * NODES_PER_SITE, replica_count=REPLICA_COUNT)
    if is_control:
        cluster.up_arguments += ["--set", "server.silence_timeout=10s"]
    with cluster:
        cluster.try_statement("CREATE TABLE files (id bigint PRIMARY KEY, body bytea)")
        limit_uplinks(cluster, RATE_MBIT)
        errors = []
        for attempt in range(3):
            if not cluster.is_healthy(60):
                return f"not healthy 60 s after errors={errors}: {cluster.get_status_line()}"
            start_time = time.monotonic()
            try:
                with cluster.open_connection() as connection, connection.cursor().copy("COPY files FROM STDIN") as copy:
                    for index in range(ROW_COUNT):
                        copy.write_row((attempt * ROW_COUNT + index, os.urandom(1000)))
                outcome = "committed"
            except psycopg.Error as error:
                outcome = f"{error.sqlstate} {' '.join(str(error).split())[:160]}"
                errors.append(outcome)
            harness.print_log(f"attempt={attempt} after {time.monotonic() - start_time:.1f} s: {outcome}")
            harness.print_log("row_count:", cluster.try_statement("SELECT count(*) FROM files"))
        lines = cluster.list_log_matches("server", r"^(.*(?:writes are refused|no longer the writer|opened epoch).*)")
        for line, site in sorted(lines):
            print(site, line[:200])
        return f"{len(errors)} of 3 commits failed: {errors[0]}" if errors else None


harness.run_case(find_fault)
