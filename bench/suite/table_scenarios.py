"""The workloads of bench/workloads, with data beyond the cache."""

import contextlib
import json
import subprocess
from collections.abc import Iterator

from harness import BINARY, Cluster

from .context import BenchmarkError, Context, Peer, run_program
from .loads import MIN_WARMUP_S, list_replica_dsns
from .monitor import measure_usage
from .peer_scenarios import (LARGE_LEDGER_CACHE_BYTES, MIN_CACHE_BYTES, compare_with_peer, restart_with_cache,
                             select_best_run)
from .results import Result, describe_usage, format_bytes, format_number

PROGRAM = BINARY.with_name("table_workloads")
CACHE_BYTES = 2 * LARGE_LEDGER_CACHE_BYTES
DATA_TO_CACHE_RATIO = 10
# Lower bounds of the bytes that Hexad's pages take for a group of rows, with their index entries.
GROUP_BYTES = {"payments": 1800, "orders": 2000, "cards": 2000, "readings": 80}
HEXAD_CLIENT_COUNTS = (64, 256)
PEER_CLIENT_COUNTS = (32, 128)
# `table_workloads run` needs eight groups for each connection.
MIN_GROUP_COUNT = 8 * max(HEXAD_CLIENT_COUNTS)


def get_cache_bytes(context: Context) -> int:
    return max(context.scale_count(CACHE_BYTES), MIN_CACHE_BYTES)


def load_tables(context: Context, dsn: str, name: str) -> int:
    """Returns the number of groups."""
    group_count = max(context.scale_count(CACHE_BYTES * DATA_TO_CACHE_RATIO // GROUP_BYTES[name]), MIN_GROUP_COUNT)
    run_program(PROGRAM, "load", name, f"--dsn={dsn}", f"--groups={group_count}")
    return group_count


@contextlib.contextmanager
def start_loaded_cluster(context: Context, name: str) -> Iterator[tuple[Cluster, int]]:
    """Loads with the default cache, which is quicker, and restarts with the small one."""
    with context.start_cluster({"storage.max_redo_age": "3s"}, segment_size="16MiB") as cluster:
        group_count = load_tables(context, cluster.dsn, name)
        restart_with_cache(cluster, get_cache_bytes(context))
        yield cluster, group_count


def run_workload(context: Context, database: Cluster | Peer, dsn: str, label: str, *arguments: str) -> Result:
    command = [str(PROGRAM), "run", *arguments, f"--dsn={dsn}", f"--duration={context.duration_s}",
               f"--warmup={MIN_WARMUP_S}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stdout and process.stderr
        # One line for each second.
        messages = [process.stderr.readline() for _ in range(MIN_WARMUP_S)]
        with measure_usage(database) as usage:
            messages += [process.stderr.readline() for _ in range(context.duration_s)]
        output = process.stdout.read()
        messages.append(process.stderr.read())
    if process.returncode != 0:
        raise BenchmarkError(f"{PROGRAM.name} failed in {label!r}: {''.join(messages)[-1500:]}")
    figures = json.loads(output)
    rate = max(figures["row_changes_per_s"], 1)
    figures |= describe_usage(usage, rate * usage.elapsed_s)
    figures["cpu_us_per_row"]["generator"] = figures["generator_cpu_cores"] * 1e6 / rate
    return Result(label, figures)


def run_best_workload(context: Context, database: Cluster | Peer, name: str) -> Result:
    counts = PEER_CLIENT_COUNTS if isinstance(database, Peer) else HEXAD_CLIENT_COUNTS
    return select_best_run({count: run_workload(context, database, database.dsn, f"{name} c={count}", name,
                                                f"--connections={count}") for count in counts})


def measure_table_workloads(context: Context) -> Iterator[Result]:
    """Random UUIDs, secondary indexes, deletes and range reads, at ten times the cache (target: 3x PostgreSQL)."""
    for name in ("payments", "orders", "cards"):
        with start_loaded_cluster(context, name) as (cluster, _):
            result = run_best_workload(context, cluster, name)
        result.note = (f"cache {format_bytes(get_cache_bytes(context))}, "
                       f"{result.figures['page_reads_per_row']:.2f} misses/row, "
                       f"{format_number(result.figures['read_bytes_per_row'])} read bytes/row, ")
        if context.uses_peer:
            with context.start_peer(f"shared_buffers = {get_cache_bytes(context) >> 10}kB") as peer:
                load_tables(context, peer.dsn, name)
                compare_with_peer(result, run_best_workload(context, peer, name))
        yield result


def measure_cold_reads(context: Context) -> Iterator[Result]:
    """Point reads and scans on a replica, at ten times the cache (target: 200,000 reads/s)."""
    with start_loaded_cluster(context, "readings") as (cluster, group_count):
        dsn = list_replica_dsns(cluster)[0]
        for label, arguments in (("point reads c=256", ["--connections=256"]),
                                 ("point reads c=8 pipelined", ["--connections=8", "--pipeline-depth=128"])):
            yield run_workload(context, cluster, dsn, label, "readings", *arguments)
        for label, is_snapshot_old in (("scan", False), ("scan at an old snapshot", True)):
            figures = json.loads(run_program(PROGRAM, "scan", f"--dsn={cluster.dsn}", f"--read-dsn={dsn}",
                                             f"--groups={group_count}", *["--old-snapshot"] * is_snapshot_old))
            yield Result(label, figures, f"{format_number(figures['rows_per_s'])} rows/s")
