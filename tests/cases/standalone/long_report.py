#!/usr/bin/python3
"""A REPEATABLE READ report beside the ledger load becomes much slower once its snapshot is old, and then fails.

Usage: long_report.py HEXAD_BINARY
One transaction on the writer and one on a replica repeat `SELECT sum(balance) FROM accounts` for REPORT_SECONDS. Each
scan is compared with one at a new snapshot. Fails on an error, a wrong sum, or a ratio above MAX_SLOWDOWN.
"""
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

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

    def start_bench(self, *arguments):
        process = subprocess.Popen(
            [BINARY, "bench", "--dsn", self.dsn, *map(str, arguments)],
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self.child_processes.append(process)
        return process

    def get_metrics(self, name):
        with open(f"{self.directory}/{name}/process.toml") as file:
            table = next(text for text in file.read().split("[[") if f'name = "{name}"' in text)
        port = re.search(r"metrics_port = (\d+)", table).group(1)
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{port}/metrics", timeout=5)
            .read()
            .decode()
        )
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in text.splitlines() if line[:1].isalpha()
        }


def time_statement(connection, statement, parameters=None):
    """Returns the duration in seconds, and the first row, the command tag or the error."""
    start_time = time.monotonic()
    try:
        cursor = connection.execute(statement, parameters)
        result = cursor.fetchone() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        result = f"ERROR {error.sqlstate} {str(error)[:220]}"
    return round(time.monotonic() - start_time, 2), result


REPORT_SECONDS = 170
MAX_SLOWDOWN = 10
OLD_VERSION_METRIC = "hexad_engine_old_version_reads_total"
QUERY = "SELECT count(*), sum(balance) FROM accounts"


def run_report(cluster, server, outcomes):
    report_connection, reference_connection = cluster.open_connection(server), cluster.open_connection(server)
    reference_connection.execute(QUERY)
    report_connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    start_time, max_slowdown, error = time.monotonic(), 0, None
    while error is None and time.monotonic() - start_time < REPORT_SECONDS:
        age_seconds = round(time.monotonic() - start_time)
        initial_read_count = cluster.get_metrics(server)[OLD_VERSION_METRIC]
        report_seconds, result = time_statement(report_connection, QUERY)
        read_count = int(cluster.get_metrics(server)[OLD_VERSION_METRIC] - initial_read_count)
        reference_seconds = time_statement(reference_connection, QUERY)[0]
        print_log(
            f"{server} age_seconds={age_seconds} report_seconds={report_seconds} reference_seconds={reference_seconds}",
            f"old_version_read_count={read_count}",
            result,
        )
        if result == (1_000_000, 0):
            max_slowdown = max(max_slowdown, report_seconds / max(reference_seconds, 0.01))
            time.sleep(10)
        else:
            error = f"{str(result)[:11]} at {age_seconds} s"
    outcomes[server] = {"max_slowdown": round(max_slowdown), "error": error}


with Cluster(
    "--cache-size", "512MiB", "--set", "storage.redo_memory=1GiB", "--set", "storage.retained_wal_size=64MiB"
) as cluster:
    cluster.start_bench(
        "--rate",
        20_000,
        "--duration",
        REPORT_SECONDS + 40,
        "--connections",
        8,
        "--threads",
        1,
        "--pipeline-depth",
        8,
        "--distribution",
        "uniform",
        "--live-entries",
        200_000,
    )
    time.sleep(15)
    outcomes = {}
    threads = [
        threading.Thread(target=run_report, args=(cluster, server, outcomes)) for server in ("server-a1", "server-b1")
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
print(outcomes)
sys.exit(any(outcome["error"] or outcome["max_slowdown"] > MAX_SLOWDOWN for outcome in outcomes.values()))
