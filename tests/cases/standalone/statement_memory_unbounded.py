#!/usr/bin/python3
"""Parse trees and plans are outside every memory budget, and idle sessions keep them.

Usage: statement_memory_unbounded.py HEXAD_BINARY
The writer's cache and its three total_*_memory budgets add up to BUDGET_MIB. Each of 100 pooled sessions runs one
multi-row INSERT, one session at a time, and then stays idle. Fails if the writer's RSS exceeds twice the budget.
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


BUDGET_MIB = 4 * 128
SESSION_COUNT = 100
ROW_COUNT = 20_000

with Cluster(
    "--cache-size",
    "128MiB",
    "--set",
    "server.total_work_memory=128MiB",
    "--set",
    "server.work_memory=64MiB",
    "--set",
    "server.total_transaction_memory=128MiB",
    "--set",
    "server.total_input_memory=128MiB",
) as cluster:
    connections = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    connections[0].execute("CREATE TABLE events (id bigint PRIMARY KEY, kind int, note text)")
    initial_mib = cluster.get_memory_mib("server-a1")
    for index, connection in enumerate(connections):
        statement = "INSERT INTO events VALUES " + ",".join(
            f"({index * ROW_COUNT + row},{row},'n{row}')" for row in range(ROW_COUNT)
        )
        connection.execute(statement)
    print_log(f"statement_bytes={len(statement)}")
    time.sleep(15)
    idle_mib = cluster.get_memory_mib("server-a1")
    for connection in connections:
        connection.execute("SELECT 1")
    time.sleep(15)
    print_log(f"after SELECT 1 in each session: rss_mib={cluster.get_memory_mib('server-a1')}")
    for connection in connections:
        connection.close()
    time.sleep(15)
    closed_mib = cluster.get_memory_mib("server-a1")
print(f"writer RSS: budget_mib={BUDGET_MIB} initial_mib={initial_mib} closed_mib={closed_mib} idle_mib={idle_mib}")
sys.exit(idle_mib > 2 * BUDGET_MIB)
