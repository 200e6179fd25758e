"""A cluster that is deployed with `hexad init`."""
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time

import psycopg

SITES = "abc"


class Cluster:
    """A cluster that is created by `hexad init`, with one loopback address for each process."""

    def __init__(self, binary):
        self.binary = os.path.abspath(binary)
        self.root_directory = tempfile.mkdtemp(prefix="hexad_case_", dir="/var/tmp")
        self.admin_directory = os.path.join(self.root_directory, "admin_host")
        # The operator cases use the subnets from 127.100.
        self.subnet = f"127.{random.randrange(2, 100)}.{random.randrange(1, 250)}"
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
