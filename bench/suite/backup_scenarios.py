"""The cost of a continuous backup, and the speed of a restore. The store is a directory on the measured disk."""

import contextlib
import json
import os
import re
import shutil
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from harness import Cluster, wait_until

from .blob_load import ROW_BYTES, load_blobs, update_blobs
from .context import BenchmarkError, Context, check_answer, run_program
from .loads import run_generator
from .monitor import COPY_COUNT, measure_directory_bytes
from .results import Result, format_bytes

AGE_SAMPLE_PERIOD_S = 0.1
AGE_PATTERN = re.compile(r"^hexad_backup_age_seconds (\S+)$", re.MULTILINE)
SENT_BYTES_PATTERN = re.compile(r"^hexad_(?:redo|replica)_sent_bytes_total (\S+)$", re.MULTILINE)
# Each has a body of random text, so that the pages do not compress.
LARGE_DOCUMENT_COUNT = 1_000_000
DOCUMENT_BYTES = 1500
COLD_ROW_COUNT = (512 << 20) // ROW_BYTES
# With the shortest retention, these change under a tenth and all of the pages between two snapshots.
COLD_ROW_RATES = (130, 40_000)
COLD_RETENTION_S = 10
# The longest time between two snapshots, and the time that one takes.
COLD_DURATION_S = 4 * COLD_RETENTION_S + 2
DISK_PROBE_BLOCK_BYTES = 4 << 20
TARGET_VOLUME_BYTES = 40e12
TARGET_NODE_COUNT = 600


@contextlib.contextmanager
def create_store(context: Context) -> Iterator[Path]:
    directory = context.data_directory / "store"
    try:
        yield directory
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def wait_for_backup(cluster: Cluster) -> dict[str, Any]:
    """Returns the backup's status once the time of the call is restorable."""
    start_time = time.time()

    def get_current_status() -> dict[str, Any] | None:
        status: dict[str, Any] = json.loads(cluster.run_command("backup", "status", "--json").stdout)
        is_current = status["latest_time"] and datetime.fromisoformat(status["latest_time"]).timestamp() >= start_time
        return status if is_current else None

    status: dict[str, Any] = wait_until(get_current_status, "the backup is current", 600)
    return status


def run_sampled_load(context: Context, cluster: Cluster, label: str, store: Path | None) -> Result:
    """Adds the bytes that the writer sends and, with a `store`, the age of the restorable point and the uploads."""
    writer, ages_s, totals = cluster.wait_for_writer(), [], []

    def record_totals() -> None:
        metrics = cluster.fetch_metrics(writer)
        redo_bytes = float(re.findall(r"^hexad_redo_sent_bytes_total (\S+)$", metrics, re.MULTILINE)[0])
        sent_bytes = sum(map(float, SENT_BYTES_PATTERN.findall(metrics)))
        totals.append((time.monotonic(), redo_bytes, sent_bytes, measure_directory_bytes(store) if store else 0))

    def sample_backup(end_event: threading.Event) -> bool:
        record_totals()
        while not end_event.wait(AGE_SAMPLE_PERIOD_S):
            # The standby archivers learn of a point later than the active one.
            ages_s.append(min(float(AGE_PATTERN.findall(cluster.fetch_metrics(name))[0]) for name in controllers))
        record_totals()
        return False

    controllers = cluster.list_names("controller")
    result = run_generator(context, cluster, label, sample_backup, rate=context.target_rate)
    elapsed_s, redo_bytes, sent_bytes, upload_bytes = (last - first for first, last in zip(*totals))
    result.figures["writer_bytes_per_row"] = sent_bytes / (elapsed_s * result.rate)
    result.note = f"writer {result.figures['writer_bytes_per_row']:.0f} B/row"
    if store:
        result.figures |= {
            "median_age_s": statistics.median(ages_s),
            "max_age_s": max(ages_s),
            "upload_to_log_ratio": upload_bytes / (redo_bytes / COPY_COUNT),
            "gap_count": wait_for_backup(cluster)["gap_count"],
        }
        result.note += (", age {median_age_s:.1f} s, at most {max_age_s:.1f}, uploads {upload_to_log_ratio:.1f}x log, "
                        "{gap_count} gaps").format(**result.figures)
    return result


def measure_backup(context: Context) -> Iterator[Result]:
    """--rate without and with a backup (targets: a point under 5 s old, 5% more on the writer, uploads 5x the log)."""
    with context.start_cluster() as cluster:
        yield run_sampled_load(context, cluster, "no backup", None)
    with create_store(context) as store, context.start_cluster(backup=f"file://{store}") as cluster:
        wait_for_backup(cluster)
        result = run_sampled_load(context, cluster, "backup", store)
        cluster.run_command("backup", "verify")
    yield result


def read_log_bytes(cluster: Cluster) -> float:
    metrics = cluster.fetch_metrics(cluster.wait_for_writer())
    return float(re.findall(r"^hexad_redo_sent_bytes_total (\S+)$", metrics, re.MULTILINE)[0]) / COPY_COUNT


def measure_upload_bytes(store: Path, duration_s: float) -> int:
    """Returns the size of the objects that appear meanwhile, including those that retention deletes again."""
    sizes: dict[Path, int] = {}
    initial_paths = set(store.rglob("*"))
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        time.sleep(AGE_SAMPLE_PERIOD_S)
        for path in set(store.rglob("*")) - initial_paths:
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and path.suffix != ".tmp":
                    sizes[path] = path.stat().st_size
    return sum(sizes.values())


def measure_cold_backup(context: Context) -> Iterator[Result]:
    """Uploads for uniform updates of incompressible pages, at the shortest retention (target: 5x the log)."""
    row_count = context.scale_count(COLD_ROW_COUNT)
    with create_store(context) as store, context.start_cluster(replicas=0) as cluster:
        load_blobs(cluster.dsn, row_count)
        cluster.bring_up("--backup", f"file://{store}", "--set", f"backup.retention={COLD_RETENTION_S}s")
        wait_for_backup(cluster)
        for row_rate in map(context.scale_count, COLD_ROW_RATES):
            with update_blobs(cluster.dsn, row_count, row_rate):
                initial_log_bytes = read_log_bytes(cluster)
                upload_bytes = measure_upload_bytes(store, COLD_DURATION_S)
                log_bytes = read_log_bytes(cluster) - initial_log_bytes
            figures = {"upload_bytes": upload_bytes, "log_bytes": log_bytes}
            note = f"uploads {format_bytes(upload_bytes)}, {upload_bytes / log_bytes:.1f}x log"
            yield Result(f"cold backup, {row_rate} rows/s", figures, note)
        cluster.run_command("backup", "verify")


def measure_disk_rates(directory: Path, byte_count: float) -> tuple[float, float]:
    """Returns the bytes/s of direct, sequential writes to six files at once, and of such copies of one file."""
    block_count = max(1, round(byte_count / COPY_COUNT / DISK_PROBE_BLOCK_BYTES))
    source, paths = directory / "probe", [directory / f"probe-{index}" for index in range(COPY_COUNT)]
    flags = [f"bs={DISK_PROBE_BLOCK_BYTES}", f"count={block_count}", "oflag=direct", "conv=fsync"]

    def measure_rate(*input_flags: str) -> float:
        start_time = time.monotonic()
        with ThreadPoolExecutor(COPY_COUNT) as executor:
            list(executor.map(lambda path: run_program("dd", f"of={path}", *input_flags, *flags), paths))
        elapsed_s = time.monotonic() - start_time
        paths[0].rename(source)
        for path in paths[1:]:
            path.unlink()
        return COPY_COUNT * block_count * DISK_PROBE_BLOCK_BYTES / elapsed_s

    rates = measure_rate("if=/dev/zero"), measure_rate(f"if={source}", "iflag=direct")
    source.unlink()
    return rates


def load_documents(cluster: Cluster, document_count: int) -> None:
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id bigint PRIMARY KEY, body text)")
        for first_id in range(0, document_count, 50_000):
            with connection.cursor().copy("COPY documents FROM STDIN") as copy:
                for document_id in range(first_id, min(first_id + 50_000, document_count)):
                    copy.write(f"{document_id}\t{os.urandom(DOCUMENT_BYTES // 2).hex()}\n")


def summarize_documents(cluster: Cluster) -> object:
    with cluster.open_connection() as connection:
        return connection.execute("SELECT count(*), sum(length(body)), min(body), max(body) FROM documents").fetchone()


def run_restore(context: Context, document_count: int) -> Result:
    key_file = context.data_directory / "backup_key"
    with create_store(context) as store:
        with context.start_cluster(replicas=0) as source:
            load_documents(source, document_count)
            expected_summary = summarize_documents(source)
            start_time = time.monotonic()
            source.bring_up("--backup", f"file://{store}")
            backup_bytes = wait_for_backup(source)["size_bytes"]
            snapshot_s = time.monotonic() - start_time
            shutil.copy(source.directory / "admin/backup_key", key_file)
        start_time = time.monotonic()
        with context.start_cluster(replicas=0, restore_from=f"file://{store}", backup_key=key_file) as restored:
            restore_s = time.monotonic() - start_time
            check_answer("the restored documents' summary", summarize_documents(restored), expected_summary)
            node_count = len(restored.list_names("storage"))
    figures = {"backup_bytes": backup_bytes, "snapshot_s": snapshot_s, "restore_s": restore_s, "node_count": node_count}
    note = f"{restore_s:.1f} s until six copies are ready; first snapshot {snapshot_s:.1f} s"
    return Result(f"restore {format_bytes(backup_bytes)}", figures, note)


def measure_restore(context: Context) -> Iterator[Result]:
    """Restores of two sizes, ten times apart, against the disk's limit (target: 70%), extrapolated to 40 TB."""
    document_count = context.scale_count(LARGE_DOCUMENT_COUNT)
    yield (small := run_restore(context, max(1, document_count // 10)))
    yield (large := run_restore(context, document_count))
    # The difference excludes the time that the processes take to start.
    byte_count, elapsed_s = (large.figures[name] - small.figures[name] for name in ("backup_bytes", "restore_s"))
    if elapsed_s <= 0:
        raise BenchmarkError("the larger restore took no longer than the smaller one; raise --scale")
    rate = byte_count / elapsed_s
    disk_rates = measure_disk_rates(context.data_directory, COPY_COUNT * byte_count)
    write_share, copy_share = (COPY_COUNT * rate / disk_rate for disk_rate in disk_rates)
    hour_count = TARGET_VOLUME_BYTES / (rate / large.figures["node_count"] * TARGET_NODE_COUNT) / 3600
    figures = {"bytes_per_s": rate, "write_share": write_share, "copy_share": copy_share,
               "hours_for_40_tb": hour_count}
    note = (f"{rate / 1e6:.0f} MB/s, {write_share:.0%} of six writes, {copy_share:.0%} of six file copies; "
            f"40 TB on {TARGET_NODE_COUNT} such nodes: {hour_count:.1f} h")
    yield Result("restore rate", figures, note)
