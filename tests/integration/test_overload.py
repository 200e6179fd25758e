"""Clients that vanish or exceed a limit, storms of handshakes, and a log that nobody reads."""

import contextlib
import fcntl
import os
import resource
import socket
import ssl
import subprocess
import sys
import time

import psycopg
import pytest

from harness import BINARY, wait_until
from harness.sockets import SSL_REQUEST, is_listening

LARGE_QUERY = "SELECT value FROM filler"
# Takes a row lock, and sends the query that it then reads from its input. It reads no reply.
CLIENT_SOURCE = """
import sys, psycopg
connection = psycopg.connect(sys.argv[1])
connection.execute("UPDATE register SET value = 1 WHERE id = %s", (int(sys.argv[2]),))
if sys.argv[3]:
    connection.pgconn.send_query(sys.argv[3].encode())
print("sent", flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("dsn_argument", ["--server=server-a1", "--proxy"], ids=["direct", "proxy"])
def test_vanished_clients_lose_their_locks_and_a_slow_one_does_not(create_cluster, dsn_argument):
    cluster = create_cluster(netns=True, nodes_per_site=2)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE register (id int PRIMARY KEY, value int); "
                       "CREATE TABLE filler (id int PRIMARY KEY, value text)")
    for row_id in range(5):
        connection.execute("INSERT INTO register VALUES (%s, 0)", (row_id,))
    for row_id in range(32):
        connection.execute("INSERT INTO filler VALUES (%s, %s)", (row_id, "x" * 500_000))
    blocker = cluster.open_connection(autocommit=False)
    blocker.execute("UPDATE register SET value = 2 WHERE id = 4")

    # A reply in flight, a reply behind a closed window, and no reply.
    queries = ["UPDATE register SET value = 1 WHERE id = 4", LARGE_QUERY, ""]
    with contextlib.ExitStack() as cleanup:
        def start_client(row_id, query, prefix):
            client = cleanup.enter_context(subprocess.Popen(
                [*prefix, sys.executable, "-c", CLIENT_SOURCE, cluster.format_dsn(dsn_argument), str(row_id), query],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            cleanup.callback(client.kill)
            assert client.stdout.readline() == "sent\n"

        for row_id, query in enumerate(queries):
            start_client(row_id, query, ["nsenter", f"--net=/proc/{cluster.get_pid('server-c1')}/ns/net"])
        start_client(3, LARGE_QUERY, [])
        time.sleep(1)
        cluster.partition_site("c")
        deadline = time.monotonic() + 30
        blocker.commit()

        for row_id in range(len(queries)):
            connection.execute(f"SET lock_timeout = {max(1, int(1000 * (deadline - time.monotonic())))}")
            assert connection.execute(f"SELECT value FROM register WHERE id = {row_id} FOR UPDATE").fetchone() == (0,)
        connection.execute(f"SET lock_timeout = {max(1, int(1000 * (deadline - time.monotonic())))}")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SELECT value FROM register WHERE id = 3 FOR UPDATE")


@contextlib.contextmanager
def run_only_server(cluster, **options):
    """Replaces the cluster's servers with server-a1, started with the options of Popen."""
    cluster.kill_processes("server")
    with subprocess.Popen([BINARY, "server", "--dir", cluster.directory / "server-a1"], **options) as server:
        try:
            cluster.wait_for_writer()
            yield server
        finally:
            server.kill()


def get_client_address(cluster):
    config = cluster.get_process_config("server-a1")
    return config["host"], config["client_port"]


def test_clients_beyond_the_descriptor_limit_are_refused_and_peers_are_kept(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=1)
    cluster.connect_timeout_s = 60
    limit = 420
    with run_only_server(cluster, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))):
        dsn = cluster.get_server_dsn("server-a1")
        connections = []
        with pytest.raises(psycopg.OperationalError, match=r"too many clients already: .*RLIMIT_NOFILE"):
            while len(connections) < limit:
                connections.append(psycopg.connect(dsn, autocommit=True))
        connections[0].execute("CREATE TABLE payments (id int PRIMARY KEY)")

        with contextlib.ExitStack() as cleanup:
            # These never log in, and alone they would take every descriptor.
            for _ in range(limit):
                cleanup.enter_context(socket.create_connection(get_client_address(cluster)))
            cluster.kill_processes("storage")
            cluster.start_processes("storage", "server-b1")
            cluster.wait_for_status(lambda status: status["is_writable"] and status["servers"][0]["replicas"],
                                    "the writer has reconnected to its nodes, and has accepted a replica")
            connections[-1].execute("INSERT INTO payments VALUES (1)")
        assert connections[0].execute("SELECT id FROM payments").fetchall() == [(1,)]


def test_commits_continue_while_nobody_reads_the_log(create_cluster):
    cluster = create_cluster(replicas=1)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb", buffering=0) as log, open(write_descriptor, "wb", buffering=0) as log_input:
        log_input.write(b"\n" * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
        with run_only_server(cluster, stderr=write_descriptor):
            cluster.kill_processes("storage-c1")
            for _ in range(16):
                with pytest.raises(psycopg.OperationalError, match="requires TLS"):
                    cluster.open_connection("server-a1", sslmode="disable", channel_binding="disable")
            cluster.open_connection().execute("CREATE TABLE payments (id int PRIMARY KEY)")
            text = b""
            while text.count(b"refused client") < 16:
                text += log.read(65536)


def create_client_hello():
    output = ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="localhost")
    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    return output.read()


def test_node_signs_nothing_for_peers_that_have_given_up(create_cluster):
    cluster = create_cluster(nodes_per_site=2, no_servers=True)
    config = cluster.get_process_config("storage-a1")
    client_hello = create_client_hello()
    # Without servers, `local up` may return before the node listens.
    wait_until(lambda: is_listening((config["host"], config["port"])), "storage-a1 listens")
    with contextlib.ExitStack() as cleanup:
        cluster.pause_processes("storage-a1")
        peers = [cleanup.enter_context(socket.create_connection((config["host"], config["port"]), timeout=60))
                 for _ in range(500)]
        for peer in peers:
            peer.sendall(client_hello)
        for peer in peers[:-1]:
            peer.shutdown(socket.SHUT_WR)
        cluster.resume_processes("storage-a1")
        assert [len(peer.recv(1)) for peer in peers] == [0] * 499 + [1]


def measure_thread_cpu_ns(pid, name_prefix):
    total = 0
    for thread in os.scandir(f"/proc/{pid}/task"):
        with open(f"{thread.path}/comm") as name, open(f"{thread.path}/schedstat") as statistics:
            total += int(statistics.read().split()[0]) if name.read().startswith(name_prefix) else 0
    return total


def test_handshakes_of_a_login_storm_run_off_the_session_threads(create_cluster):
    cluster = create_cluster(nodes_per_site=2, replicas=0, settings={"server.silence_timeout": "25s"})
    pid, client_hello = cluster.get_pid("server-a1"), create_client_hello()
    with contextlib.ExitStack() as cleanup:
        clients = [cleanup.enter_context(socket.create_connection(get_client_address(cluster), timeout=60))
                   for _ in range(500)]
        for client in clients:
            client.sendall(SSL_REQUEST)
        assert all(client.recv(1) == b"S" for client in clients)
        start_ns = measure_thread_cpu_ns(pid, "session")
        for client in clients:
            client.sendall(client_hello)
        assert all(client.recv(1) for client in clients)
        assert measure_thread_cpu_ns(pid, "session") - start_ns < measure_thread_cpu_ns(pid, "tls-clients")
