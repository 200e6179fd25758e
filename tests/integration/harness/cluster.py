import json
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg

from .cluster_directory import BINARY, ClusterDirectory
from .waiting import DEFAULT_TIMEOUT_S, wait_until

FAILURE_PATTERN = re.compile(
    r"check failed|\bcritical\b|Sanitizer|runtime error:|terminate called|^panic:|certificate of \S+ does not permit")
# Small enough that many clusters run side by side.
DEFAULT_FLAGS = {"nodes_per_site": 3, "replicas": 2, "segment_size": "64MiB", "cache_size": "256MiB"}
DEFAULT_SETTINGS = {
    "server.session_thread_count": 4,
    "server.network_thread_count": 2,
    "server.max_spin_duration": "0us",
    "storage.max_spin_duration": "0us",
    "storage.redo_memory": "128MiB",
}


class Cluster(ClusterDirectory):
    """A cluster of real processes, managed with `hexad local`, in which a crash fails the test.

    `flags` are those of `hexad local up` (nodes_per_site=4, netns=True), and `settings` those of its --set
    ({"server.max_snapshot_age": "2s"}).
    """

    def __init__(self, directory: Path, settings: dict[str, Any] | None = None, binary: Path = BINARY, **flags: Any):
        super().__init__(directory, binary)
        self.flags = DEFAULT_FLAGS | flags
        self.settings = DEFAULT_SETTINGS | (settings or {})
        self.log_directory = self.directory.with_name(self.directory.name + "-logs")
        self.allowed_log_patterns: list[str] = []
        self.expected_names: set[str] = set()
        self.last_change_time = time.monotonic()
        # Replaces the connect_timeout of `dsn`, which is short so that a client skips a server that is paused.
        self.connect_timeout_s: int | None = None
        # Sends connections that name no server through the first proxy.
        self.uses_proxy = False
        self.proxy_dsn_flags = ["--proxy"]

    def bring_up(self, *extra_arguments: object) -> None:
        """Creates or restarts the cluster, and waits until it is healthy."""
        arguments: list[object] = []
        if not (self.directory / "cluster.toml").exists():
            for name, value in self.flags.items():
                flag = "--" + name.replace("_", "-")
                arguments += [] if value is False else [flag] if value is True else [flag, value]
            for key, value in self.settings.items():
                arguments += ["--set", f"{key}={json.dumps(value)}"]
        self.change_processes("local", "up", *arguments, *extra_arguments)
        if not self.flags.get("no_servers"):
            self.wait_until_healthy()

    def bring_down(self) -> None:
        self.change_processes("local", "down")

    def change_processes(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs a command that may start or end processes. A process that ends at any other time has crashed."""
        self.check_processes()
        result = self.run_command(*arguments)
        self.last_change_time = time.monotonic()
        self.expected_names = {name for name in self.list_names() if self.get_pid(name)}
        return result

    def start_processes(self, *targets: str) -> None:
        self.change_processes("local", "start", *targets)

    def stop_processes(self, *targets: str) -> None:
        self.change_processes("local", "stop", *targets)

    def kill_processes(self, *targets: str) -> None:
        self.change_processes("local", "kill", *targets)

    def cut_power(self, *targets: str) -> None:
        self.change_processes("local", "kill", "--power-loss", *targets)

    def wipe_processes(self, *targets: str) -> None:
        self.change_processes("local", "wipe", *targets)

    def pause_processes(self, *targets: str) -> None:
        self.run_command("local", "pause", *targets)

    def resume_processes(self, *targets: str) -> None:
        self.run_command("local", "resume", *targets)

    def partition_site(self, site: str) -> None:
        self.run_command("local", "partition", site)

    def heal_partitions(self) -> None:
        self.run_command("local", "heal")

    @property
    def dsn(self) -> str:
        """Finds the writer among all servers."""
        return self.format_dsn(*self.proxy_dsn_flags) if self.uses_proxy else self.format_dsn()

    def get_writer_dsn(self) -> str:
        """Has a single host."""
        return self.dsn if self.uses_proxy else self.get_server_dsn(self.wait_for_writer())

    def get_server_dsn(self, name: str) -> str:
        return self.format_dsn("--server", name)

    def format_dsn(self, *arguments: str) -> str:
        dsn = super().format_dsn(*arguments)
        return dsn if self.connect_timeout_s is None else f"{dsn} connect_timeout={self.connect_timeout_s}"

    def open_connection(self, server: str | None = None, **options: Any) -> psycopg.Connection[Any]:
        """Returns an autocommit psycopg connection to the writer, or to `server`."""
        defaults: dict[str, Any] = {"autocommit": True, "connect_timeout": DEFAULT_TIMEOUT_S}
        if self.uses_proxy and options.get("target_session_attrs") == "standby":
            return psycopg.connect(self.format_dsn("--proxy", "--replicas"), **defaults | options)
        return psycopg.connect(self.get_server_dsn(server) if server else self.dsn, **defaults | options)

    def get_status(self) -> dict[str, Any]:
        """Lacks the part of any process that replies slowly. Adds `node_report_time`, on the monotonic clock."""
        start_time = time.monotonic()
        status = super().get_status()
        return status | {"node_report_time": start_time - status.get("node_report_age_seconds", 0)}

    def get_complete_status(self) -> dict[str, Any]:
        """Returns a status to which both the writer and the active controller have contributed."""
        return self.wait_for_status(
            lambda status: status["writer"] and status["controller"] == status["active_controller"],
            "the writer and the active controller reply")

    def list_copy_nodes(self, segment_id: int, site: str | None = None) -> list[str]:
        """Returns the nodes that hold the segment's full copies."""
        copies = self.get_complete_status()["segments"][segment_id]["copies"]
        return [copy["node"] for copy in copies if not copy["log_only"] and site in (None, copy["site"])]

    def wait_for_status(self, predicate: Callable[[Any], object], description: str) -> Any:
        """Returns the first status that satisfies `predicate`."""
        def get_matching_status() -> dict[str, Any] | None:
            self.check_processes()
            status = self.get_status()
            return status if predicate(status) else None

        try:
            return wait_until(get_matching_status, description)
        except AssertionError as error:
            raise AssertionError(f"{error}\n{self.run_command('status', '--nodes').stdout}") from None

    def wait_for_writer(self, excluded_name: str | None = None) -> str:
        """Returns the name of a writer that accepts commits."""
        return self.wait_for_status(
            lambda status: status["is_writable"] and status["writer"] != excluded_name, "a writer accepts commits"
        )["writer"]

    def wait_until_healthy(self) -> dict[str, Any]:
        """Waits for a writer, six ready copies of every segment, and every running process to take part."""
        def is_healthy(status: dict[str, Any]) -> bool:
            running_servers = [server for server in status["servers"] if self.get_pid(server["name"])]
            return (
                status["is_writable"]
                and status["node_report_time"] >= self.last_change_time
                and status["min_live_copies"] == 6
                and status["changing_segment_count"] == 0
                and all(server["role"] in ("writer", "replica") for server in running_servers)
                and all((node["state"] == "up") == bool(self.get_pid(node["name"])) for node in status["nodes"])
                and all(copy["state"] == "ready" for segment in status["segments"] for copy in segment["copies"])
                and not any(self.get_pid(name) for name in status["unhealthy_etcd_members"])
            )

        return self.wait_for_status(is_healthy, "the cluster is healthy")

    def wait_until_materialized(self) -> None:
        self.wait_for_status(
            lambda status: status["nodes"] and not any(node["backlog_bytes"] for node in status["nodes"]),
            "no node has a redo backlog")

    def verify_copies(self) -> str:
        """Waits until the cluster is healthy, and runs `hexad verify`."""
        self.wait_until_healthy()
        return self.run_command("verify").stdout

    def allow_log_pattern(self, pattern: str) -> None:
        """Accepts log lines that would otherwise fail the test."""
        self.allowed_log_patterns.append(pattern)

    def check_processes(self) -> None:
        for name in sorted(self.expected_names):
            assert self.get_pid(name), f"{name} has crashed:\n{self.read_log(name)[-3000:]}"

    def check_logs(self) -> None:
        for log_file in sorted(self.directory.glob("*/log")):
            for line in log_file.read_text(errors="replace").splitlines():
                is_allowed = any(re.search(pattern, line) for pattern in self.allowed_log_patterns)
                assert is_allowed or not FAILURE_PATTERN.search(line), f"{log_file.parent.name} logged: {line}"

    def destroy_cluster(self) -> None:
        """Stops everything and deletes the data. Keeps the logs, in log_directory, and fails if they show a crash."""
        if not self.directory.exists():
            return
        try:
            self.check_processes()
            self.check_logs()
        finally:
            self.kill_local_cluster()
            self.copy_logs(self.log_directory)
            shutil.rmtree(self.directory)
