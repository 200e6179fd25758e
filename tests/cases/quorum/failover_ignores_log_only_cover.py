#!/usr/bin/python3
"""A site is down and log-only voters cover a stalled node: a switchover is refused, and a new writer refuses writes.

Usage: failover_ignores_log_only_cover.py BINARY [control]
The control stalls no node.
"""
import time

from harness import Cluster, CommitClient, SetupError, print_log, require_condition, run_case

MAX_FAILOVER_SECONDS = 10


def find_fault(is_control):
    with Cluster(nodes_per_site=4) as cluster:
        client = CommitClient(cluster)
        cluster.run_local("kill", "site-c")
        cluster.wait_for_log_only_voters()
        if not is_control:
            cluster.run_local("pause", cluster.list_copy_nodes(site="a", log_only=False)[0])
        time.sleep(2.5)  # Longer than silence_timeout.
        if not client.wait_for_commits(3):
            raise SetupError(f"the first writer does not commit: last_error={client.last_error}")

        failures = []
        result = cluster.run_command("switchover", "--to", "server-b1", check=False)
        print_log(f"hexad switchover exited with {result.returncode}: {(result.stdout + result.stderr).strip()}")
        if result.returncode != 0:
            failures.append("a refused switchover")
        require_condition(
            "a writer and a replica",
            lambda: {"writer", "replica"} <= {server["role"] for server in cluster.get_status()["servers"]},
        )

        cluster.run_local("kill", "writer")
        failure_time = time.monotonic()
        client.wait_for_commits(60)
        gap_seconds = client.get_longest_gap(failure_time)
        print_log(f"gap_seconds={gap_seconds:.1f} last_error={client.last_error}")
        print_log(cluster.search_logs("server", "opened epoch")[-1])
        if gap_seconds > MAX_FAILOVER_SECONDS:
            failures.append(f"no commit for {gap_seconds:.1f} s after the writer's crash")
        if failures:
            return (
                f"expected a switchover, and a failover within {MAX_FAILOVER_SECONDS} s, got {' and '.join(failures)}"
            )
        return client.check_acknowledged_rows()


run_case(find_fault)
