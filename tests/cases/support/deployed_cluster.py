"""A cluster that `hexad init` creates, with one loopback address for each process."""
import errno
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import tomllib

import psycopg

from integration.harness.cluster_directory import ClusterDirectory, create_data_directory

from .script import get_binary

SITES = "abc"
# As for `hexad local up`. It only detects a hang.
START_TIMEOUT_S = 300


def reserve_subnet():
    """Returns a loopback /24 prefix, and a socket. No other case gets that prefix while the socket is open."""
    reservation = socket.socket(socket.AF_UNIX)
    while True:
        subnet = f"127.{random.randrange(100, 250)}.{random.randrange(1, 250)}"
        try:
            reservation.bind(f"\0hexad-case-{subnet}")
            return subnet, reservation
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


class DeployedCluster(ClusterDirectory):
    """As a context manager, it is killed and deleted on exit."""

    def __init__(self):
        self.root_directory = create_data_directory("hexad_case_")
        # Each process has its own RUNTIME_DIRECTORY below this one, as under the systemd units.
        self.marker_directory = tempfile.mkdtemp(prefix="hexad_case_", dir="/dev/shm")
        self.uses_runtime_directory = True
        self.admin_directory = os.path.join(self.root_directory, "admin_host")
        super().__init__(self.admin_directory, get_binary())
        self.subnet, self.subnet_reservation = reserve_subnet()
        self.address_count = 0
        self.settings = ""
        self.tables = {}
        self.processes = {}
        os.makedirs(self.admin_directory)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill_processes(*self.processes)
        time.sleep(0.5)
        shutil.rmtree(self.root_directory, ignore_errors=True)
        shutil.rmtree(self.marker_directory, ignore_errors=True)

    def allocate_host(self):
        self.address_count += 1
        return f"{self.subnet}.{self.address_count}"

    def define_process(self, name):
        """Defines the table of `name`, which has the form KIND-SITEINDEX, and returns its new host."""
        kind, suffix = name.split("-")
        host = self.allocate_host()
        table = f'[[{kind}]]\nname = "{name}"\nsite = "{suffix[0]}"\nhost = "{host}"\nmetrics_host = "{host}"\n'
        self.tables[name] = table + (f'status_host = "{host}"\n' if kind == "controller" else "")
        return host

    def get_host(self, name):
        return tomllib.loads(self.tables[name])[name.split("-")[0]][0]["host"]

    def list_names(self, prefix):
        return [name for name in self.tables if name.startswith(prefix)]

    def write_cluster_file(self):
        """Writes cluster.toml, and returns the result of `hexad init`."""
        with open(os.path.join(self.admin_directory, "cluster.toml"), "w") as file:
            file.write(self.settings + "".join(self.tables.values()))
        return self.run_command("init")

    def create_cluster(self, nodes_per_site=2, members_per_site=1, volume_settings="", storage_settings=""):
        self.settings = (
            f'[volume]\n{volume_settings}\n[defaults.storage]\nredo_memory = "32MiB"\n{storage_settings}\n'
            '[defaults.server]\ncache_size = "128MiB"\nsession_thread_count = 2\nnetwork_thread_count = 1\n'
            "read_thread_count = 1\n"
        )
        self.define_processes(nodes_per_site, members_per_site)
        self.start_cluster()

    def define_processes(self, nodes_per_site=2, members_per_site=1):
        counts = {"server": 1, "controller": 1, "etcd": members_per_site, "storage": nodes_per_site}
        for kind, count in counts.items():
            for index in range(1, count + 1):
                for site in SITES:
                    self.define_process(f"{kind}-{site}{index}")

    def start_cluster(self):
        check_result(self.write_cluster_file())
        self.deploy_processes(*self.tables)
        self.run_command("status", "--wait", START_TIMEOUT_S, check=True, timeout=2 * START_TIMEOUT_S)
        for name in self.list_names("etcd"):
            os.remove(os.path.join(self.admin_directory, name, "bootstrap"))

    def run_command(self, *arguments, check=False, timeout=120):
        return super().run_command(*arguments, check=check, timeout_s=timeout)

    def check_command(self, *arguments):
        return check_result(self.run_command(*arguments))

    def has_etcd_majority(self):
        return 2 * len(self.get_status()["unhealthy_etcd_members"]) < len(self.list_names("etcd"))

    def list_voters(self):
        """Returns the (name, peer URL) of each member that etcd knows."""
        return sorted(tuple(line.split("\t")[1:]) for line in self.check_command("member", "list").splitlines())

    def open_connection(self, *dsn_arguments):
        return psycopg.connect(self.format_dsn(*dsn_arguments), autocommit=True)

    def get_directory(self, name):
        return os.path.join(self.root_directory, name)

    def read_log_lines(self, name):
        """Returns the log of process `name`, without the JSON lines of an etcd child."""
        with open(self.get_directory(name) + ".log", errors="replace") as file:
            return [line.strip() for line in file if not line.startswith("{")]

    def deploy_processes(self, *names):
        for name in names:
            shutil.copytree(os.path.join(self.admin_directory, name), self.get_directory(name), dirs_exist_ok=True)
            self.start_process(name)

    def start_process(self, name, command_prefix=()):
        directory = self.get_directory(name)
        environment = {key: value for key, value in os.environ.items() if key != "RUNTIME_DIRECTORY"}
        if self.uses_runtime_directory:
            environment["RUNTIME_DIRECTORY"] = os.path.join(self.marker_directory, name)
        with open(directory + ".log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command_prefix, self.binary, name.split("-")[0], "--dir", directory], stdout=log_file,
                stderr=log_file, env=environment)

    def is_running(self, name):
        return self.processes[name].poll() is None

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait()

    def stop_processes(self, *names):
        self.kill_processes(*names, signal_number=signal.SIGTERM)

    def remove_marker(self, name):
        """Removes the restart marker of the stopped process `name`, as a reboot does."""
        shutil.rmtree(os.path.join(self.marker_directory, name))


def check_result(result):
    if result.returncode != 0:
        raise RuntimeError(f"{result.args[1:]} exited with status {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout
