"""The ledger beside PostgreSQL. The two databases never run at the same time."""

import json
from collections.abc import Iterator
from typing import Any

from harness import Cluster

from .context import Context, Peer, run_program
from .loads import run_generator, run_ledger_script
from .results import Result, format_bytes, format_number

# The arguments of ledger.py, and the client counts to try on Hexad and on PostgreSQL.
LEDGER_WORKLOADS: dict[str, tuple[list[str], tuple[int, ...], tuple[int, ...]]] = {
    "zipf": ([], (128, 384), (8, 24, 64)),
    "uniform": (["--distribution=uniform"], (128, 384), (64, 192)),
    "interactive": (["--distribution=uniform", "--interactive"], (128, 384), (64, 192)),
    "one client": ([], (1,), (1,)),
}
CACHE_BYTES = 64 << 20
# Small, because one disk holds six copies of a hundred times as much.
LARGE_LEDGER_CACHE_BYTES = 16 << 20
MIN_CACHE_BYTES = 8 << 20
# Lower bounds of the bytes that Hexad's pages take for an account, and for an entry with its index entry.
ACCOUNT_BYTES = 80
ENTRY_BYTES = 100


def run_best_ledger(context: Context, database: Cluster | Peer, name: str) -> Result:
    arguments, hexad_counts, peer_counts = LEDGER_WORKLOADS[name]
    runs = {
        count: run_ledger_script(context, database, f"{name} c={count}", *arguments, f"--clients={count}")
        for count in (peer_counts if isinstance(database, Peer) else hexad_counts)
    }
    return select_best_run(runs)


def run_best_generator(
    context: Context, database: Cluster | Peer, label: str, client_counts: tuple[int, ...], flags: dict[str, Any]
) -> Result:
    return select_best_run({count: run_generator(context, database, f"{label} c={count}", connections=count, **flags)
                            for count in client_counts})


def select_best_run(runs: dict[int, Result]) -> Result:
    """`runs` are keyed by their client counts."""
    best_count = max(runs, key=lambda count: runs[count].rate)
    runs[best_count].figures |= {"clients": best_count, "rates_by_clients": {n: run.rate for n, run in runs.items()}}
    return runs[best_count]


def compare_with_peer(result: Result, peer_result: Result) -> None:
    figures = result.figures["peer"] = peer_result.figures
    result.note += f"{result.rate / peer_result.rate:.1f}x pg {format_number(peer_result.rate)} c={figures['clients']}"
    result.note += f" p50 {format_number(figures['p50_ms'])} p99 {format_number(peer_result.p99_ms)}"


def measure_ledger(context: Context) -> Iterator[Result]:
    """ledger.py beside PostgreSQL, each at its best client count (targets: 10x Zipf, 5x uniform, 2x interactive)."""
    for name in LEDGER_WORKLOADS:
        with context.start_cluster() as cluster:
            result = run_best_ledger(context, cluster, name)
        if context.uses_peer:
            with context.start_peer() as peer:
                compare_with_peer(result, run_best_ledger(context, peer, name))
        yield result


def measure_disk_read_rate(context: Context) -> float:
    """Returns random direct 8 KiB reads/s."""
    path = context.data_directory / "fio"
    options = "rw=randread bs=8k direct=1 ioengine=libaio iodepth=64 numjobs=4 size=256M runtime=2 time_based"
    try:
        arguments = [f"--{option}" for option in options.split()]
        output = run_program("fio", "--name=read", f"--filename={path}", "--output-format=json", *arguments)
    finally:
        path.unlink(missing_ok=True)
    return float(sum(job["read"]["iops"] for job in json.loads(output)["jobs"]))


def restart_with_cache(cluster: Cluster, cache_bytes: int) -> None:
    cluster.wait_for_status(
        lambda status: all(node["backlog_bytes"] < 1 << 20 for node in status["nodes"]), "the data is materialized"
    )
    cluster.bring_down()
    settings = ("--set", f"server.cache_size={cache_bytes >> 10}KiB", "--set", "storage.max_redo_age=60s")
    cluster.change_processes("local", "up", *settings)
    cluster.wait_until_healthy()


def measure_beyond_cache(context: Context, unscaled_cache_bytes: int, data_to_cache_ratio: int) -> Result:
    """The uniform ledger with a unique index on random keys. Each table gets half of the data."""
    cache_bytes = max(context.scale_count(unscaled_cache_bytes), MIN_CACHE_BYTES)
    table_bytes = cache_bytes * data_to_cache_ratio // 2
    flags = {"accounts": table_bytes // ACCOUNT_BYTES, "idempotency_index": True, "distribution": "uniform",
             "live_entries": 0}
    load_flags = flags | {"initial_entries": table_bytes // ENTRY_BYTES, "rate": 100, "connections": 1, "warmup": 0,
                          "duration": 1}
    flags |= {"skip_load": True, "warmup": context.duration_s}
    # Loading is quicker with the default cache. It leaves the data in page files, and not in the nodes' redo memory.
    with context.start_cluster({"storage.max_redo_age": "3s"}, segment_size="16MiB") as cluster:
        run_generator(context, cluster, "load", None, **load_flags)
        restart_with_cache(cluster, cache_bytes)
        result = run_best_generator(context, cluster, f"{data_to_cache_ratio}x cache", (64, 256), flags)
    figures = result.figures
    figures["disk_reads_per_s"] = measure_disk_read_rate(context)
    disk_share = result.rate * figures["page_reads_per_row"] / figures["disk_reads_per_s"]
    result.note = f"cache {format_bytes(cache_bytes)} writer {format_bytes(figures['writer_memory_bytes'])}, "
    result.note += f"{figures['page_reads_per_row']:.2f} misses/row, "
    result.note += f"{format_number(figures['read_bytes_per_row'])} read bytes/row, "
    result.note += f"{figures['page_read_requests'] / max(figures['page_reads'], 1):.3f} req/read, "
    result.note += f"{disk_share:.0%} of the disk's {format_number(figures['disk_reads_per_s'])} reads/s"
    if context.uses_peer:
        # Below their own caches, PostgreSQL has the kernel's and Hexad has its nodes', which this does not limit.
        with context.start_peer(f"shared_buffers = {cache_bytes >> 10}kB") as peer:
            run_generator(context, peer, "load", None, **load_flags)
            peer_result = run_best_generator(context, peer, "", (64, 192), flags)
        result.note += ", "
        compare_with_peer(result, peer_result)
        result.note += f" cpu {format_number(peer_result.figures['cpu_us_per_row']['postgres'])}"
    return result


def measure_small_cache(context: Context) -> Iterator[Result]:
    """Data ten times the cache, with a unique index on random keys (targets: 250,000/s, 2x PostgreSQL)."""
    yield measure_beyond_cache(context, CACHE_BYTES, 10)


def measure_large_ledger(context: Context) -> Iterator[Result]:
    """Data 100 times the cache (targets: 500,000/s, 5x PostgreSQL, 600 read bytes and 15 us on the writer per row)."""
    yield measure_beyond_cache(context, LARGE_LEDGER_CACHE_BYTES, 100)
