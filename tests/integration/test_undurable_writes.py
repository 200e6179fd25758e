"""I11: while a commit lacks a write quorum, no client learns of it."""

import re
import select

import psycopg
import pytest

from harness import wait_until

# Site a and one node of site b remain, so no segment has more than three reachable copies.
PAUSED_NODES = ["storage-b1", "storage-b2", "storage-c1", "storage-c2", "storage-c3"]
# Paused nodes stay "reachable" for the whole test, so that writes get an LSN instead of being refused.
SETTINGS = {"server.silence_timeout": "600s"}
WRITES = "INSERT INTO t VALUES (2, 7); DELETE FROM t WHERE k = 3"
# Statements that observe the commit of WRITES, and their last command tag or SQLSTATE once it is durable.
OBSERVERS = {
    "INSERT INTO t VALUES (2, 0)": "23505",
    WRITES: "23505",
    "INSERT INTO t VALUES (2, 0) ON CONFLICT DO NOTHING": "INSERT 0 0",
    "SELECT v FROM t WHERE k = 2 FOR UPDATE": "SELECT 1",
    "SELECT v FROM t WHERE k = 3 FOR UPDATE": "SELECT 0",
    "DELETE FROM t WHERE k = 3": "DELETE 0",
    "SELECT 1 / (v - 7) FROM t WHERE k = 2 FOR UPDATE": "22012",
}
# A reply that is not held arrives within this time. A slow machine can hide a leak, but cannot fail the test.
SILENCE_S = 2
INITIAL_ROWS = [(1, 0), (3, 0)]


def read_rows(connection):
    return connection.execute("SELECT * FROM t ORDER BY k").fetchall()


def read_outcome(connection):
    """Blocks until the query that was sent has ended, and returns its SQLSTATE or its last command tag."""
    results = list(iter(connection.pgconn.get_result, None))
    sql_states = [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in results]
    return (next(filter(None, sql_states), None) or results[-1].command_status).decode()


def start_undurable_commit(cluster, writer):
    """Returns once `writer`'s commit of WRITES has been applied on the writer, and is waiting for a quorum."""
    writer.execute("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (3, 0)")
    cluster.wait_until_healthy()
    with cluster.open_connection() as probe:
        probe.execute("BEGIN")
        writer.execute(f"BEGIN; {WRITES}")
        cluster.pause_processes(*PAUSED_NODES)
        writer.pgconn.send_query(b"COMMIT")
        # This waits for the commit to release its locks. Its tag is the one output that I11 exempts.
        assert probe.execute("INSERT INTO t VALUES (3, 0)").rowcount == 1
        probe.close()


def test_no_client_learns_of_an_undurable_commit(create_cluster):
    cluster = create_cluster(settings=SETTINGS | {"server.commit_timeout": "600s"})
    writer = cluster.open_connection()
    start_undurable_commit(cluster, writer)

    observers = {statement: cluster.open_connection() for statement in OBSERVERS}
    for statement, observer in observers.items():
        observer.pgconn.send_query(statement.encode())
    waiting_connections = [writer, *observers.values()]
    assert not select.select(waiting_connections, [], [], SILENCE_S)[0]
    for connection in waiting_connections:
        connection.cancel()
    assert not select.select(waiting_connections, [], [], SILENCE_S)[0]
    with cluster.open_connection() as reader:
        assert read_rows(reader) == INITIAL_ROWS
    with cluster.open_connection(target_session_attrs="standby") as replica_reader:
        assert read_rows(replica_reader) == INITIAL_ROWS

    cluster.resume_processes(*PAUSED_NODES)
    assert read_outcome(writer) == "COMMIT"
    assert {statement: read_outcome(observer) for statement, observer in observers.items()} == OBSERVERS
    assert read_rows(writer) == [(1, 0), (2, 7)]


@pytest.mark.parametrize("uses_proxy", [False, True], ids=["direct", "proxy"])
def test_commit_timeout_and_retry_report_an_unknown_outcome(create_cluster, uses_proxy):
    cluster = create_cluster(settings=SETTINGS | {"server.commit_timeout": "10s"})
    cluster.uses_proxy = uses_proxy
    writer = cluster.open_connection()
    start_undurable_commit(cluster, writer)

    retrier = cluster.open_connection()
    retrier.pgconn.send_query(WRITES.encode())
    assert (read_outcome(writer), read_outcome(retrier)) == ("08007", "08007")
    with cluster.open_connection() as reader:
        # The commit may still become durable, so the read must show neither its presence nor its absence.
        reader.pgconn.send_query(b"SELECT * FROM t WHERE k = 2")
        assert not select.select([reader], [], [], SILENCE_S)[0]

        cluster.resume_processes(*PAUSED_NODES)
        assert read_outcome(reader) == "SELECT 1"
        with pytest.raises(psycopg.errors.UniqueViolation):
            reader.execute(WRITES)
        assert read_rows(reader) == [(1, 0), (2, 7)]


def test_deposition_reports_an_unknown_outcome(create_cluster):
    cluster = create_cluster(settings=SETTINGS | {"server.commit_timeout": "600s"})
    writer = cluster.open_connection("server-a1")
    start_undurable_commit(cluster, writer)
    observer = cluster.open_connection("server-a1")
    observer.pgconn.send_query(b"INSERT INTO t VALUES (2, 0)")
    assert not select.select([writer, observer], [], [], SILENCE_S)[0]

    # Killing the paused nodes discards the redo in their sockets, so the old writer never gets a quorum.
    cluster.pause_processes("server-a1")
    cluster.kill_processes(*PAUSED_NODES)
    cluster.start_processes(*PAUSED_NODES)
    new_writer = cluster.wait_for_writer(excluded_name="server-a1")
    cluster.resume_processes("server-a1")

    assert (read_outcome(writer), read_outcome(observer)) == ("08007", "08007")
    with cluster.open_connection(new_writer) as reader:
        assert read_rows(reader) in (INITIAL_ROWS, [(1, 0), (2, 7)])


@pytest.mark.parametrize("uses_proxy", [False, True], ids=["direct", "proxy"])
def test_new_writes_are_refused_while_a_commit_waits(create_cluster, uses_proxy):
    cluster = create_cluster(settings={"server.silence_timeout": "5s", "server.commit_timeout": "600s"})
    cluster.uses_proxy = uses_proxy
    writer = cluster.open_connection()
    client = cluster.open_connection()
    open_transaction = cluster.open_connection()
    start_undurable_commit(cluster, writer)
    open_transaction.execute("BEGIN")
    assert open_transaction.execute("UPDATE t SET v = v + 1 WHERE k = 2").rowcount == 1
    cluster.wait_for_status(lambda status: status["writer"] and not status["is_writable"], "writes are refused")

    # A held error would arrive only after commit_timeout, and as 08007.
    with pytest.raises(psycopg.errors.CannotConnectNow):
        open_transaction.execute("COMMIT")
    for statement in [*OBSERVERS, "COPY t FROM STDIN", "CREATE INDEX ON t (v)", "DROP TABLE t"]:
        client.pgconn.send_query(statement.encode())
        assert read_outcome(client) == "57P03", statement
    with pytest.raises(psycopg.errors.CannotConnectNow), client.pipeline(), client.transaction():
        client.execute("INSERT INTO t VALUES (%s, 0)", [4], prepare=True)
    assert read_rows(client) == read_rows(open_transaction) == INITIAL_ROWS

    cluster.resume_processes(*PAUSED_NODES)
    assert read_outcome(writer) == "COMMIT"
    assert read_rows(client) == [(1, 0), (2, 7)]


def test_load_generator_retries_refused_writes_on_the_same_connections(create_cluster, start_load):
    cluster = create_cluster(settings={"server.commit_timeout": "600s"})
    cluster.uses_proxy = True
    load = start_load(cluster.dsn, connections=256, rate=200, stall_timeout=600)
    cluster.pause_processes(*PAUSED_NODES)
    wait_until(lambda: any(re.search(r"refused [1-9]", line) for line in load.progress_lines), "a write is refused")
    cluster.resume_processes(*PAUSED_NODES)
    load.wait_for_commits()
    result = load.finish_and_verify()
    assert result["errors"]["57P03"] > 0 and result["lost_connections"] == 0
