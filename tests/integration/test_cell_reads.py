"""A ledger far larger than the cache is read by cells, on the writer and on a replica."""

import re

from harness import wait_until
from psycopg import pq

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


def test_failed_transactions_leave_no_reads(create_cluster):
    """The server looks ahead at a pipeline's keys. As with 57P03, the first statement here fails before any read."""
    cluster = create_cluster(nodes_per_site=2, replicas=0, cache_size="4MiB",
                             settings={"server.silence_timeout": "25s"})
    writer = cluster.wait_for_writer()
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, holder text)")
    for first_id in range(0, 100_000, 2000):
        connection.execute("INSERT INTO accounts SELECT id, 0, repeat('x', 200) "
                           f"FROM generate_series({first_id}, {first_id + 1999}) id")
    client = connection.pgconn
    client.prepare(b"update", b"UPDATE accounts SET balance = balance + 1 WHERE id = $1")

    def update_accounts(account_ids):
        """Returns the first statement's SQLSTATE."""
        client.enter_pipeline_mode()
        for account_id in account_ids:
            client.send_query_prepared(b"update", [b"%d" % account_id])
        client.pipeline_sync()
        client.nonblocking = 0
        client.flush()
        results = []
        while not results or results[-1].status != pq.ExecStatus.PIPELINE_SYNC:
            results += filter(None, [client.get_result()])
        client.exit_pipeline_mode()
        return results[0].error_field(pq.DiagnosticField.SQLSTATE)

    assert update_accounts([0, 1]) is None
    initial_count = fetch_counters(cluster, writer)["page_reads"]
    connection.execute("SET default_transaction_read_only = on")
    for first_id in range(1000, 41_000, 2000):
        assert update_accounts(range(first_id, first_id + 2000, 100)) == b"25006"
    connection.execute("SET default_transaction_read_only = off")
    assert update_accounts([0, 1]) is None
    assert fetch_counters(cluster, writer)["page_reads"] - initial_count < 20
