"""Measures what a cluster or the peer consumes while a load runs."""

import contextlib
import os
import re
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import psutil
from harness import Cluster

from .context import Peer

COPY_COUNT = 6
# Reading the controller's status and the directory tree costs more than reading the servers' metrics.
SLOW_SAMPLE_PERIOD_S = 5
METRIC_PATTERN = re.compile(r"^(hexad_\w+)(?:\{.*\})? (\S+)$", re.MULTILINE)
COUNTER_NAMES = ("redo_sent_bytes", "page_reads", "page_read_requests", "read_received_bytes", "engine_cell_reads",
                 "engine_frame_upgrades")


@dataclass
class Sample:
    time_s: float
    writer_memory_bytes: int = 0
    memory_bytes: int = 0
    replica_lag_p99_ms: float | None = None  # Of the slowest replica, over the last second.
    backlog_bytes: int | None = None
    disk_bytes: int | None = None


@dataclass
class Usage:
    elapsed_s: float = 0
    steal_s: float = 0  # Time for which a virtual machine's cores waited for its host.
    cpu_s: dict[str, float] = field(default_factory=lambda: defaultdict(float))  # By kind of process.
    counters: dict[str, float] = field(default_factory=lambda: defaultdict(float))  # Of the writer.
    writer_names: list[str] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)


def measure_directory_bytes(directory: Path) -> int:
    byte_count = 0
    for parent, _, file_names in os.walk(directory):
        for file_name in file_names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += os.stat(os.path.join(parent, file_name)).st_blocks * 512
    return byte_count


class ClusterSampler:
    """Accumulates differences between samples, so that processes may end, restart or change role."""

    def __init__(self, cluster: Cluster):
        self.usage = Usage()
        self.cluster = cluster
        self.names = cluster.list_names()
        self.previous_values: dict[tuple[int, str], float] = {}
        self.start_time = time.monotonic()
        self.initial_steal_s = psutil.cpu_times().steal

    def compute_increase(self, pid: int, name: str, value: float) -> float:
        increase = value - self.previous_values.get((pid, name), value)
        self.previous_values[pid, name] = value
        return max(increase, 0)

    def take_sample(self) -> Sample:
        self.usage.elapsed_s = time.monotonic() - self.start_time
        self.usage.steal_s = psutil.cpu_times().steal - self.initial_steal_s
        sample = Sample(round(self.usage.elapsed_s, 2))
        for name in self.names:
            # A scenario may kill the process at any time.
            with contextlib.suppress(psutil.NoSuchProcess, OSError):
                if pid := self.cluster.get_pid(name):
                    self.sample_process(name, psutil.Process(pid), sample)
        self.usage.samples.append(sample)
        return sample

    def sample_process(self, name: str, process: psutil.Process, sample: Sample) -> None:
        kind = name.partition("-")[0]
        cpu_s = self.compute_increase(process.pid, "cpu", sum(process.cpu_times()[:2]))
        memory_bytes = process.memory_info().rss
        sample.memory_bytes += memory_bytes
        if kind != "server":
            self.usage.cpu_s["storage" if kind in ("storage", "log") else "control"] += cpu_s
            return
        metrics: dict[str, float] = defaultdict(float)
        for metric_name, value in METRIC_PATTERN.findall(self.cluster.fetch_metrics(name)):
            metrics[metric_name] = max(metrics[metric_name], float(value))
        if not metrics["hexad_server_is_writer"]:
            self.usage.cpu_s["replica"] += cpu_s
            return
        self.usage.cpu_s["writer"] += cpu_s
        if self.usage.writer_names[-1:] != [name]:
            self.usage.writer_names.append(name)
        for counter in COUNTER_NAMES:
            total = metrics[f"hexad_{counter}_total"]
            self.usage.counters[counter] += self.compute_increase(process.pid, counter, total)
        sample.writer_memory_bytes = memory_bytes
        if "hexad_replica_lag_seconds" in metrics and self.usage.samples:
            sample.replica_lag_p99_ms = metrics["hexad_replica_lag_seconds"] * 1000

    def sample_until_stopped(self, stop_event: threading.Event) -> None:
        second = 0
        while not stop_event.wait(1):
            sample = self.take_sample()
            second += 1
            if second % SLOW_SAMPLE_PERIOD_S == 2:
                sample.disk_bytes = measure_directory_bytes(self.cluster.directory)
                # No controller answers during a takeover.
                with contextlib.suppress(AssertionError):
                    sample.backlog_bytes = sum(node["backlog_bytes"] for node in self.cluster.get_status()["nodes"])
        self.take_sample()


def measure_peer_cpu_s(peer: Peer) -> float:
    """Includes the backends that have exited, whose time the postmaster inherits."""
    cpu_s = 0.0
    for process in peer.list_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_s += sum(process.cpu_times()[:4])
    return cpu_s


@contextlib.contextmanager
def measure_usage(database: Cluster | Peer) -> Iterator[Usage]:
    """The usage is complete once the block has ended."""
    if isinstance(database, Peer):
        usage, start_time, initial_cpu_s = Usage(), time.monotonic(), measure_peer_cpu_s(database)
        yield usage
        usage.elapsed_s = time.monotonic() - start_time
        usage.cpu_s["postgres"] = measure_peer_cpu_s(database) - initial_cpu_s
        return
    sampler, stop_event = ClusterSampler(database), threading.Event()
    sampler.take_sample()
    with ThreadPoolExecutor(1) as executor:
        sampling = executor.submit(sampler.sample_until_stopped, stop_event)
        try:
            yield sampler.usage
        finally:
            stop_event.set()
        sampling.result()
