"""Sequences and SKIP LOCKED through failovers and a power loss, as an outbox uses them."""

import collections
import concurrent.futures
import threading

import psycopg

from harness import wait_until

PRODUCER_COUNT = 2
WORKER_COUNT = 32
SCHEMA = """
CREATE TABLE outbox (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, is_ready boolean NOT NULL DEFAULT true);
CREATE INDEX ON outbox (id) WHERE is_ready;
CREATE TABLE deliveries (id bigint NOT NULL)
"""


class Outbox:
    def __init__(self, cluster):
        self.dsn = cluster.dsn
        self.is_producing = True
        self.stopped = threading.Event()
        # Every value that a client has seen, also in a transaction that never committed.
        self.drawn_ids = []
        self.committed_ids = []
        self.delivered_ids = []

    def run_client(self, run_transaction):
        while not self.stopped.is_set():
            try:
                with psycopg.connect(self.dsn, connect_timeout=10) as connection:
                    while not self.stopped.is_set():
                        if not run_transaction(connection):
                            self.stopped.wait(0.1)
            except psycopg.OperationalError:
                self.stopped.wait(0.2)

    def produce_row(self, connection):
        if not self.is_producing:
            return False
        (row_id,) = connection.execute("INSERT INTO outbox DEFAULT VALUES RETURNING id").fetchone()
        self.drawn_ids.append(row_id)
        connection.commit()
        self.committed_ids.append(row_id)
        return True

    def deliver_row(self, connection):
        row = connection.execute("SELECT id FROM outbox WHERE is_ready ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
        if row := row.fetchone():
            connection.execute("UPDATE outbox SET is_ready = false WHERE id = %s", row)
            connection.execute("INSERT INTO deliveries VALUES (%s)", row)
        connection.commit()
        self.delivered_ids += row or []
        return row is not None

    def wait_for_deliveries(self):
        delivery_count = len(self.delivered_ids) + 100
        wait_until(lambda: len(self.delivered_ids) >= delivery_count, "100 more rows are delivered")


def test_each_row_has_a_new_id_and_is_delivered_once(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    with cluster.open_connection() as connection:
        connection.execute(SCHEMA)
    outbox = Outbox(cluster)
    transactions = [outbox.produce_row] * PRODUCER_COUNT + [outbox.deliver_row] * WORKER_COUNT
    with concurrent.futures.ThreadPoolExecutor(len(transactions)) as executor:
        clients = [executor.submit(outbox.run_client, transaction) for transaction in transactions]
        try:
            outbox.wait_for_deliveries()
            writer = cluster.wait_for_writer()
            cluster.kill_processes(writer)
            cluster.wait_for_writer(excluded_name=writer)
            outbox.wait_for_deliveries()
            cluster.cut_power("all")
            cluster.bring_up()
            outbox.wait_for_deliveries()
            outbox.is_producing = False
            with cluster.open_connection() as connection:
                query = "SELECT count(*) = 0 FROM outbox WHERE is_ready"
                wait_until(lambda: connection.execute(query).fetchone()[0], "the outbox is drained")
        finally:
            outbox.stopped.set()
    for client in clients:
        client.result()

    with cluster.open_connection() as connection:
        rows = dict(connection.execute("SELECT id, is_ready FROM outbox").fetchall())
        deliveries = collections.Counter(row_id for (row_id,) in connection.execute("SELECT id FROM deliveries"))
    assert len(set(outbox.drawn_ids)) == len(outbox.drawn_ids)
    assert set(outbox.committed_ids) <= rows.keys() <= set(outbox.drawn_ids)
    assert deliveries == collections.Counter(row_id for row_id, is_ready in rows.items() if not is_ready)
    assert set(outbox.delivered_ids) <= deliveries.keys()
