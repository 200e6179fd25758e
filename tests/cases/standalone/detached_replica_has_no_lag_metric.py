#!/usr/bin/python3
"""A replica that cannot find the new writer keeps serving old data, and no metric that an alert uses reports it.

The replica has an outdated process.toml, which names only an etcd member that has since stopped.
Expected: the replica refuses reads, or reattaches, or some server exports hexad_replica_lag_seconds above 1.
"""
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

import psycopg

SITES = "abc"


class Cluster:
    """A cluster that is created by `hexad init`, with one loopback address for each process."""

    def __init__(self, binary):
        self.binary = os.path.abspath(binary)
        self.root_directory = tempfile.mkdtemp(prefix="hexad_case_", dir="/var/tmp")
        self.admin_directory = os.path.join(self.root_directory, "admin_host")
        self.subnet = f"127.{random.randrange(100, 250)}.{random.randrange(1, 250)}"
        self.address_count = 0
        self.tables = {}
        self.processes = {}
        os.makedirs(self.admin_directory)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill_processes(*self.processes)
        shutil.rmtree(self.root_directory)

    def allocate_host(self):
        self.address_count += 1
        return f"{self.subnet}.{self.address_count}"

    def define_process(self, name):
        """Defines the table of `name`, which has the form KIND-SITE[INDEX], with a new host."""
        kind, suffix = name.split("-")
        host = self.allocate_host()
        table = f'[[{kind}]]\nname = "{name}"\nsite = "{suffix[0]}"\nhost = "{host}"\nmetrics_host = "{host}"\n'
        self.tables[name] = (host, table + (f'status_host = "{host}"\n' if kind == "controller" else ""))

    def write_cluster_file(self, volume_settings=""):
        with open(os.path.join(self.admin_directory, "cluster.toml"), "w") as file:
            file.write(f"[volume]\n{volume_settings}\n")
            file.write('[defaults.storage]\nredo_memory = "32MiB"\n[defaults.server]\ncache_size = "64MiB"\n')
            file.write("".join(table for _, table in self.tables.values()))
        self.run_command("init").check_returncode()

    def create_cluster(self, nodes_per_site=2, members_per_site=1, volume_settings=""):
        counts = {"server": 1, "controller": 1, "etcd": members_per_site, "storage": nodes_per_site}
        for kind, count in counts.items():
            for index in range(1, count + 1):
                for site in SITES:
                    self.define_process(f"{kind}-{site}{index}")
        self.write_cluster_file(volume_settings)
        self.deploy_processes(*self.tables)
        self.run_command("status", "--wait", "90").check_returncode()
        for name in self.tables:
            if name.startswith("etcd"):
                os.remove(os.path.join(self.admin_directory, name, "bootstrap"))

    def run_command(self, *arguments, timeout=120):
        environment = {**os.environ, "HEXAD_DIR": self.admin_directory}
        return subprocess.run(
            [self.binary, *arguments], env=environment, capture_output=True, text=True, timeout=timeout
        )

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def is_healthy(self, timeout):
        return self.run_command("status", "--wait", str(timeout)).returncode == 0

    def open_connection(self, *dsn_arguments):
        return psycopg.connect(self.run_command("dsn", *dsn_arguments).stdout.strip(), autocommit=True)

    def get_directory(self, name):
        return os.path.join(self.root_directory, name)

    def deploy_processes(self, *names):
        for name in names:
            shutil.copytree(os.path.join(self.admin_directory, name), self.get_directory(name), dirs_exist_ok=True)
            self.start_process(name)

    def start_process(self, name):
        directory = self.get_directory(name)
        with open(directory + ".log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.binary, name.split("-")[0], "--dir", directory], stdout=log_file, stderr=log_file
            )

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait()


def wait_until(predicate, timeout):
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def list_lag_values(cluster):
    values = []
    for site in SITES:
        host, _ = cluster.tables[f"server-{site}1"]
        with urllib.request.urlopen(f"http://{host}:7431/metrics") as response:
            values += re.findall(r"^hexad_replica_lag_seconds\S* (\S+)", response.read().decode(), re.MULTILINE)
    return [float(value) for value in values]


def main():
    replica_name = "server-c1"
    with Cluster(sys.argv[1]) as cluster:
        cluster.create_cluster()
        cluster.run_command("switchover", "--to", "server-a1").check_returncode()
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE balances (id bigint PRIMARY KEY, amount bigint)")
            connection.execute("INSERT INTO balances VALUES (1, 100)")
        config_path = os.path.join(cluster.get_directory(replica_name), "process.toml")
        with open(config_path) as file:
            sections = re.split(r"(?m)^(?=\[)", file.read())
        with open(config_path, "w") as file:
            file.write("".join(text for text in sections if not text.startswith("[[etcd]]") or "etcd-c1" in text))
        cluster.kill_processes(replica_name, signal_number=signal.SIGTERM)
        cluster.start_process(replica_name)
        cluster.run_command("status", "--wait", "30").check_returncode()
        with cluster.open_connection("--server", replica_name) as connection:
            connection.execute("SELECT amount FROM balances")
        cluster.kill_processes("etcd-c1")
        time.sleep(3)
        cluster.run_command("switchover", "--to", "server-b1").check_returncode()
        with cluster.open_connection() as connection:
            for _ in range(60):
                connection.execute("UPDATE balances SET amount = amount - 1")
                time.sleep(1)
        try:
            with cluster.open_connection("--server", replica_name) as connection:
                (amount,) = connection.execute("SELECT amount FROM balances").fetchone()
        except psycopg.Error as error:
            print(f"OK: {replica_name} refuses the read: {error}")
            return 0
        lag_values = list_lag_values(cluster)
        print(f"amount is 40 on the writer and {amount} on {replica_name}; hexad_replica_lag_seconds: {lag_values}")
        return 0 if amount == 40 or any(value > 1 for value in lag_values) else 1


if __name__ == "__main__":
    sys.exit(main())
