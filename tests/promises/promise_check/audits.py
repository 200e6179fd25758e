"""Checks that need more than the history: the traffic counters (P5, P6), and the processes' logs."""

import re
from contextlib import closing
from pathlib import Path

from .cluster import Cluster
from .history import Violation
from .workload import CheckAborted, Workload

_PAGE_SIZE = 8192
_COPY_COUNT = 6
_MAX_BYTES_PER_ROW_CHANGE = _PAGE_SIZE // 16  # For each copy, framing included.
_MAX_REQUESTS_PER_PAGE_READ = 1.25  # Leaves room for hedges, and excludes any quorum read.
_MIN_PAGE_READ_COUNT = 50
_FAILURE_PATTERN = re.compile(r"Sanitizer|runtime error:|check failed|terminate called")


def check_write_traffic(cluster: Cluster, workload: Workload) -> float:
    """Changes one integer on each of many full, cached pages per commit. Returns the bytes per change and copy."""
    row_count, commit_count = 20, 50
    rows = ", ".join(f"({index}, 0, '{'x' * 500}')" for index in range(row_count * 20))
    updated_ids = ", ".join(str(index * 20) for index in range(row_count))
    update = f"UPDATE promise_traffic SET value = value + 1 WHERE id IN ({updated_ids})"
    with closing(workload.connect_to_writer()) as connection:
        replies = [
            connection.execute(
                "CREATE TABLE promise_traffic (id int PRIMARY KEY, value int, padding text); "
                f"INSERT INTO promise_traffic VALUES {rows}"
            ),
            connection.execute(update),
        ]
        before = cluster.get_status()
        replies += [connection.execute(update) for _ in range(commit_count)]
        after = cluster.get_status()
    if errors := [reply.message for reply in replies if reply.message]:
        raise CheckAborted(f"a write failed before any fault: {errors[0]}")
    size: float = (after["redo_bytes_sent"] - before["redo_bytes_sent"]) / (_COPY_COUNT * row_count * commit_count)
    page_read_count = after["page_reads"] - before["page_reads"]
    if not 0 < size <= _MAX_BYTES_PER_ROW_CHANGE or page_read_count != 0:
        workload.recorder.record_violation(
            "P5",
            "write_traffic",
            f"updates of cached pages sent {size:.0f} bytes for "
            f"each row and copy, and read {page_read_count} pages",
        )
    return round(size, 1)


def check_read_traffic(cluster: Cluster, workload: Workload) -> float:
    """Requires servers that started on a healthy cluster, and have read all data. Returns the requests per page."""
    servers = cluster.get_status()["servers"]
    read_count = sum(server["page_reads"] for server in servers)
    ratio: float = sum(server["page_read_requests"] for server in servers) / max(1, read_count)
    if read_count < _MIN_PAGE_READ_COUNT or ratio > _MAX_REQUESTS_PER_PAGE_READ:
        workload.recorder.record_violation(
            "P6", "read_traffic", f"{read_count} page reads took {ratio:.2f} requests each"
        )
    return round(ratio, 3)


def check_logs(output_directory: Path) -> list[Violation]:
    violations = []
    for path in sorted([*output_directory.glob("*.log"), *output_directory.glob("cluster/*/log")]):
        with path.open(errors="replace") as lines:
            violations += [
                Violation("process", "failure_report", f"{path}:{number}: {line.strip()}")
                for number, line in enumerate(lines, 1)
                if _FAILURE_PATTERN.search(line)
            ]
    return violations
