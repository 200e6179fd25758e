#!/usr/bin/python3
"""Site b fails while site c catches up. The servers depose each other, although none of them can commit.

Usage: second_outage_deposes_servers_in_turn.py BINARY [control]     (needs root, for --netns and tc)
In the control site b fails after site c has caught up.
"""
import time

from harness import SHORT_LOG_SETTINGS, Cluster, CommitClient, print_log, psycopg, require_condition, run_case

OBSERVATION_SECONDS = 40


def can_read_on_writer(cluster):
    try:
        with cluster.open_connection() as connection:
            connection.execute("SET statement_timeout = 2000")
            return connection.execute("SELECT id FROM bulk_rows WHERE id = 1").fetchone() == (1,)
    except psycopg.Error:
        return False


def find_fault(is_control):
    with Cluster(nodes_per_site=3, replica_count=5, settings=SHORT_LOG_SETTINGS, uses_namespaces=True) as cluster:
        client = CommitClient(cluster)
        cluster.run_local("kill", "site-c")
        target_lsn = cluster.start_lagging_site(missed_mebibytes=50, rate_mbit=16)
        if is_control:
            require_condition(
                "site c to catch up", lambda: cluster.count_full_voters_at(target_lsn, site="c") == 2, 150
            )
        first_epoch = cluster.get_status()["volume_epoch"]
        cluster.run_local("kill", "site-b")
        failure_time, read_results = time.monotonic(), []
        while time.monotonic() - failure_time < OBSERVATION_SECONDS:
            time.sleep(1)
            read_results.append(can_read_on_writer(cluster))
        cluster.print_status()
        has_resumed = client.wait_for_commits(90)
        depositions = cluster.search_logs("server", "no longer the writer:")
        for line in sorted(cluster.search_logs("server", "requesting a switchover") + depositions):
            print_log(line)
        print_log(
            f"has_resumed={has_resumed} gap_seconds={client.get_longest_gap(failure_time):.1f} "
            f"first_epoch={first_epoch} last_epoch={cluster.get_status()['volume_epoch']}"
        )
        if depositions:
            return (
                f"expected the writer to stay and serve reads, got {len(depositions)} depositions and "
                f"{read_results.count(False)} of {len(read_results)} reads failed"
            )
        if not has_resumed:
            return f"expected commits after site c caught up, got {client.last_error}"
        return client.check_acknowledged_rows()


run_case(find_fault)
