#!/usr/bin/python3
"""A recovery attempt keeps its membership while a lagging copy fetches chunks, although repair has restored a quorum.

Usage: recovery_waits_on_replaced_membership.py BINARY [control]     (needs root, for --netns and tc)
The control kills the writer after the repair instead of before it.
"""
import time

from harness import Cluster, CommitClient, SetupError, print_log, require_condition, run_case

MAX_DELAY_SECONDS = 10
OBSERVATION_SECONDS = 70


def find_fault(is_control):
    with Cluster(nodes_per_site=3, uses_namespaces=True) as cluster:
        client = CommitClient(cluster)
        cluster.run_local("kill", "site-c")
        target_lsn = cluster.start_lagging_site(missed_mebibytes=60, rate_mbit=16)
        cluster.run_local("kill", cluster.list_copy_nodes(site="a")[0])
        failure_time = time.monotonic()
        time.sleep(0.2)  # The client's next commit is now on three copies.
        if not is_control:
            cluster.run_local("kill", "writer")
        require_condition(
            "2 current voters in site a",
            lambda: time.monotonic() > failure_time + 2 and cluster.count_full_voters_at(target_lsn, site="a") == 2,
        )
        print_log(f"the repair is complete; no commit for {client.get_longest_gap(failure_time):.1f} s so far")
        if cluster.count_full_voters_at(target_lsn, site="c") != 0:
            raise SetupError(f"site c reached target_lsn={target_lsn} before the repair")
        if is_control:
            cluster.run_local("kill", "writer")
        repair_time = time.monotonic()
        if client.wait_for_commits(MAX_DELAY_SECONDS):
            print_log(f"commits resumed {time.monotonic() - repair_time:.1f} s after the repair")
            return client.check_acknowledged_rows()
        cluster.print_status()
        has_resumed = client.wait_for_commits(OBSERVATION_SECONDS - MAX_DELAY_SECONDS)
        delay_seconds = client.get_longest_gap(repair_time)
        print_log(f"has_resumed={has_resumed};", cluster.search_logs("server", "opened epoch")[-1])
        cluster.print_status()
        return f"expected a commit within {MAX_DELAY_SECONDS} s of 4 current voters, got none for {delay_seconds:.1f} s"


run_case(find_fault)
