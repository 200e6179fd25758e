"""A cluster in private mount and network namespaces."""
import ctypes
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import psycopg

BINARY = os.path.abspath(sys.argv[1])
START_TIME = time.monotonic()
CLONE_NEWNS, CLONE_NEWNET = 0x00020000, 0x40000000


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def enter_private_namespaces():
    """Moves this process into new mount and network namespaces. Requires root."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        print(f"unshare failed: {os.strerror(ctypes.get_errno())}", file=sys.stderr)
        sys.exit(2)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Cluster:
    """A three-site deployment in private namespaces, which is stopped and deleted on exit."""

    def __init__(self, get_host=lambda name: "127.0.0.1", nodes_per_site=2, storage_settings="",
                 server_settings='cache_size = "128MiB"', extra_settings=""):
        enter_private_namespaces()
        self.directory = tempfile.mkdtemp(prefix="cluster_", dir="/var/tmp")
        self.processes = {}
        self.mount_points = []
        self.names = [f"{kind}-{site}{index}"
                      for kind, count in (("etcd", 1), ("storage", nodes_per_site), ("controller", 1), ("server", 1))
                      for site in "abc" for index in range(1, count + 1)]
        self.ports = {name: 10000 + 10 * index for index, name in enumerate(self.names)}
        service_port_keys = {"etcd": "peer_port", "controller": "status_port", "server": "client_port"}
        lines = [extra_settings, "[defaults.etcd]", "thread_count = 1",
                 "[defaults.storage]", 'redo_memory = "64MiB"', 'max_spin_duration = "0us"', storage_settings,
                 "[defaults.server]", 'max_spin_duration = "0us"', server_settings]
        for name, port in self.ports.items():
            kind, suffix = name.split("-")
            lines += [f"[[{kind}]]", f'name = "{name}"', f'site = "{suffix[0]}"', f'host = "{get_host(name)}"',
                      f"port = {port}", f"metrics_port = {port + 1}"]
            if kind in service_port_keys:
                lines.append(f"{service_port_keys[kind]} = {port + 2}")
        with open(f"{self.directory}/cluster.toml", "w") as file:
            file.write("\n".join(lines) + "\n")

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        return self

    def __exit__(self, *_):
        self.stop_processes(list(self.processes))
        for mount_point in reversed(self.mount_points):
            subprocess.run(["umount", "--lazy", mount_point], check=True)
        shutil.rmtree(self.directory)

    def run_command(self, *arguments, check=False):
        result = subprocess.run([BINARY, *arguments, "--dir", self.directory], text=True, timeout=200,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if check and result.returncode:
            raise RuntimeError(f"hexad {arguments} exited with {result.returncode}: {result.stdout}")
        return result

    def start_process(self, name, environment=None, stderr=None, command_prefix=()):
        with open(f"{self.directory}/{name}/log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command_prefix, BINARY, name.split("-")[0], "--dir", f"{self.directory}/{name}"],
                stdout=log_file, stderr=stderr or log_file, env={**os.environ, **(environment or {})})

    def start_cluster(self, get_start_options=lambda name: {}):
        self.run_command("init", check=True)
        for name in self.names:
            self.start_process(name, **get_start_options(name))
        self.run_command("status", "--wait", "60", check=True)

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes.pop(name).wait()

    def open_connection(self, server=None, timeout=30):
        dsn = self.run_command("dsn", *(["--server", server] if server else [])).stdout.strip()
        deadline = time.monotonic() + timeout
        while True:
            try:
                return psycopg.connect(dsn, autocommit=True)
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def read_log(self, name):
        with open(f"{self.directory}/{name}/log", errors="replace") as file:
            return file.read()
