"""A scenario's results, and their table, JSON file and plot."""

import dataclasses
import json
import os
import statistics
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .monitor import COPY_COUNT, Usage

CPU_KINDS = ("writer", "replica", "storage", "generator")
HEADER = ["", "rate/s", "p50", "p99", "p99.9", "pause", "cpu w/r/s/g", "redo", "lag", "steal", "reads/req"]
LEGEND = "times: ms; cpu: us/row in writer/replicas/storage/generator; redo: bytes/row/copy"


@dataclass
class Result:
    """One row of the table. A result without a `rate` is shown as its label and note."""

    label: str
    figures: dict[str, Any] = field(default_factory=dict)
    note: str = ""
    load_average: float = field(default_factory=lambda: round(os.getloadavg()[0], 1))

    @property
    def rate(self) -> float:
        return float(self.figures["row_changes_per_s"])

    @property
    def p99_ms(self) -> float:
        return float(self.figures["p99_ms"])


def describe_usage(usage: Usage, row_count: float) -> dict[str, Any]:
    """`row_count` is the number of row changes that `usage` covers."""
    row_count = max(row_count, 1)
    figures: dict[str, Any] = {"cpu_us_per_row": {kind: cpu_s * 1e6 / row_count for kind, cpu_s in usage.cpu_s.items()}}
    if not usage.samples:
        return figures
    lags = [sample.replica_lag_p99_ms for sample in usage.samples if sample.replica_lag_p99_ms is not None]
    return figures | {
        "redo_bytes_per_row_per_copy": usage.counters["redo_sent_bytes"] / COPY_COUNT / row_count,
        "steal_cores": usage.steal_s / usage.elapsed_s,
        "page_reads": usage.counters["page_reads"],
        "page_read_requests": usage.counters["page_read_requests"],
        "page_reads_per_row": usage.counters["page_reads"] / row_count,
        # An older build does not count them.
        "read_bytes_per_row": usage.counters["read_received_bytes"] / row_count or None,
        "cell_reads_per_row": usage.counters["engine_cell_reads"] / row_count,
        "frame_upgrades_per_row": usage.counters["engine_frame_upgrades"] / row_count,
        # The writer exports only each second's p99. Their maximum bounds the p99 of the run from above.
        "replica_lag_p99_ms": max(lags, default=None),
        "median_replica_lag_p99_ms": statistics.median(lags) if lags else None,
        "writer_memory_bytes": max(sample.writer_memory_bytes for sample in usage.samples),
        "memory_bytes": max(sample.memory_bytes for sample in usage.samples),
        "writer_names": usage.writer_names,
        "samples": [dataclasses.asdict(sample) for sample in usage.samples],
    }


def format_number(value: float | None) -> str:
    if value is None:
        return "-"
    if value >= 1e6:
        return f"{value / 1e6:.2f}M"
    if value >= 1e4:
        return f"{value / 1e3:.0f}k"
    return f"{value:.0f}" if value >= 10 or value == 0 else f"{value:.1f}" if value >= 1 else f"{value:.2f}"


def format_bytes(byte_count: float | None) -> str:
    if byte_count is None:
        return "-"
    return f"{byte_count / 2**30:.1f}G" if byte_count >= 2**30 else f"{byte_count / 2**20:.0f}M"


def format_cells(result: Result) -> list[str]:
    figures, cpu_us = result.figures, result.figures["cpu_us_per_row"]
    load_names = ("row_changes_per_s", "p50_ms", "p99_ms", "p999_ms", "longest_pause_ms")
    usage_names = ("redo_bytes_per_row_per_copy", "replica_lag_p99_ms", "steal_cores")
    cpu_kinds = ("postgres",) if "postgres" in cpu_us else CPU_KINDS
    return [
        result.label,
        *(format_number(figures.get(name)) for name in load_names),
        "/".join(format_number(cpu_us.get(kind)) for kind in cpu_kinds),
        *(format_number(figures.get(name)) for name in usage_names),
        "/".join(format_number(figures[name]) for name in ("page_reads", "page_read_requests"))
        if figures.get("page_read_requests")
        else "-",
    ]


def format_table(results: list[Result]) -> str:
    cells = [format_cells(result) if "row_changes_per_s" in result.figures else [] for result in results]
    widths = [max(map(len, column)) for column in zip(HEADER, *filter(None, cells))]

    def format_row(row: list[str]) -> str:
        return " ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:-1], widths[1:]), row[-1]]).rstrip(" -")

    lines = [LEGEND, format_row(HEADER)] if any(cells) else []
    for result, row in zip(results, cells):
        lines.append(" | ".join(filter(None, [format_row(row) if row else result.label, result.note])))
    return "\n".join(lines)


def write_json(path: Path, options: dict[str, Any], results: dict[str, list[Result]]) -> None:
    scenarios = {name: [dataclasses.asdict(result) for result in values] for name, values in results.items()}
    path.write_text(json.dumps({"options": options, "scenarios": scenarios}, indent=1, default=str) + "\n")


def plot_latency(path: Path, results: dict[str, list[Result]]) -> None:
    """Plots p99 against throughput: the sweep as a line, and the runs of other scenarios as points."""
    from matplotlib.figure import Figure  # Takes a second, which --help should not.

    figure = Figure(figsize=(9, 5), layout="constrained")
    axes = figure.add_subplot(xlabel="thousand row changes/s", ylabel="commit p99 (ms)", yscale="log")
    for name, values in results.items():
        runs = [result for result in values if "row_changes_per_s" in result.figures]
        for is_peer in (False, True):
            points = [(run.rate / 1000, run.p99_ms) for run in runs if ("samples" not in run.figures) == is_peer]
            if points:
                style = "x" if is_peer else "o-" if name == "sweep" else "o"
                axes.plot(*zip(*points), style, label=f"{name} (PostgreSQL)" if is_peer else name)
        for limit_ms in (result.figures["limit_ms"] for result in values if "limit_ms" in result.figures):
            axes.axhline(limit_ms, color="gray", linestyle="--", label="latency limit")
    if axes.lines:
        axes.set_xlim(left=0)
        axes.grid(alpha=0.3, which="both")
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
        figure.savefig(path, dpi=110)
