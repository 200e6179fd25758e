"""Shows where each role's machines spent their time during measured runs, from the files of `run sample`."""

import collections
import json
import math
import re
from pathlib import Path
from typing import Any

from .layout import ROLES, KitError, Layout
from .measurement import Figures
from .sampler import CPU_STATES

Sample = dict[str, Any]

CPU_COLUMNS = {"user %": ("user", "nice"), "kernel %": ("system", "irq", "softirq"), "stolen %": ("steal",),
               "idle %": ("idle", "iowait")}
# The counter, and its units in one of the column's.
RATE_COLUMNS = {"disk busy %": ("disk_busy", 0.01), "disk MB/s": ("disk_written_bytes", 1e6),
                "sent MB/s": ("sent_bytes", 1e6), "sent kpackets/s": ("sent_packets", 1e3),
                "received kpackets/s": ("received_packets", 1e3)}
MIN_LISTED_CORES = 0.03
HISTOGRAM_BUCKET = re.compile(r'hexad_(\w+)_seconds_bucket\{(?:\w+="(\w+)",)?le="(\S+)"\}')
PERCENTILES = (50, 90, 99)


def load_samples(paths: list[Path]) -> dict[str, list[Sample]]:
    """Returns them by address. A file's last line may be incomplete."""
    samples = collections.defaultdict(list)
    for path in paths:
        for sample in map(json.loads, path.read_text().split("\n")[:-1]):
            samples[sample["address"]].append(sample)
    return samples


def compute_percentiles(first_metrics: dict[str, float], last_metrics: dict[str, float]) -> dict[str, float]:
    """Returns the upper bound, in ms, of the bucket that has each percentile of each histogram."""
    histograms = collections.defaultdict(list)
    for name in first_metrics.keys() & last_metrics.keys():
        if match := HISTOGRAM_BUCKET.fullmatch(name):
            histograms[match[2] or match[1]].append((float(match[3]), last_metrics[name] - first_metrics[name]))
    return {f"{name} p{percentile}, ms":
            1000 * min(bound for bound, count in buckets if 100 * count >= percentile * max(buckets)[1])
            for name, buckets in sorted(histograms.items()) if max(buckets)[1] > 0 for percentile in PERCENTILES}


def compute_usage(first: Sample, last: Sample) -> dict[str, float]:
    duration_s = last["time"] - first["time"]
    changes = {name: total - first["host"][name] for name, total in last["host"].items()}
    core_seconds = sum(changes[state] for state in CPU_STATES)
    usage = {column: 100 * sum(map(changes.__getitem__, states)) / core_seconds
             for column, states in CPU_COLUMNS.items()}
    usage |= {column: changes[name] / unit / duration_s for column, (name, unit) in RATE_COLUMNS.items()}
    for name, totals in last["threads"].items():
        for state, total, first_total in zip(("running", "queued"), totals, first["threads"].get(name, (0, 0))):
            usage[f"{name} {state}, cores"] = (total - first_total) / duration_s
    for kind, metrics in last["metrics"].items():
        usage |= compute_percentiles(first["metrics"][kind], metrics)
    return usage


def format_role(role: str, usages: dict[str, dict[str, float]]) -> list[str]:
    lines = [f"  {f'{role}: {len(usages)} machines':34} {'median':>8} {'90%':>8} {'highest':>8}"]
    for column in dict.fromkeys(column for usage in usages.values() for column in usage):
        ranking = sorted((usage.get(column, 0), address) for address, usage in usages.items())
        if not column.endswith("cores") or ranking[-1][0] >= MIN_LISTED_CORES:
            values = (ranking[math.ceil(fraction * len(ranking)) - 1][0] for fraction in (0.5, 0.9, 1))
            lines.append(f"    {column:32} {' '.join(f'{value:8.2f}' for value in values)}  {ranking[-1][1]}")
    return lines


def format_breakdown(layout: Layout, results: dict[str, list[Figures]], samples: dict[str, list[Sample]]) -> str:
    """`results` is the output of `run measure`. The hosts' clocks must agree within a fraction of a second."""
    lines = []
    for label, run in ((label, run) for label, runs in results.items() for run in runs):
        lines.append(f"{label}: {run['row_changes_per_s']:.0f} row changes/s, p99 {run['p99_ms']} ms")
        usages: dict[str, dict[str, dict[str, float]]] = {role: {} for role in ROLES}
        for address, host_samples in samples.items():
            window = [sample for sample in host_samples if run["start_time"] <= sample["time"] <= run["end_time"]]
            if len(window) > 1:
                usages[layout.get_host(address).role][address] = compute_usage(window[0], window[-1])
        if not any(usages.values()):
            raise KitError(f"no host has two samples within a run of {label}; start `run sample` before `run measure`")
        lines += [line for role in ROLES if usages[role] for line in format_role(role, usages[role])]
    return "\n".join(lines)
