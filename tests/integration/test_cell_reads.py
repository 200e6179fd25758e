"""A ledger far larger than the cache is read by cells, on the writer and on a replica."""

import re

from harness import wait_until

PAGE_BYTES = 8192
COUNTERS = ("page_reads", "read_received_bytes", "engine_cell_reads")


def fetch_counters(cluster, server):
    metrics = cluster.fetch_metrics(server)
    return {name: float(re.search(rf"^hexad_{name}_total (\S+)$", metrics, re.MULTILINE)[1]) for name in COUNTERS}


def test_ledger_beyond_the_cache_reads_cells(create_cluster, start_load):
    cluster = create_cluster(nodes_per_site=2, replicas=1, cache_size="4MiB",
                             settings={"server.silence_timeout": "25s"})
    writer = cluster.wait_for_writer()
    replica = next(name for name in cluster.list_names("server") if name != writer)
    load = start_load(cluster.dsn, accounts=600_000, rate=2000,
                      read_dsn=cluster.get_server_dsn(replica), read_rate=1000)
    # Until a cache is full, it loads whole pages.
    wait_until(lambda: fetch_counters(cluster, replica)["engine_cell_reads"] > 0, "the replica's cache is full")

    initial_counters = {server: fetch_counters(cluster, server) for server in (writer, replica)}
    load.wait_for_commits(4)
    for server, initial in initial_counters.items():
        counts = {name: value - initial[name] for name, value in fetch_counters(cluster, server).items()}
        print(server, counts)
        assert counts["engine_cell_reads"] > counts["page_reads"] / 2, server
        assert counts["read_received_bytes"] / counts["page_reads"] < PAGE_BYTES / 4, server

    load.finish_without_failures()
    cluster.verify_copies()
