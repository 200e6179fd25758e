"""A cluster that `hexad local up` runs."""
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

import psycopg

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
