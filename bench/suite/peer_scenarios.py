"""The ledger beside PostgreSQL. The two databases never run at the same time."""

import json
import random
from collections.abc import Iterator

import psycopg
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
# In pages, an account takes about 95 bytes, and an entry with its index entry about 150. Each table gets half the data.
ACCOUNTS_PER_CACHE_BYTE = 5 / 95
ENTRIES_PER_CACHE_BYTE = 5 / 150
ROWS_PER_COPY = 50_000
CACHE_CONNECTION_COUNT = 256
PAGE_BYTES = 8192


def run_best_ledger(context: Context, database: Cluster | Peer, name: str) -> Result:
    arguments, hexad_counts, peer_counts = LEDGER_WORKLOADS[name]
    runs = {
        count: run_ledger_script(context, database, f"{name} c={count}", *arguments, f"--clients={count}")
        for count in (peer_counts if isinstance(database, Peer) else hexad_counts)
    }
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


def load_indexed_ledger(context: Context, database: Cluster | Peer, account_count: int, entry_count: int) -> None:
    run_generator(context, database, "load", accounts=account_count, rate=100, connections=1, warmup=0, duration=1)
    generator = random.Random()
    with psycopg.connect(database.dsn, autocommit=True) as connection:
        for start in range(0, entry_count, ROWS_PER_COPY):
            # Leg 20 is beyond any that the generator has just used, so the primary keys are new.
            rows = [
                f"{index * account_count // entry_count}\t{index + 1}\t20\t0\t{generator.getrandbits(62)}\t"
                f"{generator.getrandbits(62)}\t{generator.getrandbits(144):036x}\n"
                for index in range(start, min(start + ROWS_PER_COPY, entry_count))
            ]
            with connection.cursor().copy("COPY entries FROM STDIN") as copy:
                copy.write("".join(rows))
        connection.execute("CREATE UNIQUE INDEX entries_reference ON entries (reference_high, reference_low)")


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


def measure_small_cache(context: Context) -> Iterator[Result]:
    """Data ten times the cache, with a unique index on random keys (targets: 250,000/s, 2x PostgreSQL)."""
    cache_bytes = max(context.scale_count(CACHE_BYTES), 8 << 20)
    account_count, entry_count = int(cache_bytes * ACCOUNTS_PER_CACHE_BYTE), int(cache_bytes * ENTRIES_PER_CACHE_BYTE)
    flags = {"accounts": account_count, "skip_load": True, "distribution": "uniform", "live_entries": 0}
    flags["warmup"] = context.duration_s
    # Loading is quicker with the default cache. It leaves the data in page files, and not in the nodes' redo memory.
    with context.start_cluster({"storage.max_redo_age": "3s"}, segment_size="16MiB") as cluster:
        load_indexed_ledger(context, cluster, account_count, entry_count)
        cluster.wait_for_status(
            lambda status: all(node["backlog_bytes"] < 1 << 20 for node in status["nodes"]), "the data is materialized"
        )
        cluster.bring_down()
        settings = ("--set", f"server.cache_size={cache_bytes >> 10}KiB", "--set", "storage.max_redo_age=60s")
        cluster.change_processes("local", "up", *settings)
        cluster.wait_until_healthy()
        result = run_generator(context, cluster, "10x cache", None, connections=CACHE_CONNECTION_COUNT, **flags)
    figures = result.figures
    figures["disk_reads_per_s"] = measure_disk_read_rate(context)
    page_reads_per_s = result.rate * figures["page_reads_per_row"]
    disk_share = page_reads_per_s / figures["disk_reads_per_s"]
    result.note = f"cache {format_bytes(cache_bytes)} writer {format_bytes(figures['writer_memory_bytes'])}, "
    result.note += f"{figures['page_reads_per_row']:.2f} misses/row, {page_reads_per_s * PAGE_BYTES / 1e6:.0f} MB/s, "
    result.note += f"{figures['page_read_requests'] / max(figures['page_reads'], 1):.3f} req/read, "
    result.note += f"{disk_share:.0%} of the disk's {format_number(figures['disk_reads_per_s'])} reads/s"
    if context.uses_peer:
        # Below their own caches, both databases have the kernel's page cache, which this does not limit.
        with context.start_peer(f"shared_buffers = {cache_bytes >> 10}kB") as peer:
            load_indexed_ledger(context, peer, account_count, entry_count)
            runs = {count: run_generator(context, peer, "", None, connections=count, **flags) for count in (64, 192)}
        best_count = max(runs, key=lambda count: runs[count].rate)
        runs[best_count].figures["clients"] = best_count
        result.note += ", "
        compare_with_peer(result, runs[best_count])
    yield result
