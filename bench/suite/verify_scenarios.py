"""The duration of `hexad verify` at two sizes, and its extrapolation to the full size."""

import re
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from .context import BenchmarkError, Context
from .loads import run_generator
from .peer_scenarios import restart_with_cache
from .results import Result, format_bytes

PAGE_BYTES = 8192
LARGE_ENTRY_COUNT = 20_000_000
CACHE_BYTES = 16 << 20
IDLE_DURATION_S = 2
TARGET_PAGE_COUNT = 40e12 / PAGE_BYTES
# Each of the measured cluster's six nodes has every page, and each of 600 nodes has a hundredth.
TARGET_NODE_PAGE_COUNT = TARGET_PAGE_COUNT / 100


def read_thread_cpu_ns(pid: int) -> Counter[str]:
    """Returns the CPU time of each of the process's threads, by id."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return Counter({task.name: int((task / "schedstat").read_text().split()[0]) for task in tasks})


def run_verification(context: Context, entry_count: int) -> Result:
    with context.start_cluster({"storage.max_redo_age": "3s"}, nodes_per_site=2, segments=12, replicas=0) as cluster:
        run_generator(context, cluster, "load", None, accounts=1000, live_entries=0, initial_entries=entry_count,
                      rate=100, connections=1, warmup=0, duration=1)
        restart_with_cache(cluster, CACHE_BYTES)
        pid = cluster.get_pid(cluster.wait_for_writer())
        assert pid is not None
        initial_cpu_ns = read_thread_cpu_ns(pid)
        time.sleep(IDLE_DURATION_S)
        start_cpu_ns, start_time = read_thread_cpu_ns(pid), time.monotonic()
        output = cluster.run_command("verify", timeout_s=3600).stdout
        elapsed_s, busy_cpu_ns = time.monotonic() - start_time, read_thread_cpu_ns(pid) - start_cpu_ns
    idle_cpu_ns = start_cpu_ns - initial_cpu_ns
    added_cpu_s = [(busy_cpu_ns[thread] - idle_cpu_ns[thread] * elapsed_s / IDLE_DURATION_S) / 1e9
                   for thread in busy_cpu_ns]
    page_count = int(re.findall(r"OK: (\d+) pages", output)[0])
    figures = {"page_count": page_count, "verify_s": elapsed_s, "writer_cpu_s": sum(added_cpu_s),
               "busiest_thread_cpu_s": max(added_cpu_s)}
    note = "{verify_s:.2f} s; writer {writer_cpu_s:.3f} CPU s, {busiest_thread_cpu_s:.3f} in one thread"
    return Result(f"verify {format_bytes(page_count * PAGE_BYTES)}", figures, note.format(**figures))


def measure_verification(context: Context) -> Iterator[Result]:
    """`hexad verify` of two ledgers, ten times apart, extrapolated to 40 TB on 600 nodes (target: under an hour)."""
    entry_count = context.scale_count(LARGE_ENTRY_COUNT)
    yield (small := run_verification(context, max(1, entry_count // 10)))
    yield (large := run_verification(context, entry_count))
    page_count, elapsed_s, thread_cpu_s = (large.figures[name] - small.figures[name]
                                           for name in ("page_count", "verify_s", "busiest_thread_cpu_s"))
    if min(page_count, elapsed_s) <= 0:
        raise BenchmarkError("the larger verification took no longer than the smaller one; raise --scale")
    figures = {"node_minutes": elapsed_s / page_count * TARGET_NODE_PAGE_COUNT / 60,
               "writer_minutes": thread_cpu_s / page_count * TARGET_PAGE_COUNT / 60}
    note = "{node_minutes:.0f} min for a node's share, {writer_minutes:.0f} min in the writer's busiest thread"
    yield Result("verify 40 TB", figures, note.format(**figures))
