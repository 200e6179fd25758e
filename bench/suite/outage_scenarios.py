"""Measures the pauses of site outages and failovers on a large local cluster with log nodes."""

import random
import time
from collections.abc import Callable, Iterator
from typing import Any

from harness import Cluster, Load

from .context import Context
from .fault_scenarios import get_writer_site, select_remote_site
from .loads import run_generator
from .results import Result
from .scale_scenarios import get_ledger_flags, start_large_cluster

MAX_STALL_S = 10
# Longer than silence_timeout, so that the writer counts the node as silent when the next fault begins.
STALL_LEAD_S = 2
MAX_LAG_MS = 20
MAX_OUTAGE_PAUSE_MS = 250
MAX_KILL_PAUSE_MS = 500
MAX_CUT_OFF_PAUSE_MS = 2000


class FaultInjector:
    """A paused site stands for one that is cut off. The clients' proxy keeps running, whichever site it is in."""

    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.node_sites = {node["name"]: node["site"] for node in cluster.read_config()["storage"]}
        self.stalled_node: str | None = None

    def list_site_processes(self, site: str) -> list[str]:
        return [name for name in self.cluster.list_names(site=site) if not name.startswith("proxy")]

    def move_stall(self, kind: str | None, down_site: str = "") -> None:
        """Resumes the stalled node, and pauses a random node of `kind` outside `down_site`, unless `kind` is None."""
        names = [name for name, site in self.node_sites.items()
                 if kind and name.startswith(kind) and site != down_site and name != self.stalled_node]
        if self.stalled_node:
            self.cluster.resume_processes(self.stalled_node)
        self.stalled_node = random.choice(names) if names else None
        if self.stalled_node:
            self.cluster.pause_processes(self.stalled_node)

    def pause_site(self, site: str, outage_s: int) -> None:
        """A node is stalled at all times, also when the outage begins."""
        names = self.list_site_processes(site)
        self.move_stall("storage", site)
        time.sleep(STALL_LEAD_S)
        self.cluster.pause_processes(*names)
        end_time = time.monotonic() + outage_s
        stalls = [("log", STALL_LEAD_S), ("storage", MAX_STALL_S)]
        time.sleep(STALL_LEAD_S)
        while time.monotonic() < end_time:
            kind, duration_s = stalls.pop(0) if stalls else (random.choice(["log", "storage"]),
                                                             random.uniform(0.1, MAX_STALL_S))
            self.move_stall(kind, site)
            time.sleep(duration_s)
        self.move_stall(None)

    def resume_site(self, site: str) -> None:
        self.move_stall("storage", site)
        time.sleep(STALL_LEAD_S)
        self.cluster.resume_processes(*self.list_site_processes(site))
        time.sleep(2 * STALL_LEAD_S)
        self.move_stall(None)

    def kill_writer(self, has_stall: bool) -> None:
        writer = self.cluster.wait_for_writer()
        if has_stall:
            self.move_stall("storage")
            time.sleep(STALL_LEAD_S)
        self.cluster.kill_processes(writer)
        time.sleep(STALL_LEAD_S)
        self.move_stall(None)
        self.cluster.start_processes(writer)

    def interrupt_writer_site(self) -> None:
        site = get_writer_site(self.cluster)
        names = self.list_site_processes(site)
        self.move_stall("storage", site)
        time.sleep(STALL_LEAD_S)
        self.cluster.pause_processes(*names)
        time.sleep(2 * STALL_LEAD_S)
        self.move_stall(None)
        self.cluster.resume_processes(*names)


def measure_pause(cluster: Cluster, label: str, fault: Callable[[], None], limit_ms: int, flags: dict[str, Any],
                  allows_errors: bool = True) -> Result:
    load = Load(cluster.dsn, skip_load=True, warmup=1, **flags)
    try:
        load.wait_for_commits(2)
        fault()
        load.wait_for_commits()
        figures = load.finish_and_verify()
    finally:
        load.kill_process()
    pause_ms, refused_count, unknown_count = figures["longest_pause_ms"], figures["refused"], figures["unknown"]
    is_met = pause_ms <= limit_ms and (allows_errors or refused_count + unknown_count == 0)
    return Result(label, {"load": figures, "is_met": is_met},
                  f"pause {pause_ms:.0f} of {limit_ms} ms, {refused_count} refused, {unknown_count} unknown, "
                  f"{figures['row_changes_per_s'] / 1000:.0f}k/s, p99 {figures['p99_ms']:.0f} ms: "
                  + ("met" if is_met else "missed"))


def measure_outages(context: Context) -> Iterator[Result]:
    """Pauses at a third of --rate on --nodes with stalls: a site down (0.25 s), a failover (0.5 s; 2 s if cut off)."""
    flags = get_ledger_flags(context) | {"rate": context.moderate_rate}
    with start_large_cluster(context, context.node_count, log_nodes=True) as cluster:
        healthy = run_generator(context, cluster, "healthy", None, **flags)
        lag_ms = healthy.figures["replica_lag_p99_ms"]
        healthy.note = f"median second's lag {healthy.figures['median_replica_lag_p99_ms']:.0f} ms: "
        healthy.note += "met" if lag_ms <= MAX_LAG_MS else "missed"
        yield healthy
        injector = FaultInjector(cluster)
        failovers: list[tuple[str, Callable[[], None], int]] = [
            ("kill writer", lambda: injector.kill_writer(has_stall=False), MAX_KILL_PAUSE_MS),
            ("  with a stall", lambda: injector.kill_writer(has_stall=True), MAX_KILL_PAUSE_MS),
            ("writer's site cut off", injector.interrupt_writer_site, MAX_CUT_OFF_PAUSE_MS)]
        for label, fault, limit_ms in failovers:
            yield measure_pause(cluster, label, fault, limit_ms, flags)
            cluster.wait_until_healthy()
        site = select_remote_site(cluster)
        for label, fault in (("site down", lambda: injector.pause_site(site, context.duration_s)),
                             ("site returns", lambda: injector.resume_site(site))):
            yield measure_pause(cluster, label, fault, MAX_OUTAGE_PAUSE_MS, flags, allows_errors=False)
