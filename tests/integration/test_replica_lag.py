"""hexad_replica_lag_seconds reports a replica that has lost its writer."""

import re

from harness import wait_until


def get_own_lag_seconds(cluster, server):
    """Returns the lag that `server` exports for itself, or None."""
    match = re.search(rf'^hexad_replica_lag_seconds{{replica="{server}"}} (\S+)', cluster.fetch_metrics(server), re.M)
    return match and float(match[1])


def test_replica_without_writer_reports_its_own_lag(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    writer = cluster.wait_for_writer()
    replica = next(name for name in cluster.list_names("server") if name != writer)
    cluster.pause_processes(*cluster.list_names("etcd"), writer)
    wait_until(lambda: (get_own_lag_seconds(cluster, replica) or 0) > 5, "the replica reports a growing lag")

    cluster.resume_processes("all")
    cluster.wait_until_healthy()
    wait_until(lambda: all(get_own_lag_seconds(cluster, name) is None for name in (writer, replica)),
               "no server reports that it has no writer")
