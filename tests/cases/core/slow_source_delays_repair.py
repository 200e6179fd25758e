#!/usr/bin/python3
"""One node sends only 1 Mbit/s, and a node of another site dies. Each of its segments has four fast sources.

Repair must finish within 10 s, as each has only 7 MB. In the control the slow node is paused instead. Needs root.
"""
# xfail: known issue
import os
import time

import harness
from link_faults import LinkFaultCluster
from link_rates import limit_uplinks

RATE_MBIT = int(os.environ.get("RATE_MBIT", 1))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 45))


def find_fault(is_control: bool) -> str | None:
    cluster = LinkFaultCluster(nodes_per_site=3, segment_count=24)
    cluster.up_arguments += ["--set", "storage.max_redo_age=2s", "--set", "controller.replacement_delay=2s"]
    with cluster:
        cluster.create_rows(10)
        cluster.try_statement("CREATE TABLE files (id bigint PRIMARY KEY, body bytea)")
        for batch in range(16):
            with cluster.open_connection() as connection, connection.cursor().copy("COPY files FROM STDIN") as copy:
                for index in range(10000):
                    copy.write_row((batch * 10000 + index, os.urandom(1000)))
        time.sleep(5)
        if is_control:
            cluster.run_local("pause", "storage-c1")
        else:
            limit_uplinks(cluster, RATE_MBIT, sites="c", port=cluster.get_process("storage", "storage-c1")["port"])
        cluster.run_local("kill", "storage-a1")
        start_time = time.monotonic()
        harness.wait_until(lambda: cluster.is_repaired("storage-a1"), TIMEOUT_SECONDS)
        seconds = time.monotonic() - start_time
        for line, site in sorted(cluster.list_log_matches("storage", r"^(.*transferred the pages.*)")):
            print(site, line)
        harness.print_log(f"waited {seconds:.1f} s for the repair")
        return f"storage-a1 still had copies after {seconds:.0f} s" if seconds > 10 else None


harness.run_case(find_fault)
