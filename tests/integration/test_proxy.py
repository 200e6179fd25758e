"""The session proxy with real processes. The client tests run through it too, with the fixture `route`."""

import asyncio
import contextlib
import re
import select
import shutil
import socket
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from harness import BINARY, DEFAULT_TIMEOUT_S, wait_until
from harness.etcd import send_to_etcd
from harness.sockets import SSL_REQUEST, STARTUP_PACKET, exchange_bytes, open_socket, open_tls_session

MIB = 2**20
# Stated in docs/clients.md.
MAX_BYTES_PER_CONNECTION = MIB
LOCK_RELEASE_TIMEOUT_S = 10


def connect(cluster, *dsn_arguments):
    return psycopg.connect(cluster.format_dsn(*(dsn_arguments or ["--proxy"])), autocommit=True)


def get_client_address(cluster):
    config = cluster.get_process_config("proxy-a")
    return config["host"], config["client_port"]


def read_metric(cluster, name, proxy_name="proxy-a"):
    return float(re.search(rf"^{re.escape(name)} (\S+)$", cluster.fetch_metrics(proxy_name), re.M)[1])


def list_session_counts(cluster):
    return {server["name"]: sum(proxy["session_count"] for proxy in server["proxies"])
            for server in cluster.get_status()["servers"]}


@pytest.fixture
def connection(cluster):
    with connect(cluster) as new_connection:
        new_connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, v text)")
        new_connection.execute("INSERT INTO t VALUES (0, 'initial')")
        yield new_connection


def test_status_counts_the_sessions_of_each_proxy(cluster, connection):
    with connect(cluster, "--proxy=proxy-a", "--replicas"):
        expected = [{"name": "proxy-a", "site": "a", "follows_writer": True, "session_count": 2}]
        cluster.wait_for_status(lambda status: status["proxies"] == expected, "both sessions are counted")
        wait_until(lambda: re.search(r"Proxies +1/1 follow the writer, 2 sessions\n",
                                     cluster.run_command("status").stdout), "the text counts them")


@pytest.mark.parametrize("arguments, expected_message", [
    (["--proxy=proxy-z"], "no [[proxy]] table with name 'proxy-z'"),
    (["--proxy=server-a1"], "no [[proxy]] table with name 'server-a1'"),
    (["--proxy", "--socket"], "proxy proxy-a has no socket_directory"),
    (["--replicas"], "--replicas requires --proxy"),
    (["--proxy", "--server=server-a1"], "excludes"),
])
def test_dsn_names_a_wrong_argument(cluster, arguments, expected_message):
    result = cluster.run_command("dsn", *arguments, check=False)
    assert result.returncode != 0 and expected_message in result.stderr


def test_unix_socket_needs_a_password_but_no_tls(create_cluster):
    # A socket's path may have only 107 bytes.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        cluster = create_cluster(settings={"proxy.socket_directory": directory})
        # The socket files outlast the process.
        cluster.kill_processes("proxy-a")
        cluster.start_processes("proxy-a")
        cluster.wait_until_healthy()
        with connect(cluster, "--proxy", "--socket") as client, ThreadPoolExecutor(1) as executor:
            assert client.info.host == directory and not client.pgconn.ssl_in_use
            query = "SELECT client_addr, pg_is_in_recovery() FROM pg_stat_activity WHERE pid = pg_backend_pid()"
            assert client.execute(query).fetchall() == [("[local]", False)]
            # Both directions exceed the socket's buffers.
            assert client.execute("SELECT %s::text", ["x" * 900_000]).fetchone() == ("x" * 900_000,)
            statement = executor.submit(client.execute, "SELECT pg_sleep(600)")
            wait_until(lambda: client.cancel() or statement.done(), "the statement is cancelled")
            assert isinstance(statement.exception(), psycopg.errors.QueryCanceled)
        with connect(cluster, "--proxy", "--socket", "--replicas") as client:
            assert client.execute(query).fetchall() == [("[local]", True)]
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(cluster.format_dsn("--proxy", "--socket"), password="wrong")
        with pytest.raises(psycopg.OperationalError, match="TLS"):
            psycopg.connect(cluster.format_dsn("--proxy"), sslmode="disable")


def test_client_can_verify_the_host_name_of_the_proxy(cluster):
    psycopg.connect(cluster.format_dsn("--proxy"), sslmode="verify-full", channel_binding="require").close()


def test_certificate_of_a_proxy_cannot_read_etcd(cluster):
    cluster.allow_log_pattern("certificate of proxy-a does not permit")
    statuses = [send_to_etcd(cluster, holder, "port", "POST", "/v3/kv/range", {"key": "L2E="})[0]
                for holder in ("storage-a1", "proxy-a")]
    assert statuses == [200, 403]


def test_read_port_spreads_read_only_sessions_over_the_replicas(cluster, connection):
    cluster.wait_until_healthy()
    (lsn,) = connection.execute("SELECT hexad_last_commit_lsn()").fetchone()
    with contextlib.ExitStack() as cleanup:
        for _ in range(8):
            reader = cleanup.enter_context(connect(cluster, "--proxy", "--replicas"))
            reader.execute(f"SELECT hexad_wait_for_lsn({lsn})")
            assert reader.execute("SELECT v FROM t").fetchall() == [("initial",)]
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                reader.execute("DELETE FROM t")
        wait_until(lambda: list_session_counts(cluster) == {"server-a1": 1, "server-b1": 4, "server-c1": 4},
                   "each replica has half of the sessions")

        with ThreadPoolExecutor(1) as executor:
            wait = executor.submit(reader.execute, f"SELECT hexad_wait_for_lsn({lsn + 10**9})")
            wait_until(lambda: reader.cancel() or wait.done(), "the replica has cancelled the statement")
        assert isinstance(wait.exception(), psycopg.errors.QueryCanceled)


def test_client_that_disconnects_during_a_lock_wait_loses_its_locks(cluster, connection):
    connection.execute("INSERT INTO t VALUES (1, 'initial')")
    with connect(cluster) as holder, holder.transaction():
        holder.execute("UPDATE t SET v = 'held' WHERE k = 1")
        waiter = connect(cluster)
        waiter.execute("BEGIN; UPDATE t SET v = 'abandoned' WHERE k = 0")
        waiter.pgconn.send_query(b"UPDATE t SET v = 'abandoned' WHERE k = 1; COMMIT")
        waiter.close()
        connection.execute(f"SET lock_timeout = '{DEFAULT_TIMEOUT_S}s'")
        assert connection.execute("SELECT v FROM t WHERE k = 0 FOR UPDATE").fetchall() == [("initial",)]


def fill_socket(client):
    """Sends queries until the socket has taken nothing for a second."""
    while True:
        client.pgconn.send_query_params(b"SELECT $1::text = ''", [b"x" * (MIB // 2)])
        while client.pgconn.flush():
            if not select.select([], [client.pgconn.socket], [], 1)[1]:
                return


def test_stalled_clients_delay_no_other_and_take_bounded_memory(cluster, connection):
    """Each stalled client has filled all buffers in both directions."""
    client_count, row_count = 32, 24
    connection.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [(k + 1, "x" * MIB) for k in range(row_count)])
    initial_bytes = cluster.get_resident_bytes("proxy-a")
    with contextlib.ExitStack() as cleanup, ThreadPoolExecutor(client_count) as executor:
        slow_reader, *clients = (cleanup.enter_context(contextlib.closing(connect(cluster)))
                                 for _ in range(client_count))
        slow_reader.pgconn.send_query(b"SELECT v FROM t WHERE k > 0")
        for client in clients:
            client.pgconn.enter_pipeline_mode()
            client.pgconn.send_query_params(b"SELECT v FROM t", None)
        list(executor.map(fill_socket, clients))

        # There are more of these than links, so each link carries both kinds.
        for _ in range(8):
            other = cleanup.enter_context(connect(cluster))
            assert other.execute("UPDATE t SET v = 'changed' WHERE k = 0").rowcount == 1
        assert cluster.get_resident_bytes("proxy-a") < initial_bytes + client_count * MAX_BYTES_PER_CONNECTION

        slow_reader.pgconn.nonblocking = 0
        result = slow_reader.pgconn.get_result()
        assert [result.get_value(row, 0) for row in range(result.ntuples)] == [b"x" * MIB] * row_count
    wait_until(lambda: read_metric(cluster, "hexad_proxy_connections") == 1, "the proxy has closed the sessions")


def test_clients_that_never_log_in_delay_no_other_and_are_closed(cluster, connection):
    address = get_client_address(cluster)
    with contextlib.ExitStack() as cleanup:
        streams = [cleanup.enter_context(open_tls_session(address)) for _ in range(20)]
        for stream in streams[::2]:
            stream.sendall(STARTUP_PACKET)
        # More than the proxy's concurrent handshakes.
        for prefix in [b"", STARTUP_PACKET[:6], SSL_REQUEST, SSL_REQUEST] * 150:
            streams.append(cleanup.enter_context(open_socket(address)))
            streams[-1].sendall(prefix)
        last_stream = cleanup.enter_context(open_socket(address))

        assert connection.execute("UPDATE t SET v = 'first'").rowcount == 1
        with connect(cluster) as other:
            assert other.execute("UPDATE t SET v = 'second'").rowcount == 1
        # The login has not waited for the timeout of a connection that preceded it.
        with pytest.raises(BlockingIOError):
            last_stream.setblocking(False)
            last_stream.recv(1)

        for stream in streams:
            exchange_bytes(stream, b"")
    wait_until(lambda: read_metric(cluster, "hexad_proxy_connections") == 1, "the proxy has closed the sessions")


def test_malformed_input_ends_only_its_own_session(cluster, connection):
    address = get_client_address(cluster)
    query = b"Q" + struct.pack("!I", 18) + b"DELETE FROM t\0"
    assert b"invalid message length" in exchange_bytes(open_socket(address), struct.pack("!I", 2**31))
    assert b"requires TLS" in exchange_bytes(open_socket(address), STARTUP_PACKET)
    assert b"SCRAM" not in exchange_bytes(open_socket(address), SSL_REQUEST + STARTUP_PACKET)
    assert b"expected a SASL response" in exchange_bytes(open_tls_session(address), STARTUP_PACKET + query)
    for payload in (b"\xff" * 4 * MIB, b"\0" * 4 * MIB, SSL_REQUEST + STARTUP_PACKET):
        assert b"SCRAM" not in exchange_bytes(open_tls_session(address), payload)
    with connect(cluster) as corrupted:
        corrupted.execute("BEGIN; DELETE FROM t")
        with socket.fromfd(corrupted.fileno(), socket.AF_INET, socket.SOCK_STREAM) as stream:
            stream.sendall(b"not a TLS record")
        with pytest.raises(psycopg.OperationalError):
            corrupted.execute("COMMIT")
    assert connection.execute("UPDATE t SET v = v RETURNING v").fetchall() == [("initial",)]
    assert read_metric(cluster, "hexad_proxy_lost_sessions_total") == 0


def test_full_proxy_refuses_logins_and_still_cancels(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, settings={"proxy.max_connections": 2})
    with connect(cluster) as holder, connect(cluster) as waiter, ThreadPoolExecutor(1) as executor:
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            connect(cluster)
        holder.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
        with holder.transaction():
            holder.execute("DELETE FROM t")
            wait = executor.submit(waiter.execute, "DELETE FROM t")
            wait_until(lambda: waiter.cancel() or wait.done(), "the statement is cancelled")
        assert isinstance(wait.exception(), psycopg.errors.QueryCanceled)
    wait_until(lambda: try_connect(cluster), "a session has become free").close()


def check_lock_release(cluster, proxy_name, start_fault, end_fault):
    """The proxy's sessions are idle, waiting for a lock, and behind a full window."""
    with cluster.open_connection() as direct, cluster.open_connection() as blocker, contextlib.ExitStack() as cleanup:
        direct.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, n int, v text)")
        direct.cursor().executemany("INSERT INTO t VALUES (%s, 0, %s)", [(k, "x" * MIB) for k in range(16)])
        blocker.execute("BEGIN; UPDATE t SET n = 0 WHERE k = 9")
        queries = [None, b"UPDATE t SET n = 1 WHERE k = 9", b"SELECT v FROM t"]
        sessions = [cleanup.enter_context(contextlib.closing(connect(cluster, f"--proxy={proxy_name}")))
                    for _ in queries]
        for key, (session, query) in enumerate(zip(sessions, queries)):
            session.execute(f"BEGIN; UPDATE t SET n = 1 WHERE k = {key}")
            if query:
                session.pgconn.send_query(query)
        assert select.select([sessions[-1]], [], [], DEFAULT_TIMEOUT_S)[0]

        start_fault()
        deadline = time.monotonic() + LOCK_RELEASE_TIMEOUT_S
        for key in range(len(queries)):
            direct.execute(f"SET lock_timeout = {max(1, int(1000 * (deadline - time.monotonic())))}")
            assert direct.execute(f"SELECT n FROM t WHERE k = {key} FOR UPDATE").fetchone() == (0,)
        end_fault()
        with pytest.raises(psycopg.OperationalError):
            sessions[0].execute("COMMIT")
        with connect(cluster, f"--proxy={proxy_name}") as later:
            assert later.execute("SELECT sum(n) FROM t").fetchone() == (0,)


def test_killed_or_paused_proxy_loses_its_locks(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, settings={"server.silence_timeout": "25s"})
    check_lock_release(cluster, "proxy-a", lambda: cluster.kill_processes("proxy-a"),
                       lambda: cluster.start_processes("proxy-a"))
    check_lock_release(cluster, "proxy-a", lambda: cluster.pause_processes("proxy-a"),
                       lambda: cluster.resume_processes("proxy-a"))


def test_partitioned_proxy_loses_its_locks(create_cluster):
    cluster = create_cluster(netns=True, nodes_per_site=2, replicas=0, proxies=3)
    check_lock_release(cluster, "proxy-c", lambda: cluster.partition_site("c"), cluster.heal_partitions)


def test_revoked_proxy_loses_its_sessions_until_it_has_a_new_certificate(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, settings={"proxy.server_wait_timeout": "5s"})
    credentials_file = cluster.directory / "proxy-a/credentials.pem"
    # As on a separate machine, the running proxy does not see the file that the command replaces.
    cluster.kill_processes("proxy-a")
    copied_directory = shutil.copytree(cluster.directory / "proxy-a", cluster.directory.with_name("proxy-a"))
    with contextlib.ExitStack() as cleanup:
        log = cleanup.enter_context((copied_directory / "log").open("w"))
        proxy = cleanup.enter_context(subprocess.Popen([BINARY, "proxy", "--dir", copied_directory], stderr=log))
        cleanup.callback(proxy.kill)
        session = wait_until(lambda: try_connect(cluster), "the proxy has found the writer")
        cluster.run_command("certificates", "revoke", "proxy-a")
        assert select.select([session], [], [], DEFAULT_TIMEOUT_S)[0]
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT 1")
        with pytest.raises(psycopg.OperationalError, match="the proxy has found no writer"):
            connect(cluster)
        assert "has been revoked" in (copied_directory / "log").read_text()

        credentials_file.rename(copied_directory / "credentials.pem")
        wait_until(lambda: try_connect(cluster), "the proxy has loaded its new certificate").execute("SELECT 1")


def try_connect(cluster):
    with contextlib.suppress(psycopg.OperationalError):
        return connect(cluster)


class PsycopgClient:
    def __init__(self, dsn):
        # Neither keepalives nor a timeout: only the proxy can end a session whose writer is silent.
        self.options = {name: conninfo_to_dict(dsn)[name] for name in ("host", "port", "user", "password")}

    def connect(self):
        self.connection = psycopg.connect(dbname="hexad", autocommit=True, **self.options)

    def execute(self, statement):
        self.connection.execute(statement)


class AsyncpgClient(PsycopgClient):
    def __init__(self, dsn):
        super().__init__(dsn)
        self.loop = asyncio.new_event_loop()

    def connect(self):
        self.connection = self.loop.run_until_complete(asyncpg.connect(database="hexad", ssl="require", **self.options))

    def execute(self, statement):
        self.loop.run_until_complete(self.connection.execute(statement))


def test_drivers_with_one_address_follow_failovers(create_cluster):
    """No client retries a login. One that was connected sees only the end of its connection, with no SQLSTATE."""
    def replace_session(client, statement):
        with pytest.raises((psycopg.OperationalError, asyncpg.ConnectionDoesNotExistError, asyncpg.InterfaceError,
                            ConnectionError)) as error:
            client.execute("INSERT INTO t VALUES ('lost')")
        assert isinstance(error.value, asyncpg.PostgresError) or getattr(error.value, "sqlstate", None) is None
        start_session(client, statement)

    def start_session(client, statement):
        client.connect()
        client.execute(statement)

    cluster = create_cluster(replicas=3, settings={"proxy.server_wait_timeout": f"{DEFAULT_TIMEOUT_S}s"})
    dsn = cluster.format_dsn("--proxy")
    clients = [PsycopgClient(dsn), AsyncpgClient(dsn)]
    for client in clients:
        start_session(client, "CREATE TABLE IF NOT EXISTS t (fault text)")
    for fault in (cluster.pause_processes, cluster.kill_processes):
        statement = f"INSERT INTO t VALUES ('{fault.__name__}')"
        old_writer = cluster.wait_for_writer()
        fault(old_writer)
        with ThreadPoolExecutor(4) as executor:
            results = [executor.submit(replace_session, client, statement) for client in clients]
            results += [executor.submit(start_session, type(client)(dsn), statement) for client in clients]
        for result in results:
            result.result()
        cluster.resume_processes(old_writer)
    with connect(cluster) as reader:
        rows = reader.execute("SELECT fault FROM t ORDER BY fault").fetchall()
    assert rows == [("kill_processes",)] * 4 + [("pause_processes",)] * 4


def test_session_on_the_read_port_stays_read_only_after_a_promotion(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    with connect(cluster, "--proxy", "--replicas") as reader:
        cluster.run_command("switchover")
        with connect(cluster) as writer:
            writer.execute("CREATE TABLE t (k int); INSERT INTO t VALUES (1)")
        assert reader.execute("SELECT k FROM t").fetchall() == [(1,)]
        for statement in ("DELETE FROM t", "SET default_transaction_read_only = off; DELETE FROM t"):
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                reader.execute(statement)
