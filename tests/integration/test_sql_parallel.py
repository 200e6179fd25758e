"""Requires what the query threads run to give PostgreSQL's rows, at one snapshot, and to be cancellable."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from conftest import open_cluster_factory
from harness import wait_until
from sql_client import SqlClient, create_reference_database
from sql_generator import Statement
from test_sql_differential import ClientPair

# The memos make 1,000 leaves, which is enough for a scan to be divided.
SCHEMA = """
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TABLE branches (id int PRIMARY KEY, name text);
CREATE TABLE postings (id int PRIMARY KEY, branch int, amount numeric(9, 2), at timestamptz, side side, memo text);
INSERT INTO branches SELECT n, 'branch ' || n % 7 FROM generate_series(0, 40) n;
INSERT INTO postings SELECT n, nullif(n * 7 % 50, 3), nullif(n % 2001 - 1000, 5) * 0.01,
    timestamptz '2024-01-01' + n * interval '1 minute', (CASE WHEN n % 3 = 0 THEN 'debit' ELSE 'credit' END)::side,
    lpad(n::text, 200, 'x') FROM generate_series(1, 40000) n;
CREATE INDEX ON postings (at);
CREATE INDEX ON postings (memo);
"""
QUERIES = [
    "SELECT branch, count(*), count(amount), sum(amount), avg(amount), min(memo), max(at), sum(id), avg(id), "
    "bool_or(amount > 9), max(side)::text, sum(at - '2024-01-01') FILTER (WHERE amount > 0) FROM postings GROUP BY 1",
    "SELECT name, at::date, date_trunc('month', at), sum(amount) FROM postings LEFT JOIN branches b ON b.id = branch "
    "WHERE side = 'debit' GROUP BY 1, 2, 3 HAVING count(*) > 9",
    "SELECT count(*), min(p.id), max(p.id) FROM postings p JOIN branches b ON b.id % 9 = branch",
    "SELECT count(*), sum(amount) FROM postings JOIN branches b ON b.id = branch WHERE amount > 99",
    "SELECT branch, min(id), max(id), count(*) FROM postings WHERE id > 1234 AND id <= 38765 GROUP BY 1",
    "SELECT branch, sum(amount) FROM postings WHERE at >= '2024-01-03' AND at < '2024-01-20' GROUP BY 1",
    "SELECT right(memo, 1), count(*) FROM postings WHERE memo > 'x' AND memo < 'y' GROUP BY 1",
    "SELECT branch, sum(1 / (id - 39000)) FROM postings GROUP BY 1",
    "SELECT branch, min(total), max(total) FROM (SELECT branch, sum(amount) OVER (PARTITION BY branch ORDER BY id) "
    "AS total FROM postings WHERE side = 'credit') totals GROUP BY 1",
    # Its rows are sorted in two passes.
    "SELECT count(*), sum(id * number), min(memo) FROM (SELECT id, memo, rank() OVER (ORDER BY branch, memo DESC) "
    "AS number FROM postings) numbered",
    # Its groups exceed the workers' memory.
    "SELECT count(*), sum(n) FROM (SELECT memo, count(*) AS n FROM postings GROUP BY 1) memos",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with open_cluster_factory(tmp_path_factory) as factory:
        settings = {"server.query_thread_count": 3, "server.work_memory": "16MiB", "server.silence_timeout": "25s"}
        parallel_cluster = factory(settings=settings)
        with SqlClient(parallel_cluster.dsn) as client:
            client.execute_checked(SCHEMA)
        yield parallel_cluster


@pytest.fixture(scope="module")
def reference(postgres):
    with SqlClient(create_reference_database(postgres.dsn)) as client:
        client.execute_checked("CREATE SCHEMA parallel; SET search_path = parallel;" + SCHEMA)
        yield client
        client.execute_checked("DROP SCHEMA parallel CASCADE")


@pytest.fixture
def pair(cluster, reference):
    with SqlClient(cluster.dsn) as client:
        yield ClientPair(client, reference)


def count_worker_switches(cluster, server):
    """Rises whenever a query thread of `server` has been woken."""
    threads = [psutil.Process(thread.id) for thread in psutil.Process(cluster.get_pid(server)).threads()]
    return sum(thread.num_ctx_switches().voluntary for thread in threads if thread.name().startswith("query-"))


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_workers_give_rows_of_postgres(cluster, pair, query):
    writer = cluster.wait_for_writer()
    switch_count = count_worker_switches(cluster, writer)
    for is_prepared in (False, True):
        pair.compare_responses(Statement(query), is_prepared)
    wait_until(lambda: count_worker_switches(cluster, writer) > switch_count, "a query thread to have run")


def test_sort_exceeds_work_memory(pair):
    query = "SELECT id, memo, upper(memo) FROM postings ORDER BY branch, memo"
    assert pair.compare_responses(Statement(query, is_ordered=True)).rows
    assert pair.compare_responses(Statement(f"SELECT * FROM ({query}) sorted", is_ordered=True)).rows


def test_query_sees_own_writes_and_time_zone(pair):
    for text in ("BEGIN", "SET LOCAL TimeZone = 'Asia/Tokyo'", QUERIES[1], "DELETE FROM postings WHERE id % 1000 = 0",
                 QUERIES[0], "ROLLBACK"):
        assert pair.compare_responses(Statement(text)).sql_state is None


def test_statement_timeout_and_cancel_end_workers(cluster, pair):
    client = pair.clients[0]
    query = "SELECT a.branch, count(*) FROM postings a JOIN postings b ON a.amount + b.amount > 99 GROUP BY 1"
    client.send_query(query)
    assert not client.wait_for_response(0.2)
    client.connection.cancel()
    assert client.receive_response().sql_state == "57014"
    assert client.execute_query(f"SET statement_timeout = 200; {query}").sql_state == "57014"
    pair.compare_responses(Statement(QUERIES[0]))


def test_workers_share_one_snapshot(cluster):
    stop_event = threading.Event()
    query = "SELECT sum(total) FROM (SELECT sum(amount) AS total FROM postings GROUP BY branch) totals"

    def move_amounts():
        with SqlClient(cluster.dsn) as client:
            while not stop_event.is_set():
                for sign in ("+", "-"):
                    client.execute_checked(f"UPDATE postings SET amount = amount {sign} sign(id - 20000) "
                                           "WHERE id IN (1, 10000, 30000, 40000)")

    with SqlClient(cluster.dsn) as writer, ThreadPoolExecutor(1) as executor:
        expected = writer.execute_checked(query)
        position = writer.execute_checked("SELECT hexad_last_commit_lsn()")[0][0]
        updates = executor.submit(move_amounts)
        try:
            for name in cluster.list_names("server"):
                with SqlClient(cluster.get_server_dsn(name)) as client:
                    client.execute_checked(f"SELECT hexad_wait_for_lsn({position})")
                    assert all(client.execute_checked(query) == expected for _ in range(10))
        finally:
            stop_event.set()
        updates.result()
