"""Replicas and the change of writer, under load."""

import concurrent.futures
import contextlib
import random
import re
import threading
import time

import psycopg
import pytest

from harness import wait_until

RING_SIZE = 40


class RingWorkload:
    """Transaction n writes n to the head row, and to slot n % RING_SIZE. Slots are on different pages.

    A snapshot is a prefix of the commit order if and only if the slots hold the last RING_SIZE values up to the head.
    """

    def __init__(self, cluster):
        self.stop_event = threading.Event()
        self.acknowledged_head = RING_SIZE
        self.observed_heads = dict.fromkeys(cluster.list_names("server"), 0)
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE ring (slot int PRIMARY KEY, value bigint, padding text)")
            rows = [(value % RING_SIZE, value, "x" * 1500) for value in range(1, RING_SIZE + 1)]
            connection.cursor().executemany("INSERT INTO ring VALUES (%s, %s, %s)", [(-1, RING_SIZE, ""), *rows])
        for name in self.observed_heads:
            wait_until(lambda: self.has_rows(cluster.open_connection(name)), f"{name} has the table")
        self.executor = concurrent.futures.ThreadPoolExecutor(len(self.observed_heads) + 1)
        self.futures = [self.executor.submit(self.repeat_step, cluster.dsn, self.advance_ring)] + [
            self.executor.submit(self.repeat_step, cluster.get_server_dsn(name), self.check_snapshot, name)
            for name in self.observed_heads
        ]

    @staticmethod
    def has_rows(connection):
        with connection, contextlib.suppress(psycopg.errors.UndefinedTable):
            return connection.execute("SELECT count(*) FROM ring").fetchone() == (RING_SIZE + 1,)

    def repeat_step(self, dsn, step, *arguments):
        while not self.stop_event.wait(0.05):
            # An operational error is a server that is down, starting or deposed. Any other error fails the test.
            with contextlib.suppress(psycopg.OperationalError), psycopg.connect(dsn, autocommit=True) as connection:
                while not self.stop_event.wait(0.005):
                    step(connection, *arguments)

    def advance_ring(self, connection):
        with connection.transaction():
            (head,) = connection.execute("UPDATE ring SET value = value + 1 WHERE slot = -1 RETURNING value").fetchone()
            assert head > self.acknowledged_head, "an acknowledged commit is missing"
            connection.execute("UPDATE ring SET value = %s WHERE slot = %s", (head, head % RING_SIZE))
        self.acknowledged_head = head

    def check_snapshot(self, connection, name):
        head, *values = [value for (value,) in connection.execute("SELECT value FROM ring ORDER BY slot")]
        assert sorted(values) == list(range(head - RING_SIZE + 1, head + 1)), f"{name} shows no prefix"
        assert head >= self.observed_heads[name], f"{name} moved backward"
        self.observed_heads[name] = head
        (total_balance,) = connection.execute("SELECT sum(balance) FROM accounts").fetchone()
        assert total_balance == 0, f"{name} shows a torn transfer"

    def wait_for_readers(self):
        """Waits until every server has shown commits that were made after this call."""
        target_head = self.acknowledged_head + RING_SIZE

        def has_progressed():
            for future in self.futures:
                if future.done():
                    future.result()
            return min(self.observed_heads.values()) >= target_head

        wait_until(has_progressed, "every server shows new commits")

    def stop_threads(self):
        self.stop_event.set()
        for future in self.futures:
            future.result()


def test_replicas_show_prefixes_and_never_move_backward(create_cluster, start_load):
    # The accounts alone are several times the cache.
    cluster = create_cluster(replicas=5, cache_size="2MiB", settings={"server.replica_backlog": "1MiB"})
    load = start_load(cluster.dsn, accounts=80_000, distribution="uniform", rate=3000, connections=8)
    ring = RingWorkload(cluster)
    try:
        ring.wait_for_readers()
        cluster.kill_processes("server-b1")
        cluster.start_processes("server-b1")
        ring.wait_for_readers()

        cluster.pause_processes("server-c1")
        load.wait_for_commits(5)
        cluster.resume_processes("server-c1")
        ring.wait_for_readers()

        cluster.kill_processes("writer")
        cluster.start_processes("server")
        ring.wait_for_readers()

        cluster.run_command("switchover")
        ring.wait_for_readers()
    finally:
        ring.stop_threads()
    load.finish_and_verify()


@pytest.mark.parametrize("event", ["failover", "large_commit"])
def test_servers_keep_their_caches(create_cluster, start_load, event):
    cluster = create_cluster(replicas=3, cache_size="256MiB", settings={"server.replica_backlog": "16MiB"})
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE unchanged (id int PRIMARY KEY, padding text)")
        with connection.cursor().copy("COPY unchanged FROM STDIN") as copy:
            copy.write("".join(f"{index}\t{'x' * 1500}\n" for index in range(4000)))
    load = start_load(cluster.dsn, accounts=1000, rate=2000, connections=8)
    writer = cluster.wait_for_writer()
    replicas = [name for name in cluster.list_names("server") if name != writer]

    def fetch_load_count(name, kind="page"):
        return float(re.search(rf"^hexad_engine_{kind}_loads_total\S* (\S+)", cluster.fetch_metrics(name), re.M)[1])

    def count_scan_loads(name):
        with cluster.open_connection() as connection:
            table = f"marker_{time.monotonic_ns()}"
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
        with cluster.open_connection(name) as connection:
            def has_marker():
                with contextlib.suppress(psycopg.errors.UndefinedTable):
                    return connection.execute(f"SELECT count(*) FROM {table}").fetchone()

            wait_until(has_marker, f"{name} has caught up")
            old_count = fetch_load_count(name)
            assert connection.execute("SELECT count(padding) FROM unchanged").fetchone() == (4000,)
        return fetch_load_count(name) - old_count

    # The likely successor may have loaded some of the table's pages while the COPY changed them.
    assert min(count_scan_loads(name) + fetch_load_count(name, "warming") for name in replicas) > 700
    if event == "failover":
        cluster.kill_processes(writer)
        cluster.wait_for_writer(writer)
    else:
        with cluster.open_connection() as connection, connection.transaction():
            connection.execute("CREATE TABLE large (id int PRIMARY KEY, contents bytea)")
            connection.cursor().executemany("INSERT INTO large VALUES (%s, %s)",
                                            [(index, random.randbytes(1 << 19)) for index in range(96)])
    load.wait_for_commits()
    # A new writer also loads the pages that the load and the allocator need.
    assert max(map(count_scan_loads, replicas)) < 100
    load.finish_and_verify()


def test_replica_refuses_writes(create_cluster):
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        create_cluster().open_connection("server-b1").execute("CREATE TABLE forbidden (id int)")


def test_killed_writer_is_replaced_and_returns_as_replica(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    cluster.kill_processes("writer")
    load.wait_for_commits()
    new_writer = cluster.wait_for_writer(excluded_name="server-a1")
    cluster.start_processes("writer")
    assert cluster.wait_until_healthy()["servers"][0]["role"] == "replica"
    assert cluster.wait_for_writer() == new_writer
    load.finish_and_verify()


def test_writer_site_partitioned(create_cluster, start_load):
    cluster = create_cluster(netns=True)
    load = start_load(cluster.dsn)
    cluster.partition_site("a")
    cluster.wait_for_writer(excluded_name="server-a1")
    load.wait_for_commits(2)
    cluster.heal_partitions()
    cluster.wait_until_healthy()
    load.finish_and_verify()
    cluster.verify_copies()


def test_site_writer_and_node_lost_together(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    cluster.wipe_processes("site-a", cluster.list_copy_nodes(0, "b")[0], "etcd-b1")
    load.wait_for_commits(2)
    load.finish_and_verify()
    cluster.start_processes("all")
    cluster.verify_copies()


def test_switchover(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    old_pid = cluster.get_pid("server-a1")
    for successor in ("server-b1", "server-c1", "server-a1"):
        cluster.run_command("switchover", "--to", successor)
        assert cluster.wait_until_healthy()["writer"] == successor
        load.wait_for_commits()
    load.finish_and_verify()
    assert cluster.get_pid("server-a1") == old_pid


def test_switchover_without_a_read_quorum_keeps_the_writer(create_cluster):
    cluster = create_cluster()
    nodes = cluster.list_names("storage", "a") + cluster.list_names("storage", "b")
    cluster.kill_processes(*nodes)
    result = cluster.run_command("switchover", "--to", "server-b1", check=False)
    assert result.returncode != 0
    assert "server-a1 stays the writer, because server-b1 could not take over: segment 0 has no read" in result.stderr
    cluster.start_processes(*nodes)
    assert cluster.wait_until_healthy()["writer"] == "server-a1"
    assert "no longer the writer" not in cluster.read_log("server-a1")


def test_deposed_writer_serves_nothing_stale(create_cluster, start_load):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    cluster.open_connection().execute("CREATE TABLE register (id int PRIMARY KEY, value int)")
    cluster.open_connection().execute("INSERT INTO register VALUES (0, 1)")
    readers, writers = ([cluster.open_connection("server-a1").pgconn for _ in range(4)] for _ in range(2))

    cluster.pause_processes("server-a1")
    new_writer = cluster.wait_for_writer(excluded_name="server-a1")
    cluster.open_connection(new_writer).execute("UPDATE register SET value = 2")
    for index, (reader, writer) in enumerate(zip(readers, writers), start=1):
        reader.send_query(b"SELECT value FROM register WHERE id = 0")
        writer.send_query(f"INSERT INTO register VALUES ({index}, 0)".encode())
    cluster.resume_processes("server-a1")

    for connection in readers + writers:
        assert connection.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
    assert cluster.wait_until_healthy()["writer"] == new_writer
    assert cluster.open_connection().execute("SELECT id, value FROM register").fetchall() == [(0, 2)]
    load.wait_for_commits()
    load.finish_and_verify()


@pytest.mark.parametrize("fail, restore", [("kill", "start"), ("pause", "resume")])
def test_commits_and_reads_continue_without_etcd(create_cluster, start_load, fail, restore):
    cluster = create_cluster()
    load = start_load(cluster.dsn)
    old_epoch = cluster.get_complete_status()["volume_epoch"]
    cluster.change_processes("local", fail, "etcd")
    cluster.wait_for_status(lambda status: not status["servers"][0]["has_lease"], "the lease has expired")
    load.wait_for_commits(4)
    for name in cluster.list_names("server"):
        assert cluster.open_connection(name).execute("SELECT sum(balance) FROM accounts").fetchone() == (0,)
    assert "0/9 members healthy" in cluster.run_command("status").stdout

    cluster.change_processes("local", restore, "etcd")
    cluster.wait_for_status(lambda status: status["servers"][0]["has_lease"], "the lease is renewed")
    # Longer than a successor's wait for the lease.
    time.sleep(3)
    load.finish_without_failures()
    assert cluster.wait_until_healthy()["volume_epoch"] == old_epoch
