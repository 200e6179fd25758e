"""The options of a run, and the clusters and peers that its scenarios start."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
from harness import REPOSITORY, Cluster

BENCH_DIRECTORY = REPOSITORY / "bench"
PEER_PORT_OFFSET = 200


class BenchmarkError(Exception):
    """A wrong answer, a failed command, or too little disk space."""


def run_program(*arguments: object, includes_stderr: bool = False, **options: Any) -> str:
    """Returns the standard output, followed by the standard error with `includes_stderr`."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise BenchmarkError(f"{command[0]} exited with {result.returncode}: {(result.stdout + result.stderr)[-1500:]}")
    return str(result.stdout + result.stderr if includes_stderr else result.stdout)


def check_answer(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise BenchmarkError(f"wrong answer: {description} is {actual}, expected {expected}")


@dataclass(frozen=True)
class Peer:
    """A running PostgreSQL primary with five standbys."""

    dsn: str
    directory: Path

    def list_processes(self) -> list[psutil.Process]:
        pid_files = self.directory.glob("*/postmaster.pid")
        postmasters = [psutil.Process(int(pid_file.read_text().split()[0])) for pid_file in pid_files]
        return [process for postmaster in postmasters for process in (postmaster, *postmaster.children())]


@dataclass(frozen=True)
class Context:
    """__main__.py describes the fields."""

    binary: Path
    duration_s: int
    scale: float
    target_rate: int
    node_count: int
    settings: dict[str, Any]
    uses_peer: bool
    uses_peer_tls: bool
    uses_pool: bool
    workloads: list[str]
    client_counts: list[int]
    base_port: int
    data_directory: Path
    output_directory: Path

    @property
    def moderate_rate(self) -> int:
        """The rate of the targets that apply under load: 250,000 row changes/s by default."""
        return self.target_rate // 3

    def is_selected(self, workload: str) -> bool:
        return not self.workloads or workload in self.workloads

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    @contextlib.contextmanager
    def start_cluster(self, settings: dict[str, Any] | None = None, **flags: Any) -> Iterator[Cluster]:
        cluster = Cluster(self.data_directory / "hexad", binary=self.binary)
        # Replaces the harness's reduced defaults, so that the product's own apply.
        cluster.flags = {"base_port": self.base_port} | flags
        cluster.settings = (settings or {}) | self.settings
        try:
            cluster.bring_up()
            cluster.wait_until_healthy()
            yield cluster
        finally:
            try:
                cluster.destroy_cluster()
            finally:
                if (log_directory := self.data_directory / "hexad-logs").exists():
                    shutil.copytree(log_directory, self.output_directory / "logs", dirs_exist_ok=True)

    @contextlib.contextmanager
    def start_peer(self, settings: str = "") -> Iterator[Peer]:
        script, directory = BENCH_DIRECTORY / "postgres_peer.sh", self.data_directory / "postgres"
        environment = os.environ | {"POSTGRES_SETTINGS": settings, "POSTGRES_TLS": str(int(self.uses_peer_tls))}
        try:
            dsn = run_program(script, "start", directory, self.base_port + PEER_PORT_OFFSET, env=environment)
            yield Peer(dsn.strip(), directory)
        finally:
            subprocess.run([script, "stop", directory], check=False)
            shutil.rmtree(directory, ignore_errors=True)
