"""Compares a large local cluster with a small one."""

import contextlib
from collections.abc import Iterator
from typing import Any

from harness import Cluster

from .context import Context
from .loads import run_generator
from .results import Result

SMALL_NODE_COUNT = 12
# At 600 nodes, 4,000 segments that each have at least one extent of accounts.
SEGMENTS_PER_SITE_NODE = 20
ACCOUNTS_PER_SEGMENT = 3250
TOTAL_REDO_MEMORY_MIB = 12_288
MIN_CAPACITY_RATIO = 0.7


def get_ledger_flags(context: Context) -> dict[str, Any]:
    """The generator's flags for the ledger of --nodes."""
    account_count = context.scale_count(context.node_count // 3 * SEGMENTS_PER_SITE_NODE * ACCOUNTS_PER_SEGMENT)
    return {"accounts": account_count, "live_entries": False, "verify": "lookup", "threads": 4,
            "connections": max(16, context.scale_count(2048)), "pipeline_depth": False}


@contextlib.contextmanager
def start_large_cluster(context: Context, node_count: int, **flags: Any) -> Iterator[Cluster]:
    """Its nodes share the machine's memory, and its clients use the proxy."""
    settings = {"storage.redo_memory": f"{max(32, TOTAL_REDO_MEMORY_MIB // node_count)}MiB",
                "storage.page_cache_size": "8MiB", "storage.retained_wal_size": "8MiB"}
    # The suite's own range of ports is too small.
    with context.start_cluster(settings, base_port=False, nodes_per_site=node_count // 3, cache_size="4GiB",
                               segments=node_count // 3 * SEGMENTS_PER_SITE_NODE, **flags) as cluster:
        cluster.uses_proxy = True
        yield cluster


def measure_cluster(context: Context, node_count: int) -> tuple[Result, Result]:
    """Returns the results at the moderate rate and at capacity. Both sizes of cluster get the same ledger."""
    with start_large_cluster(context, node_count, replicas=1) as cluster:
        flags = get_ledger_flags(context)
        fixed = run_generator(context, cluster, f"{node_count} nodes", None, rate=context.moderate_rate, **flags)
        return fixed, run_generator(context, cluster, "  capacity", None, skip_load=True, **flags)


def measure_node_scaling(context: Context) -> Iterator[Result]:
    """--nodes storage nodes against 12: 70% of the capacity, and at a third of --rate a p99 of 10 ms or 1.5 times."""
    small_fixed, small_capacity = measure_cluster(context, SMALL_NODE_COUNT)
    yield from (small_fixed, small_capacity)
    large_fixed, large_capacity = measure_cluster(context, context.node_count)
    yield from (large_fixed, large_capacity)
    ratio, limit_ms = large_capacity.rate / small_capacity.rate, max(10, 1.5 * small_fixed.p99_ms)
    is_met = ratio >= MIN_CAPACITY_RATIO and large_fixed.p99_ms <= limit_ms
    is_met = is_met and large_fixed.rate >= 0.98 * context.moderate_rate
    yield Result("  scaling", {"capacity_ratio": ratio, "limit_ms": limit_ms, "is_met": is_met},
                 f"{ratio:.0%} of the capacity, p99 {large_fixed.p99_ms:.1f} of {limit_ms:.1f} ms: "
                 + ("met" if is_met else "missed"))
