#!/usr/bin/python3
"""A node that crashes after every start never catches up, and its copy is never replaced.

Usage: crash_looping_node_is_never_replaced.py BINARY [control]
In the control the node stays down.
"""
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, format_lsn, print_log, run_case

REPLACEMENT_TIMEOUT_SECONDS = 75
UPTIME_SECONDS = 1
RESTART_DELAY_SECONDS = 2  # RestartSec of the systemd unit.
# At this rate the node cannot fetch the 10 MiB that it has missed within UPTIME_SECONDS.
SETTINGS = (*SHORT_LOG_SETTINGS, "storage.repair_rate_under_load=1MiB")


def find_fault(is_control):
    with Cluster(nodes_per_site=3, settings=SETTINGS) as cluster:
        client = CommitClient(cluster)
        failed_node = cluster.list_copy_nodes(site="a")[0]
        cluster.run_local("kill", failed_node)
        failure_time, crash_count, highest_scl, live_copy_counts = time.monotonic(), 1, 0, set()
        cluster.load_rows(10)
        time.sleep(3)
        while time.monotonic() - failure_time < REPLACEMENT_TIMEOUT_SECONDS:
            time.sleep(RESTART_DELAY_SECONDS)
            if len(set(cluster.list_copy_nodes(role="voter", state="ready")) - {failed_node}) == 6:
                print_log(f"the copy was replaced after {time.monotonic() - failure_time:.1f} s")
                return client.check_acknowledged_rows()
            if not is_control:
                cluster.run_command("local", "start", failed_node)
                time.sleep(UPTIME_SECONDS)
                highest_scl = max([highest_scl, *(copy["scl"] for copy in cluster.list_copies(node=failed_node))])
                live_copy_counts.add(cluster.get_status()["min_live_copies"])
                cluster.run_command("local", "kill", failed_node)
                crash_count += 1
        cluster.print_status()
        print_log(f"min_live_copies while {failed_node} ran: {sorted(live_copy_counts)}")
        return (
            f"expected the copy on {failed_node} to be replaced within {REPLACEMENT_TIMEOUT_SECONDS} s, got "
            f"learner_count={len(cluster.list_copies(role='learner'))} after crash_count={crash_count}, "
            "with its SCL at "
            f"{format_lsn(highest_scl)} and VDL at {format_lsn(cluster.get_status()['durable_lsn'])}"
        )


run_case(find_fault)
