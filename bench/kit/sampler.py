"""Records each second what a host's cores, threads, link and disks have done, and its processes' metrics."""

import collections
import contextlib
import json
import os
import re
import time
from pathlib import Path

from .layout import Process
from .measurement import fetch_metrics

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512


def read_host_totals() -> dict[str, float]:
    """Seconds, bytes and packets since boot. The link is the interface that has sent the most, and the disk the one
    that has been busy the longest."""
    tick_counts = Path("/proc/stat").read_text().split()[1:]
    totals = {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, tick_counts)}
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    link = max(interfaces, key=lambda fields: (fields[0] != "lo", int(fields[9])))
    disk = max(map(str.split, Path("/proc/diskstats").read_text().splitlines()), key=lambda fields: int(fields[12]))
    return totals | {"received_bytes": int(link[1]), "received_packets": int(link[2]), "sent_bytes": int(link[9]),
                     "sent_packets": int(link[10]), "disk_written_bytes": int(disk[9]) * SECTOR_BYTES,
                     "disk_busy": int(disk[12]) / 1000}


class ThreadTotals:
    """Seconds on a core and in the run queue, for each thread name without its number. Ended threads stay counted."""

    def __init__(self) -> None:
        self._previous_times: dict[Path, tuple[int, int]] = {}
        self._totals: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0])

    def update_totals(self) -> dict[str, list[float]]:
        for directory in Path("/proc").glob("[0-9]*/task/*"):
            with contextlib.suppress(OSError, ValueError):
                running_ns, queued_ns, _ = map(int, (directory / "schedstat").read_text().split())
                previous_running_ns, previous_queued_ns = self._previous_times.get(directory, (0, 0))
                if running_ns > previous_running_ns:
                    totals = self._totals[re.sub(r"[-/]?\d+\S*$", "", (directory / "comm").read_text().strip())]
                    totals[0] += (running_ns - previous_running_ns) / 1e9
                    totals[1] += (queued_ns - previous_queued_ns) / 1e9
                self._previous_times[directory] = running_ns, queued_ns
        return self._totals


def record_samples(address: str, processes: list[Process], output_path: Path, duration_s: int) -> None:
    """Appends a line of JSON each second. Of several processes of one kind, only the last one's metrics are read."""
    processes_by_kind = {process.kind: process for process in processes if process.kind != "etcd"}
    thread_totals = ThreadTotals()
    with output_path.open("a") as output:
        for _ in range(duration_s):
            sample = {"address": address, "time": time.time(), "host": read_host_totals(),
                      "threads": thread_totals.update_totals(),
                      "metrics": {kind: fetch_metrics(process) for kind, process in processes_by_kind.items()}}
            print(json.dumps(sample), file=output, flush=True)
            time.sleep(1 - time.time() % 1)
