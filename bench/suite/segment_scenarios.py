"""The repair of one large incompressible segment, against a TLS file copy in the same run."""

import time
from collections.abc import Iterator

from harness import Cluster, wait_until

from .blob_load import ROW_BYTES, load_blobs, summarize_commits, update_blobs
from .context import Context
from .results import Result
from .tls_copy import measure_copy_rate, prefault_free_space

GIB = 1 << 30
LINK_BYTES_PER_S = 25e9 / 8
# One storage node takes this fraction of the row changes at 600 nodes (journal/decisions/materialization.md).
NODE_SHARE = 11_750 / 750_000
OUTAGE_ROW_RATE = 200
TARGET_RATIOS = {"idle": 0.7, "outage": 0.7, "loaded": 0.3, "updated": 0.7}
SETTINGS = {"storage.redo_memory": "256MiB", "storage.page_cache_size": "32MiB", "storage.max_replay_size": "256MiB",
            "storage.max_redo_age": "5s", "controller.replacement_delay": "1s", "controller.site_outage_delay": "1s",
            "controller.site_return_delay": "1s"}


def read_metric(cluster: Cluster, node: str, name: str) -> float:
    lines = cluster.fetch_metrics(node).splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"hexad_storage_{name}"))


def repair_segment(cluster: Cluster, case: str, row_count: int, row_rate: float, limit: float) -> Result:
    """Kills a node of site b, and measures the repair. Leaves the cluster healthy."""
    voter_nodes = cluster.list_copy_nodes(0, "b")
    segment_bytes = read_metric(cluster, voter_nodes[0], "live_page_bytes")
    spare_nodes = [node for node in cluster.list_names("storage", "b") if node not in voter_nodes]
    initial_bytes = {node: read_metric(cluster, node, "transfer_bytes_total") for node in spare_nodes}

    def get_fetched_bytes(node: str) -> float:
        return read_metric(cluster, node, "transfer_bytes_total") - initial_bytes[node]

    prefault_free_space(cluster.directory, 1.2 * segment_bytes)
    with update_blobs(cluster.dsn, row_count, row_rate) as commits:
        if case == "outage":
            cluster.kill_processes(*cluster.list_names(site="c"))
            cluster.wait_for_status(lambda status: status["log_only_copy_count"] == 4
                                    and status["changing_segment_count"] == 0, "four log-only voters have joined")
        time.sleep(6 if case == "loaded" else 0)
        kill_time = time.monotonic()
        cluster.kill_processes(voter_nodes[0])
        receiver = wait_until(lambda: [node for node in spare_nodes if get_fetched_bytes(node)], "pages arrive",
                              period_s=0.01)[0]
        first_bytes, start_time = get_fetched_bytes(receiver), time.monotonic()
        wait_until(lambda: get_fetched_bytes(receiver) >= 0.99 * segment_bytes, "the transfer ends", 900, 0.02)
        rate = (get_fetched_bytes(receiver) - first_bytes) / ((end_time := time.monotonic()) - start_time)
        cluster.wait_for_status(lambda status: status["is_writable"] and status["changing_segment_count"] == 0
                                and voter_nodes[0] not in cluster.list_copy_nodes(0), "the new copy votes")
        figures = {"bytes_per_s": rate, "limit_bytes_per_s": limit, "repair_s": time.monotonic() - kill_time}
        time.sleep(1 if case == "outage" else 0)
    note = f"{segment_bytes / 1e9:.2f} GB at {rate / 1e9:.2f} GB/s, {rate / limit:.2f} of the limit "
    note += f"(target {TARGET_RATIOS[case]}), voting {figures['repair_s']:.1f} s after the kill"
    if case == "outage":
        figures["pause_s"] = min(end for _, end in commits if end > end_time) - kill_time
        note += f", commits after {figures['pause_s']:.1f} s"
    if case == "loaded":
        for label, interval in (("before", (kill_time - 3, kill_time)), ("during", (start_time, end_time))):
            figures[f"{label}_rate"], figures[f"{label}_p99_ms"] = summarize_commits(commits, *interval)
            note += f", {label} {figures[f'{label}_rate']:.0f} rows/s at p99 {figures[f'{label}_p99_ms']:.1f} ms"
    cluster.wipe_processes(voter_nodes[0])
    cluster.start_processes("all")
    cluster.wait_until_healthy()
    cluster.wait_for_status(lambda status: status["log_only_copy_count"] == 0, "the log-only voters have left")
    return Result(f"segment, {case}", figures, note)


def measure_repairs(context: Context, data_bytes: float, cases: list[str]) -> Iterator[Result]:
    row_count = context.scale_count(int(data_bytes) // ROW_BYTES)
    row_rates = {"outage": OUTAGE_ROW_RATE, "loaded": NODE_SHARE * context.target_rate}
    # Five nodes in a site: two full copies, two log-only voters and a spare. With the default segment size, the volume
    # would grow before the segment is full, and divide the rows between two.
    with context.start_cluster(SETTINGS, nodes_per_site=5, segments=1, replicas=0, proxies=0,
                               segment_size="32GiB", cache_size="512MiB") as cluster:
        load_blobs(cluster.dsn, row_count)
        cluster.wait_until_materialized()
        copy_rate = measure_copy_rate(cluster.directory / "storage-a1", min(GIB, row_count * ROW_BYTES))
        yield Result("TLS copy", {"bytes_per_s": copy_rate}, f"{copy_rate / 1e9:.2f} GB/s; the limit is at most 3.12")
        for case in cases:
            if case == "updated":
                with update_blobs(cluster.dsn, row_count, row_rates["loaded"]):
                    time.sleep(4 * context.duration_s)
            cluster.wait_until_materialized()
            yield repair_segment(cluster, case, row_count, row_rates.get(case, 0), min(copy_rate, LINK_BYTES_PER_S))
        cluster.verify_copies()


def measure_segment_repair(context: Context) -> Iterator[Result]:
    """The repair of a 2 GiB segment: idle, with a site down, and under one node's share of --rate. Needs 24 GiB."""
    return measure_repairs(context, 2 * GIB, ["idle", "outage", "loaded"])


def measure_full_segment_repair(context: Context) -> Iterator[Result]:
    """The repair of a full segment of 10 GiB (target: 5 s), also after updates. Needs 100 GiB; only if named."""
    return measure_repairs(context, 10 * GIB, ["idle", "outage", "updated"])
