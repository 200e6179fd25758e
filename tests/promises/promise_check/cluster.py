"""A local cluster, operated through the `hexad` commands and the files in its directory."""

import itertools
import json
import logging
import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from harness.cluster_directory import ClusterDirectory

from .workload import CheckAborted, wait_until

SITES = ["a", "b", "c"]
SANITIZER_ENVIRONMENT = {"TSAN_OPTIONS": f'suppressions="{Path(__file__).with_name("tsan_suppressions.txt")}"'}


class Process(NamedTuple):
    name: str
    kind: str
    site: str
    host: str
    port: int
    is_log_node: bool


def read_stat_fields(task_directory: Path) -> list[str]:
    """Returns the fields of a process's or thread's `stat` file, from its state on."""
    return (task_directory / "stat").read_text().rpartition(")")[2].split()


def list_tasks(process_id: int) -> list[Path]:
    """Returns the directories of the threads of a process, and of its descendants, such as a member's etcd."""
    tasks = list(Path(f"/proc/{process_id}/task").iterdir())
    child_ids = [int(child_id) for task in tasks for child_id in (task / "children").read_text().split()]
    return tasks + [task for child_id in child_ids for task in list_tasks(child_id)]


class Cluster(ClusterDirectory):
    def __init__(self, binary: Path, directory: Path, time_scale: float) -> None:
        super().__init__(directory, binary)
        self.processes: dict[str, Process] = {}
        self.namespaces: dict[str, str] = {}  # By site.
        self.environments: dict[str, dict[str, str]] = {}  # Additional variables for a process's next starts.
        self.corrupted_nodes: set[str] = set()  # They may exit at any time, and refuse their directories.
        self.pause_ids: dict[str, int] = {}  # By paused process. An id lasts until the process is resumed or ends.
        self.unexpected_exits: list[str] = []
        self._command_timeout = 120 * time_scale
        self._started: set[str] = set()
        self._may_exit: set[str] = set()
        self._pause_counter = itertools.count()
        self._start_commands: list[subprocess.Popen[bytes]] = []

    def try_command(self, *arguments: str) -> tuple[bool, str]:
        """Returns whether the `hexad` command succeeded, and its output, with its error output if it failed."""
        try:
            result = subprocess.run(
                [self.binary, *arguments, "--dir", self.directory],
                capture_output=True,
                text=True,
                errors="replace",
                timeout=self._command_timeout,
                env=SANITIZER_ENVIRONMENT | os.environ,
            )
        except subprocess.TimeoutExpired as error:
            return False, str(error)
        with (self.directory.parent / "commands.log").open("a") as log:
            log.write(result.stderr)
        return (True, result.stdout) if result.returncode == 0 else (False, result.stdout + result.stderr)

    def require_command(self, *arguments: str) -> str:
        is_successful, output = self.try_command(*arguments)
        if not is_successful:
            raise CheckAborted(f"hexad {' '.join(arguments)} failed: {output}")
        return output

    def spawn_command(self, *arguments: str, environment: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
        with (self.directory.parent / "commands.log").open("a") as log:
            return subprocess.Popen(
                [self.binary, *arguments, "--dir", self.directory],
                stdout=log,
                stderr=log,
                env=SANITIZER_ENVIRONMENT | os.environ | (environment or {}),
            )

    def create(self, flags: list[str], uses_proxies: bool) -> None:
        flags = flags + [f"--proxies={len(SITES)}"] * uses_proxies
        logging.info("hexad local up %s", " ".join(flags))
        self.require_command("local", "up", *flags)
        cluster_file = self.read_config()
        for kind in ("storage", "server", "controller", "etcd") + ("proxy",) * uses_proxies:
            for table in cluster_file[kind]:
                name, host = table["name"], table.get("host", "127.0.0.1")
                is_log_node = table.get("role") == "log"
                self.processes[name] = Process(name, kind, table["site"], host, table.get("port", 0), is_log_node)
        self._started = set(self.processes)
        if "--netns" in flags:
            for site in SITES:
                process_id = self.get_pid(self.select_names("storage", site)[0])
                name = subprocess.check_output(["ip", "netns", "identify", str(process_id)], text=True).strip()
                if not name:
                    raise CheckAborted(f"process {process_id} of site {site} is in no named network namespace")
                self.namespaces[site] = name

    def shut_down(self) -> None:
        self._detect_exits()
        self._started.clear()
        for command in self._start_commands:
            command.kill()
            command.wait()
        self.try_command("local", "resume", "all")
        self.try_command("local", "down")

    def select_names(self, kind: str | None = None, site: str | None = None) -> list[str]:
        return [
            process.name
            for process in self.processes.values()
            if kind in (None, process.kind) and site in (None, process.site)
        ]

    def select_nodes(self, are_log_nodes: bool, site: str | None = None) -> list[str]:
        names = self.select_names("storage", site)
        return [name for name in names if self.processes[name].is_log_node == are_log_nodes]

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name / "data"

    def get_dsn(self, server: str | None = None) -> str:
        return self.require_command("local", "dsn", *(["--server", server] if server else [])).strip()

    def get_proxy_dsn(self, proxy: str, is_for_replicas: bool = False) -> str:
        return self.require_command("local", "dsn", f"--proxy={proxy}", *["--replicas"] * is_for_replicas).strip()

    def list_connected_ports(self, name: str, peer_ports: set[int]) -> list[int]:
        """Returns the local ports of the process's connections to `peer_ports`."""
        directory = Path(f"/proc/{self.get_pid(name)}")
        try:
            rows = [line.split() for line in (directory / "net/tcp").read_text().splitlines()[1:]]
            socket_names = {Path(os.path.realpath(path)).name for path in (directory / "fd").iterdir()}
        except OSError:
            return []
        return [int(row[1][-4:], 16) for row in rows
                if f"socket:[{row[9]}]" in socket_names and int(row[2][-4:], 16) in peer_ports]

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.require_command("status", "--json"))
        return status

    def is_running(self, name: str) -> bool:
        return self.get_pid(name) is not None

    @contextmanager
    def allow_exit(self, names: list[str]) -> Iterator[None]:
        """A fault gives these processes cause to exit."""
        self._may_exit.update(names)
        yield
        self._may_exit.difference_update(names)

    def apply_action(self, action: str, names: Iterable[str]) -> None:
        """`action` is kill, stop, pause or resume, which skip processes that are not running, or cut_power or wipe."""
        self._detect_exits()
        targets = [name for name in names if action in ("cut_power", "wipe") or self.is_running(name)]
        if not targets:
            return
        logging.info("%s %s", action, " ".join(targets))
        for name in targets:
            if action == "pause":
                self.pause_ids.setdefault(name, next(self._pause_counter))
            else:
                self.pause_ids.pop(name, None)
        if action not in ("pause", "resume"):
            self._started.difference_update(targets)
        command = ["kill", "--power-loss"] if action == "cut_power" else [action]
        is_successful, output = self.try_command("local", *command, *targets)
        if not is_successful:
            logging.warning("%s failed: %s", action, output)

    def wait_until_stopped(self, name: str) -> None:
        """After a pause, a thread still completes its system call, which may create or delete a file."""

        def is_stopped() -> bool:
            if (process_id := self.get_pid(name)) is None:
                return True
            try:
                # A pause does not stop a server's memory holder, which only waits for the server's exit.
                tasks = [task for task in list_tasks(process_id) if (task / "comm").read_text() != "hexad-memory\n"]
                return all(read_stat_fields(task)[0] in "TZ" for task in tasks)
            except (FileNotFoundError, ProcessLookupError):
                return False

        wait_until(is_stopped, self._command_timeout, f"every thread of {name} has stopped")

    def start_processes(self, names: Iterable[str]) -> None:
        """Returns once they exist. `hexad local start` waits on until they listen, which other faults may prevent."""
        names = list(names)
        wait_until(
            lambda: not any(map(self._is_exiting, names)), self._command_timeout, f"none of {names} is still exiting"
        )
        self._detect_exits()
        old_pid_files = {name: self._read_pid_file(name) for name in names if not self.is_running(name)}
        if not old_pid_files:
            return
        logging.info("start %s", " ".join(old_pid_files))
        for name in old_pid_files:
            self._start_commands.append(
                self.spawn_command("local", "start", name, environment=self.environments.get(name))
            )
        wait_until(
            lambda: all(self._read_pid_file(name) not in ([], old) for name, old in old_pid_files.items()),
            self._command_timeout,
            f"{list(old_pid_files)} have started",
        )
        self._start_commands = [command for command in self._start_commands if command.poll() is None]
        self._started.update(old_pid_files)

    def run_nft(self, site: str, script: str) -> None:
        logging.info("nft in site %s: %s", site, script)
        subprocess.run(["ip", "netns", "exec", self.namespaces[site], "nft", script], check=True)

    def _detect_exits(self) -> None:
        for name in [name for name in self._started if not self.is_running(name)]:
            self._started.remove(name)
            last_lines = self.read_log(name).splitlines()[-3:]
            logging.warning("%s has exited: %s", name, last_lines)
            if name not in self._may_exit | self.corrupted_nodes:
                self.unexpected_exits.append(f"{name}: {last_lines}")

    def _read_pid_file(self, name: str) -> list[str]:
        """Returns the process id and its start time, which tells it from a later process with that id."""
        try:
            return (self.directory / name / "pid").read_text().split()[:2]
        except FileNotFoundError:
            return []

    def _is_exiting(self, name: str) -> bool:
        process_id = self.get_pid(name)
        try:
            return process_id is not None and read_stat_fields(Path(f"/proc/{process_id}"))[0] == "Z"
        except (FileNotFoundError, ProcessLookupError):
            return False
