#!/usr/bin/python3
"""Sessions that queue for a table lock pause the commits on an unrelated table, for a time cubic in their number.

Usage: schema_lock_queue_pause.py HEXAD_BINARY
One transaction keeps a lock on `jobs` for about 2 s. Two queues are measured: point reads behind two TRUNCATE
statements, and CREATE INDEX IF NOT EXISTS for an existing index. Fails if the longest commit on the unrelated table
`probe` exceeds MAX_PAUSE_MS.
"""
import asyncio
import base64
import collections
import functools
import hashlib
import hmac
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time

os.environ["PSYCOPG_WAIT_FUNC"] = "wait_selector"  # select() fails above descriptor 1023.
import psycopg  # noqa: E402

BINARY = os.path.abspath(sys.argv[1])
START_TIME = time.monotonic()


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


class Cluster:
    """A local cluster in a temporary directory, which is stopped and deleted on exit."""

    def __init__(self, *up_arguments, nodes_per_site=2, replica_count=2):
        self.directory = tempfile.mkdtemp(prefix="cluster_", dir=os.environ.get("STRESS_DIRECTORY", "/var/tmp"))
        self.up_arguments = ["--nodes-per-site", str(nodes_per_site), "--replicas", str(replica_count), *up_arguments]
        self.child_processes = []
        self.mount_points = []

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        try:
            self.run_command("local", "up", *self.up_arguments, check=True)
        except BaseException:
            self.__exit__()
            raise
        self.dsn = self.run_command("dsn").stdout.strip()
        print_log("cluster", self.directory)
        return self

    def __exit__(self, *_):
        for process in self.child_processes:
            process.kill()
        self.run_command("local", "kill", "all")
        self.run_command("local", "down")
        for mount_point in self.mount_points:
            subprocess.run(["umount", mount_point])
        shutil.rmtree(self.directory)

    def run_command(self, *arguments, check=False, timeout=280):
        result = subprocess.run(
            [BINARY, *arguments, "--dir", self.directory],
            text=True,
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        if check and result.returncode:
            raise RuntimeError(f"hexad {arguments} exited with {result.returncode}: {result.stdout}")
        return result

    def get_dsn(self, server=None):
        return self.run_command("dsn", "--server", server).stdout.strip() if server else self.dsn

    def open_connection(self, server=None, timeout=30):
        dsn, deadline = self.get_dsn(server), time.monotonic() + timeout
        while True:
            try:
                return psycopg.connect(dsn, autocommit=True)
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.05)


PROBE_SOURCE = """
import os, sys, time, psycopg
dsn, row_id, parent_pid = sys.argv[1], int(sys.argv[2]), os.getppid()
connection = None
while os.getppid() == parent_pid:
    start_time = time.monotonic()
    while os.getppid() == parent_pid:
        try:
            connection = connection or psycopg.connect(dsn, autocommit=True)
            connection.execute("UPDATE probe SET n = n + 1 WHERE id = %s", (row_id,))
            break
        except psycopg.Error as error:
            print("error", time.monotonic(), error.sqlstate, str(error)[:160].replace(chr(10), " "), flush=True)
            connection = None if connection is None or connection.closed else connection
            time.sleep(0.05)
    print("commit", start_time, time.monotonic() - start_time, flush=True)
    time.sleep(0.004)
"""


class CommitProbe:
    """Commits single-row updates from `connection_count` processes, and records each latency including retries."""

    def __init__(self, cluster, connection_count=2):
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE probe (id int PRIMARY KEY, n bigint)")
            for row_id in range(connection_count):
                connection.execute("INSERT INTO probe VALUES (%s, 0)", (row_id,))
        self.latencies, self.errors = [], []
        for row_id in range(connection_count):
            process = subprocess.Popen(
                [sys.executable, "-c", PROBE_SOURCE, cluster.dsn, str(row_id)], text=True, stdout=subprocess.PIPE
            )
            cluster.child_processes.append(process)
            threading.Thread(target=self.read_output, args=(process,), daemon=True).start()
        time.sleep(1.5)
        self.take_summary()

    def read_output(self, process):
        for line in process.stdout:
            if not line.endswith("\n"):
                return
            kind, _, value = line.strip().split(" ", 2)
            if kind == "commit":
                self.latencies.append(float(value))
            else:
                self.errors.append(value)

    def take_summary(self):
        """Returns the statistics since the previous call."""
        time.sleep(0.2)
        latencies, self.latencies = sorted(self.latencies) or [float("nan")], []
        errors, self.errors = self.errors, []
        return {
            "count": len(latencies),
            "p99_ms": round(latencies[len(latencies) * 99 // 100] * 1000, 1),
            "max_ms": round(latencies[-1] * 1000, 1),
            "error_count": len(errors),
            "errors": sorted(set(errors))[:2],
        }


TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname = False
TLS_CONTEXT.verify_mode = ssl.CERT_NONE
derive_key = functools.lru_cache(hashlib.pbkdf2_hmac)


class ServerError(Exception):
    pass


class WireConnection:
    """A minimal asyncio PostgreSQL client, so that one process can hold thousands of sessions."""

    async def open_session(self, dsn):
        options = dict(item.split("=", 1) for item in dsn.split())
        self.reader, self.writer = await asyncio.open_connection("127.0.0.1", int(options["port"].split(",")[0]))
        self.writer.write(struct.pack("!II", 8, 80877103))
        await self.reader.readexactly(1)
        await self.writer.start_tls(TLS_CONTEXT)
        self.send_message(b"", struct.pack("!I", 196608) + b"user\0hexad\0database\0hexad\0\0")
        await self.read_message()
        client_first = b"n=,r=" + base64.b64encode(os.urandom(18))
        self.send_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(client_first) + 3) + b"n,," + client_first)
        server_first = (await self.read_message())[1][4:]
        fields = dict(item.split(b"=", 1) for item in server_first.split(b","))
        salted_password = derive_key(
            "sha256", options["password"].encode(), base64.b64decode(fields[b"s"]), int(fields[b"i"])
        )
        client_key = hmac.digest(salted_password, b"Client Key", "sha256")
        client_final = b"c=biws,r=" + fields[b"r"]
        signature = hmac.digest(
            hashlib.sha256(client_key).digest(), b",".join([client_first, server_first, client_final]), "sha256"
        )
        self.send_message(
            b"p", client_final + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(client_key, signature)))
        )
        await self.read_result()
        return self

    def send_message(self, message_type, payload):
        self.writer.write(message_type + struct.pack("!I", len(payload) + 4) + payload)

    async def read_message(self):
        header = await self.reader.readexactly(5)
        payload = await self.reader.readexactly(struct.unpack("!I", header[1:])[0] - 4)
        if header[:1] == b"E" and b"SFATAL" in payload:
            raise ServerError(payload.replace(b"\0", b" ").decode())
        return header[:1], payload

    async def read_result(self):
        """Reads up to ReadyForQuery. Returns the SQLSTATE of the error, or "ok"."""
        result = "ok"
        while True:
            message_type, payload = await self.read_message()
            if message_type == b"E":
                result = next(field[1:].decode() for field in payload.split(b"\0") if field[:1] == b"C")
            if message_type == b"Z":
                return result

    async def run_query(self, query):
        self.send_message(b"Q", query.encode() + b"\0")
        return await self.read_result()


async def open_sessions(dsn, session_count):
    sessions = []
    while len(sessions) < session_count:
        sessions += await asyncio.gather(
            *(WireConnection().open_session(dsn) for _ in range(min(200, session_count - len(sessions))))
        )
    return sessions


READER_COUNTS = (1000, 2000, 4000)
INDEX_SESSION_COUNTS = (100, 300, 1000)
MAX_PAUSE_MS = 1000


async def queue_readers(sessions):
    tasks, half_count = [], len(sessions) // 2
    for group in (sessions[:half_count], sessions[half_count:]):
        tasks.append(asyncio.create_task(group[0].run_query("TRUNCATE jobs")))
        await asyncio.sleep(0.2)
        tasks += [asyncio.create_task(session.run_query("SELECT * FROM jobs WHERE id = 1")) for session in group[1:]]
        await asyncio.sleep(1)
    return tasks


async def queue_index_builds(sessions):
    tasks = [
        asyncio.create_task(session.run_query("CREATE INDEX IF NOT EXISTS jobs_state ON jobs (state)"))
        for session in sessions
    ]
    await asyncio.sleep(2)
    return tasks


async def measure_pauses(cluster):
    probe = CommitProbe(cluster, connection_count=4)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, state int)")
    connection.execute("CREATE INDEX jobs_state ON jobs (state)")
    sessions = await open_sessions(cluster.dsn, max(READER_COUNTS))
    pauses_ms = {}
    for queue_statements, session_counts in (
        (queue_readers, READER_COUNTS),
        (queue_index_builds, INDEX_SESSION_COUNTS),
    ):
        for session_count in session_counts:
            probe.take_summary()
            connection.execute("BEGIN")
            connection.execute("INSERT INTO jobs VALUES (%s, 0)", (len(pauses_ms),))
            tasks = await queue_statements(sessions[:session_count])
            connection.execute("COMMIT")
            results = collections.Counter(await asyncio.gather(*tasks))
            summary, label = probe.take_summary(), f"{queue_statements.__name__}({session_count})"
            print_log(label, dict(results), summary)
            pauses_ms[label] = summary["max_ms"]
    return pauses_ms


with Cluster("--cache-size", "256MiB") as cluster:
    longest_pauses_ms = asyncio.run(measure_pauses(cluster))
print(f"longest unrelated commit in ms: {longest_pauses_ms}")
sys.exit(max(longest_pauses_ms.values()) > MAX_PAUSE_MS)
