#!/usr/bin/python3
"""Every schema change reloads the whole catalog, and each idle session keeps the copy that it last used.

Usage: catalog_reload.py HEXAD_BINARY
Creates TABLE_COUNT tables. Then 100 sessions each run one query, with a TRUNCATE of a small table after each.
Fails if CREATE TABLE becomes more than three times slower, or if the idle sessions take more than 200 MiB.
"""
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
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

    def get_pid(self, name):
        with open(f"{self.directory}/{name}/pid") as file:
            return int(file.read().split()[0])

    def get_memory_mib(self, name, field="VmRSS"):
        """Returns `field` of /proc/PID/status in MiB, or -1 if the process is not running."""
        try:
            with open(f"/proc/{self.get_pid(name)}/status") as file:
                return int(re.search(field + r":\s+(\d+)", file.read()).group(1)) // 1024
        except (OSError, AttributeError):
            return -1


def time_statement(connection, statement, parameters=None):
    """Returns the duration in seconds, and the first row, the command tag or the error."""
    start_time = time.monotonic()
    try:
        cursor = connection.execute(statement, parameters)
        result = cursor.fetchone() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        result = f"ERROR {error.sqlstate} {str(error)[:220]}"
    return round(time.monotonic() - start_time, 2), result


TABLE_COUNT = 3000
BATCH_TABLE_COUNT = 300
COLUMNS = ", ".join(f"column_{index} bigint" for index in range(10))

with Cluster("--cache-size", "256MiB") as cluster:
    connection = cluster.open_connection()
    creation_ms = []
    for first_index in range(0, TABLE_COUNT, BATCH_TABLE_COUNT):
        start_time = time.monotonic()
        for index in range(first_index, first_index + BATCH_TABLE_COUNT):
            connection.execute(
                f"CREATE TABLE t{index} (id bigint PRIMARY KEY, {COLUMNS}, email text UNIQUE, CHECK (column_1 > 0))"
            )
        creation_ms.append(round((time.monotonic() - start_time) * 1000 / BATCH_TABLE_COUNT, 1))
    print_log(f"creation_ms={creation_ms}")
    initial_mib = cluster.get_memory_mib("server-a1")
    idle_connections = [cluster.open_connection() for _ in range(100)]
    for idle_connection in idle_connections:
        idle_connection.execute("SELECT * FROM t1")
        connection.execute("TRUNCATE t2")
    time.sleep(15)
    added_mib = cluster.get_memory_mib("server-a1") - initial_mib
    drop_seconds = time_statement(connection, "DROP TABLE " + ", ".join(f"t{index}" for index in range(1000)))[0]
print(
    f"first_create_ms={creation_ms[0]} last_create_ms={creation_ms[-1]} "
    f"drop_1000_seconds={drop_seconds} idle_session_mib={added_mib}"
)
sys.exit(creation_ms[-1] > 3 * creation_ms[0] or added_mib > 200)
