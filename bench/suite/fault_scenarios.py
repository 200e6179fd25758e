"""Scenarios in which processes stall, fail or change role under load."""

import itertools
import statistics
import threading
import time
from collections.abc import Callable, Iterator

from harness import Cluster

from .context import Context
from .loads import list_replica_dsns, run_generator
from .results import Result

STALL_DURATION_S = 3
MAX_REPAIR_DURATION_S = 120
# Longer than the controller's site_outage_delay, and than a failover.
MIN_FAULT_DURATION_S = 10
# The peers keep the log of a shorter outage by default, so the site would return without a page transfer.
MIN_UNSCALED_OUTAGE_DURATION_S = 120


def get_writer_site(cluster: Cluster) -> str:
    return str(cluster.get_process_config(cluster.wait_for_writer())["site"])


def select_remote_site(cluster: Cluster) -> str:
    return "b" if get_writer_site(cluster) == "c" else "c"


def wait_until_caught_up(cluster: Cluster, end_event: threading.Event) -> bool:
    """Waits until each full copy has what any copy had at the previous poll. Returns False if `end_event` is set."""
    highest_scls: list[int] = []
    while not end_event.wait(0.5):
        segments = cluster.get_status()["segments"]
        scls = [[int(copy["scl"]) for copy in segment["copies"] if not copy["log_only"]] for segment in segments]
        if highest_scls and all(min(copy_scls) >= highest for copy_scls, highest in zip(scls, highest_scls)):
            return True
        highest_scls = [max(copy_scls) for copy_scls in scls]
    return False


def measure_stalled_node(context: Context) -> Iterator[Result]:
    """--rate with one storage node paused at all times, a different one every 3 s."""
    with context.start_cluster() as cluster:

        def stall_nodes(end_event: threading.Event) -> bool:
            names = itertools.cycle(cluster.list_names("storage"))
            while not end_event.is_set():
                cluster.pause_processes(name := next(names))
                end_event.wait(STALL_DURATION_S)
                cluster.resume_processes(name)
            return False

        duration_s = max(context.duration_s, 3 * STALL_DURATION_S)
        flags = {"rate": context.target_rate, "duration": duration_s, "read_dsn": list_replica_dsns(cluster)}
        yield run_generator(context, cluster, "stalled node", stall_nodes, **flags)


def measure_site_outage(context: Context) -> Iterator[Result]:
    """--rate with every process of a site other than the writer's killed during the warm-up."""
    with context.start_cluster() as cluster:
        site = select_remote_site(cluster)

        def kill_site(_: threading.Event) -> bool:
            cluster.kill_processes(*cluster.list_names(site=site))
            return False

        duration_s = max(context.duration_s, MIN_FAULT_DURATION_S)
        flags = {"rate": context.target_rate, "duration": duration_s, "read_dsn": list_replica_dsns(cluster, site)}
        yield run_generator(context, cluster, "site down", kill_site, **flags)


def measure_site_return(context: Context) -> Iterator[Result]:
    """A third of --rate while a site is paused for --duration, and until it has caught up."""
    outage_s = max(context.duration_s, 2 * MIN_FAULT_DURATION_S)
    scaled_settings = {"storage.max_redo_age": f"{outage_s * 2 // 3}s", "storage.retained_wal_size": "32MiB"}
    with context.start_cluster(scaled_settings if outage_s < MIN_UNSCALED_OUTAGE_DURATION_S else {}) as cluster:
        site = select_remote_site(cluster)
        catch_up_durations_s = []

        def pause_site(end_event: threading.Event) -> bool:
            cluster.pause_processes(*cluster.list_names(site=site))
            end_event.wait(outage_s)
            cluster.resume_processes(*cluster.list_names(site=site))
            return_time = time.monotonic()
            if wait_until_caught_up(cluster, end_event):
                catch_up_durations_s.append(time.monotonic() - return_time)
            return True

        duration_s = outage_s + MAX_REPAIR_DURATION_S
        flags = {"rate": context.moderate_rate, "duration": duration_s, "read_dsn": list_replica_dsns(cluster, site)}
        result = run_generator(context, cluster, "site returns", pause_site, warmup=1, **flags)
    p99s_ms = [second["p99_ms"] for second in result.figures["series"]]
    result.note = f"p99 by second: median {statistics.median(p99s_ms[:outage_s]):.1f} in the outage, "
    result.note += f"worst {max(p99s_ms[outage_s:], default=0):.0f} after, "
    result.note += f"caught up in {catch_up_durations_s[0]:.1f} s" if catch_up_durations_s else "UNFINISHED"
    yield result


def measure_repair(context: Context) -> Iterator[Result]:
    """p99 at a third of --rate, healthy and while a dead node's copies are rebuilt (target: at most twice)."""
    with context.start_cluster({"controller.replacement_delay": "1s"}) as cluster:
        yield (healthy := run_generator(context, cluster, "healthy", rate=context.moderate_rate))

        def replace_node(end_event: threading.Event) -> bool:
            name = max(cluster.get_status()["nodes"], key=lambda node: int(node["stored_bytes"]))["name"]
            cluster.kill_processes(name)
            while not end_event.wait(0.5):
                segments = cluster.get_status()["segments"]
                if all(copy["node"] != name for segment in segments for copy in segment["copies"]):
                    return True
            return False

        # The warm-up covers the detection of the failure. The load ends with the repair.
        flags = {"rate": context.moderate_rate, "skip_load": True, "warmup": 4, "duration": MAX_REPAIR_DURATION_S}
        result = run_generator(context, cluster, "repairing", replace_node, **flags)
    duration_s = len(result.figures["series"])
    result.note = f"p99 {result.p99_ms / healthy.p99_ms:.1f}x, "
    result.note += f"{duration_s} s" if duration_s < MAX_REPAIR_DURATION_S else "UNFINISHED"
    yield result


def measure_failover(context: Context) -> Iterator[Result]:
    """The pause of a switchover (target: 1 s), and of killing the writer or its site (5 s)."""
    actions: dict[str, Callable[[Cluster], object]] = {
        "switchover": lambda cluster: cluster.run_command("switchover"),
        "kill writer": lambda cluster: cluster.kill_processes(cluster.wait_for_writer()),
        "kill site": lambda cluster: cluster.kill_processes(*cluster.list_names(site=get_writer_site(cluster))),
    }
    for label, action in actions.items():
        with context.start_cluster() as cluster:

            def change_writer(end_event: threading.Event) -> bool:
                if not end_event.wait(2):
                    action(cluster)
                return False

            flags = {"rate": context.moderate_rate, "duration": MIN_FAULT_DURATION_S}
            result = run_generator(context, cluster, label, change_writer, **flags)
        result.note = ">".join(name.removeprefix("server-") for name in result.figures["writer_names"])
        yield result
