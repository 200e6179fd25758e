"""The two kinds of run: on a local cluster with injected faults, and on servers whose faults come from outside."""

import logging
import random
import shutil
import time
import traceback
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from . import audits, bulk, clock_faults, faults, restores
from .background_load import BackgroundLoad
from .cluster import Cluster
from .history import History
from .runbook import Operator
from .scenarios import destroy_etcd
from .schedule import Schedule, Shard
from .workload import CheckAborted, ProxyDsns, Workload

Figures = dict[str, Any]


@dataclass
class RunOptions:
    binary: Path
    rate: int  # Row changes per second of the background load; 0 for none.
    time_scale: float
    base_port: int | None = None
    is_exhaustive: bool = False
    is_small: bool = False
    uses_proxies: bool = False
    shard: Shard = Shard()
    has_log_nodes: bool = False
    restore_count: int = 0  # Unless 0, the cluster has a backup.


def draw_cluster_flags(generator: random.Random, options: RunOptions) -> list[str]:
    """Small sizes and short delays make eviction, materialization, page transfer and repair frequent."""
    choices = {
        "--nodes-per-site=": ["3", "4", "4"],
        "--replicas=": ["3", "5"],
        "--segment-size=": ["4MiB", "16MiB", "10GiB"],
        "--cache-size=": ["8MiB", "16MiB", "32MiB", "256MiB"],
        "--set=storage.redo_memory=": ["16MiB", "64MiB", "256MiB"],
        "--set=storage.max_redo_age=": ["1s", "5s", "60s"],
        "--set=storage.retained_wal_size=": ["4MiB", "256MiB"],
        "--set=storage.use_io_uring=": ["true", "true", "false"],
        "--set=controller.replacement_delay=": ["1s", "10s"],
        "--set=controller.site_outage_delay=": ["1s", "5s"],
        "--set=controller.site_return_delay=": ["1s", "3s"],
        "--set=server.replica_backlog=": ["4MiB", "64MiB"],
        "--set=server.session_thread_count=": ["1", "3"],
        "--set=server.network_thread_count=": ["1", "2"],
        "--set=server.silence_timeout=": [f"{round(1500 * options.time_scale)}ms"],
        "--set=server.min_relayed_node_count=": ["1", "100"],
        "--set=storage.use_page_cache=": ["true", "true", "false"],
        "--set=server.min_forwarded_log_rate=": ["1KiB", "1KiB", "256KiB", "8MiB"],
        "--set=server.query_thread_count=": ["3"],
    }
    if generator.random() < 0.25:
        # With fewer nodes, almost every relay group has one member.
        choices |= {"--nodes-per-site=": ["8"], "--set=server.min_relayed_node_count=": ["1"]}
    if options.is_small:
        choices |= {"--nodes-per-site=": ["3"], "--replicas=": ["2"], "--segment-size=": ["10GiB"]}
        choices |= {"--set=server.session_thread_count=": ["2"], "--set=server.network_thread_count=": ["1"]}
        choices |= {f"--set={kind}.max_spin_duration=": ["0us"] for kind in ("storage", "server", "controller")}
    flags = [prefix + generator.choice(values) for prefix, values in choices.items()]
    flags += ["--log-nodes"] * options.has_log_nodes
    return flags + ([f"--base-port={options.base_port}"] if options.base_port else [])


def get_max_bulk_row_count(cluster_flags: list[str], options: RunOptions) -> int:
    [cache_flag] = [flag for flag in cluster_flags if flag.startswith("--cache-size=")]
    cache_size_mib = int(cache_flag.removeprefix("--cache-size=").removesuffix("MiB"))
    max_row_count = bulk.MIN_ROW_COUNT if options.is_small else bulk.MAX_ROW_COUNT
    return min(max_row_count, cache_size_mib * bulk.MAX_ROWS_PER_CACHE_MIB)


def draw_load_flags(generator: random.Random, options: RunOptions) -> list[str]:
    variants: list[list[str]] = [
        [],
        ["--pipeline-depth=4"],
        ["--pipeline-depth=32"],
        ["--interactive"],
        ["--idempotency-index"],
        ["--hot-account"],
        ["--batch-rows=500", "--batch-rate=2"],
    ]
    return [
        f"--rate={options.rate}",
        f"--seed={generator.getrandbits(31)}",
        f"--connections={4 if options.is_small else 48}",
        "--threads=2",
        f"--accounts={min(options.rate * 5, 200000) + 1000}",
        "--live-entries=300000",
        f"--distribution={generator.choice(['zipf', 'uniform'])}",
        *generator.choice(variants),
    ]


def join_dsns(dsns: list[str]) -> str:
    """Returns a connection string that tries the host of each in turn."""
    addresses = {key: ",".join(conninfo_to_dict(dsn)[key] for dsn in dsns) for key in ("host", "port")}
    return str(make_conninfo(dsns[0], connect_timeout=2, **addresses))


def start_load(
    stack: ExitStack, dsn: str, seed: int, options: RunOptions, output_directory: Path
) -> BackgroundLoad | None:
    if not options.rate:
        return None
    flags = draw_load_flags(random.Random(f"load/{seed}"), options)
    logging.info("hexad bench %s", " ".join(flags))
    load = stack.enter_context(
        closing(BackgroundLoad(options.binary, dsn, flags, output_directory, options.time_scale))
    )
    load.wait_until_loaded()
    return load


@contextmanager
def record_failure(workload: Workload) -> Iterator[None]:
    """Turns an exception into a violation, so that the history is still saved and checked."""
    try:
        yield
    except CheckAborted as error:
        workload.recorder.record_violation("P2", "aborted", str(error))
    except Exception:
        workload.recorder.record_violation("check", "check_failed", traceback.format_exc())


def run_local(seed: int, duration: float, options: RunOptions, output_directory: Path) -> tuple[History, Figures]:
    has_namespaces = faults.are_namespaces_permitted()
    permitted_faults, skip_messages = faults.select_faults(options.binary, has_namespaces)
    if options.uses_proxies:
        permitted_faults += faults.select_proxy_faults(has_namespaces)
    if options.restore_count:
        # A restore's target is a time of the writer's clock.
        permitted_faults = [fault for fault in permitted_faults if fault.__module__ != clock_faults.__name__]
    figures: Figures = {"skipped_faults": skip_messages}
    cluster = Cluster(options.binary, output_directory / "cluster", options.time_scale)
    with ExitStack() as stack:
        stack.callback(cluster.shut_down)
        flags = draw_cluster_flags(random.Random(f"cluster/{seed}"), options)
        flags += [f"--backup={restores.format_store_url(output_directory)}"] if options.restore_count else []
        cluster.create(flags + ["--netns"] * has_namespaces, options.uses_proxies)
        servers = cluster.select_names("server")
        dsns = {server: cluster.get_dsn(server) for server in servers}
        proxies = {name: ProxyDsns(cluster.get_proxy_dsn(name), cluster.get_proxy_dsn(name, is_for_replicas=True))
                   for name in cluster.select_names("proxy")}
        load_dsn = join_dsns([proxy.writer for proxy in proxies.values()]) if proxies else cluster.get_dsn()
        workload = Workload(dsns, seed, options.time_scale, get_max_bulk_row_count(flags, options), proxies)
        stack.callback(workload.stop_clients)
        operator = Operator(cluster, workload, options.time_scale)
        schedule = Schedule(operator, permitted_faults, seed, options.shard)
        with record_failure(workload):
            workload.create_tables()
            figures["redo_bytes_per_row_and_copy"] = audits.check_write_traffic(cluster, workload)
            load = start_load(stack, load_dsn, seed, options, output_directory)
            workload.start_clients()
            start_time = time.time()
            if options.restore_count:
                restores.wait_for_current_backup(operator)
                schedule.run_scenario(destroy_etcd)
            schedule.run_episodes(duration, options.is_exhaustive)
            logging.info("== final state")
            workload.stop_clients()
            figures["bench"] = load.finish(workload.recorder) if load else None
            workload.read_final_states()
            operator.verify_volume()
            # With empty caches, the same data must come from the storage nodes.
            cluster.apply_action("kill", servers)
            cluster.start_processes(servers)
            workload.read_final_states()
            figures["requests_per_page_read"] = audits.check_read_traffic(cluster, workload)
            if options.restore_count:
                figures["backup"] = restores.record_restores(operator, start_time, options.restore_count, seed)
    for description in cluster.unexpected_exits:
        workload.recorder.record_violation("process", "unexpected_exit", description)
    workload.recorder.history.violations += audits.check_logs(output_directory)
    figures["verified_reads"] = workload.recorder.check_counts
    return workload.recorder.history, figures | {"faults": dict(schedule.counts)}


def delete_data(output_directory: Path) -> None:
    for directory in [*output_directory.glob("cluster/*/data"), *output_directory.glob("store")]:
        shutil.rmtree(directory)


def run_remote(
    dsns: dict[str, str], load_dsn: str, seed: int, duration: float, options: RunOptions, output_directory: Path
) -> tuple[History, Figures]:
    """Every server must be reachable at the start, and again within two minutes of the end of `duration`."""
    workload = Workload(dsns, seed, options.time_scale, bulk.MAX_ROW_COUNT)
    figures: Figures = {}
    with ExitStack() as stack:
        stack.callback(workload.stop_clients)
        with record_failure(workload):
            workload.create_tables()
            load = start_load(stack, load_dsn, seed, options, output_directory)
            workload.start_clients()
            print(f"recording for {duration:.0f} s; faults may begin", flush=True)
            time.sleep(duration)
            workload.stop_clients()
            workload.read_final_states()
            figures["bench"] = load.finish(workload.recorder) if load else None
    return workload.recorder.history, figures
