"""The ledger beside PostgreSQL. The two databases never run at the same time."""

import random
from collections.abc import Iterator

import psycopg
from harness import Cluster

from .context import Context, Peer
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


def measure_small_cache(context: Context) -> Iterator[Result]:
    """Data ten times the cache, with a unique index on random keys (targets: 250,000/s, 2x PostgreSQL)."""
    cache_bytes = max(context.scale_count(CACHE_BYTES), 8 << 20)
    account_count, entry_count = int(cache_bytes * ACCOUNTS_PER_CACHE_BYTE), int(cache_bytes * ENTRIES_PER_CACHE_BYTE)
    flags = {"accounts": account_count, "skip_load": True, "distribution": "uniform", "live_entries": 0}
    with context.start_cluster(segment_size="16MiB") as cluster:
        # Loading is quicker with the default cache.
        load_indexed_ledger(context, cluster, account_count, entry_count)
        cluster.bring_down()
        cluster.change_processes("local", "up", "--set", f"server.cache_size={cache_bytes >> 10}KiB")
        cluster.wait_until_healthy()
        result = run_generator(context, cluster, "10x cache", None, **flags)
    figures = result.figures
    result.note = f"cache {format_bytes(cache_bytes)} writer {format_bytes(figures['writer_memory_bytes'])}, "
    result.note += f"{figures['page_reads_per_row']:.2f} misses/row, "
    result.note += f"{figures['page_read_requests'] / max(figures['page_reads'], 1):.3f} req/read"
    if context.uses_peer:
        # PostgreSQL also has the kernel's page cache, which this does not limit. Hexad's files bypass it.
        with context.start_peer(f"shared_buffers = {cache_bytes >> 10}kB") as peer:
            load_indexed_ledger(context, peer, account_count, entry_count)
            runs = {count: run_generator(context, peer, "", None, connections=count, **flags) for count in (64, 192)}
        best_count = max(runs, key=lambda count: runs[count].rate)
        runs[best_count].figures["clients"] = best_count
        result.note += ", "
        compare_with_peer(result, runs[best_count])
    yield result
