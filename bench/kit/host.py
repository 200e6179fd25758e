"""Starts and stops the processes of one host."""

import contextlib
import hashlib
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from .bundle import get_cluster_directory, get_hexad_program
from .layout import Host, KitError, Layout

FLOOR = "floor"
POSTGRES = "postgres"
START_TIMEOUT_S = 300
STOP_TIMEOUT_S = 30
MIN_STALL_S, MAX_STALL_S = 0.1, 20


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = START_TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise KitError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(0.1)


def wait_for_listener(address: str, port: int) -> None:
    def is_listening() -> bool:
        with contextlib.suppress(OSError), socket.create_connection((address, port), timeout=1):
            return True
        return False

    wait_until(is_listening, f"{address}:{port} accepts connections")


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def read_process_identity(pid: int) -> str | None:
    """Returns a text that no other process has, or None once the last thread of `pid` has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return None if (fields[0], fields[17]) == ("Z", "1") else f"{pid} {fields[19]} {boot_id}"


def find_running_pid(directory: Path) -> int | None:
    with contextlib.suppress(OSError, IndexError, ValueError):
        identity = (directory / "pid").read_text()
        if read_process_identity(pid := int(identity.split()[0])) == identity:
            return pid
    return None


def start_detached(directory: Path, command: Sequence[object], environment: dict[str, str] | None = None) -> None:
    """Does nothing if the process of `directory` is running."""
    if find_running_pid(directory):
        return
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "log").open("a") as log:
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                   start_new_session=True, env=os.environ | (environment or {}))
    (directory / "pid").write_text(read_process_identity(process.pid) or "")


def get_postgres_password(bundle: Path) -> str:
    return (bundle / "clusters/postgres_password").read_text()


class HostRunner:
    """Keeps each system's files in DIRECTORY/SYSTEM. A system is a build of Hexad, the floor or the peer."""

    def __init__(self, bundle: Path, layout: Layout, host: Host, directory: Path):
        self.bundle = bundle
        self.layout = layout
        self.host = host
        self.directory = directory.resolve()

    def start_system(self, system: str, floor_file_mib: int) -> None:
        raise_descriptor_limit()
        if system == FLOOR:
            self.start_floor(floor_file_mib)
        elif system == POSTGRES:
            self.start_postgres()
        else:
            self.start_hexad(system)

    def stop_system(self, system: str, should_erase: bool) -> None:
        directory = self.directory / system
        if system == POSTGRES:
            self.run_postgres_script("stop")
        process_directories = [path.parent for path in directory.glob("*/pid")]
        # A clean stop of the other processes needs etcd.
        for is_etcd in (False, True):
            stopping = [path for path in process_directories if path.name.startswith("etcd") == is_etcd]
            for pid in filter(None, map(find_running_pid, stopping)):
                os.killpg(pid, signal.SIGKILL) if should_erase else os.kill(pid, signal.SIGTERM)
            wait_until(lambda: not any(map(find_running_pid, stopping)), f"{system} has stopped", STOP_TIMEOUT_S)
        if should_erase:
            shutil.rmtree(directory, ignore_errors=True)
            self.remove_boot_directory(system)

    def stall_nodes(self, build_name: str, sites: list[str] | None, start_time: float, duration_s: int) -> None:
        """Every host draws the same consecutive stalls, of log-uniform lengths, and applies those of its own nodes."""
        nodes = [process for process in self.layout.list_processes(build_name)
                 if process.command == "storage" and (not sites or process.host.site in sites)]
        generator = random.Random(start_time)
        end_time = start_time + duration_s
        while nodes and start_time < end_time:
            node = generator.choice(nodes)
            resume_time = min(start_time + MIN_STALL_S * (MAX_STALL_S / MIN_STALL_S) ** generator.random(), end_time)
            if node.host == self.host:
                time.sleep(max(0, start_time - time.time()))
                if pid := find_running_pid(self.directory / build_name / node.name):
                    print(f"{start_time:.1f}: stopping {node.name} for {resume_time - start_time:.1f} s", flush=True)
                    try:
                        os.kill(pid, signal.SIGSTOP)
                        time.sleep(max(0, resume_time - time.time()))
                    finally:
                        os.kill(pid, signal.SIGCONT)
            start_time = resume_time

    def get_boot_directory(self, system: str) -> Path:
        digest = hashlib.sha256(bytes(self.directory / system)).hexdigest()
        return Path("/dev/shm") / f"hexad-kit-{digest[:16]}"

    def remove_boot_directory(self, system: str) -> None:
        shutil.rmtree(self.get_boot_directory(system), ignore_errors=True)

    def start_hexad(self, build_name: str) -> None:
        processes = [process for process in self.layout.list_processes(build_name) if process.host == self.host]
        for process in processes:
            directory = self.directory / build_name / process.name
            # The bootstrap file permits founding a new etcd cluster, so it is copied only once.
            ignored_names = ["bootstrap"] if directory.exists() else []
            shutil.copytree(get_cluster_directory(self.bundle, build_name) / process.name, directory,
                            dirs_exist_ok=True, ignore=shutil.ignore_patterns(*ignored_names))
        # Otherwise a power loss leaves the bundle and the copied files empty.
        os.sync()
        for process in processes:
            directory = self.directory / build_name / process.name
            start_detached(directory, [get_hexad_program(self.bundle, build_name), process.command, "--dir", directory],
                           {"RUNTIME_DIRECTORY": str(self.get_boot_directory(build_name))})

    def start_floor(self, file_mib: int) -> None:
        program, port = self.bundle / "bin/ledger_roofline", self.layout.floor_port
        directory = self.directory / FLOOR / self.host.role
        address = socket.gethostbyname(self.host.address)
        log_hosts = self.layout.list_floor_log_hosts()

        def wait_for_nodes(hosts: list[Host]) -> str:
            for host in hosts:
                wait_for_listener(host.address, port)
            return ",".join(f"{host.address}:{port}" for host in hosts)

        if self.host.role == "storage":
            start_detached(directory, [program, "node", address, port, directory, file_mib])
        elif self.host in log_hosts:
            receivers = wait_for_nodes(self.layout.list_floor_receivers(self.host))
            start_detached(directory, [program, "node", address, port, directory, file_mib, receivers])
        elif self.host.role == "writer":
            storage_hosts = self.layout.list_hosts("storage")
            start_detached(directory, [program, "writer", address, port, wait_for_nodes(log_hosts or storage_hosts),
                                       wait_for_nodes(storage_hosts)])

    def start_postgres(self) -> None:
        standbys, port = self.layout.list_standby_hosts(), self.layout.postgres_port
        if self.host.role == "writer":
            self.run_postgres_script("primary", port)
        elif self.host in standbys:
            wait_for_listener(self.layout.writer.address, port)
            self.run_postgres_script("standby", port, self.layout.writer.address, standbys.index(self.host) + 1)

    def run_postgres_script(self, action: str, *arguments: object) -> None:
        environment = {
            "POSTGRES_BIN": str(next(self.bundle.glob("postgres/lib/postgresql/*/bin"))),
            "POSTGRES_HOST": self.host.address,
            "POSTGRES_OWNER": "nobody",
            "POSTGRES_TLS": "1",
            "PGPASSWORD": get_postgres_password(self.bundle),
        }
        command = [self.bundle / "bin/postgres_peer.sh", action, self.directory / POSTGRES, *arguments]
        subprocess.run(list(map(str, command)), check=True, env=os.environ | environment)
