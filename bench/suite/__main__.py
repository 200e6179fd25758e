"""Runs benchmark scenarios on clusters of its own, checks every answer, and prints a table last."""

import argparse
import contextlib
import dataclasses
import os
import resource
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from types import FrameType

from harness import BINARY, REPOSITORY

from . import (application_scenarios, fault_scenarios, hot_row_scenarios, peer_scenarios, proxy_scenarios,
               scale_scenarios, sql_scenarios, table_scenarios, throughput_scenarios)
from .backup_scenarios import measure_backup, measure_cold_backup, measure_restore
from .context import BenchmarkError, Context
from .outage_scenarios import measure_outages
from .report_scenarios import measure_reports
from .results import Result, format_table, plot_latency, write_json
from .schema_scenarios import measure_foreign_key, measure_identity_keys, measure_online_index, measure_outbox
from .segment_scenarios import measure_full_segment_repair, measure_segment_repair
from .tpcc_scenario import measure_tpcc
from .verify_scenarios import measure_verification

SCENARIOS: dict[str, Callable[[Context], Iterator[Result]]] = {
    "floor": throughput_scenarios.measure_floor,
    "capacity": throughput_scenarios.measure_capacity,
    "sweep": throughput_scenarios.measure_sweep,
    "sustained": throughput_scenarios.measure_sustained,
    "ledger": peer_scenarios.measure_ledger,
    "stall": fault_scenarios.measure_stalled_node,
    "site": fault_scenarios.measure_site_outage,
    "return": fault_scenarios.measure_site_return,
    "repair": fault_scenarios.measure_repair,
    "segment": measure_segment_repair,
    "full-segment": measure_full_segment_repair,
    "backup": measure_backup,
    "cold-backup": measure_cold_backup,
    "restore": measure_restore,
    "verify": measure_verification,
    "hot": throughput_scenarios.measure_hot_account,
    "redo": throughput_scenarios.measure_redo,
    "cache": peer_scenarios.measure_small_cache,
    "large": peer_scenarios.measure_large_ledger,
    "tables": table_scenarios.measure_table_workloads,
    "cold": table_scenarios.measure_cold_reads,
    "identity": measure_identity_keys,
    "foreign-key": measure_foreign_key,
    "outbox": measure_outbox,
    "index": measure_online_index,
    "reports": measure_reports,
    "settlement": throughput_scenarios.measure_settlement,
    "connections": throughput_scenarios.measure_connections,
    "overload": throughput_scenarios.measure_overload,
    "replicas": throughput_scenarios.measure_replica_cost,
    "failover": fault_scenarios.measure_failover,
    "outage": measure_outages,
    "proxy": proxy_scenarios.measure_proxy,
    "nodes": scale_scenarios.measure_node_scaling,
    "sql": sql_scenarios.measure_sql,
    "applications": application_scenarios.measure_applications,
    "tpcc": measure_tpcc,
    "locking": hot_row_scenarios.measure_locking_ledger,
    "deferred": hot_row_scenarios.measure_deferred_locks,
}
MIN_FREE_BYTES = 4 << 30


def parse_arguments() -> argparse.Namespace:
    epilog = "scenarios:\n" + "\n".join(f"  {name:12} {function.__doc__}" for name, function in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        "scripts/bench", description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("scenarios", nargs="*", metavar="SCENARIO", help="default: all but full-segment")
    add("--duration", type=int, default=5, help="measured seconds of each run (default 5; 300 counts as sustained)")
    add("--scale", type=float, default=1, help="multiplies every data size (default 1: a million accounts)")
    add("--rate", type=int, default=750_000, help="the target in row changes/s (default 750000)")
    add("--nodes", type=int, default=60, help="storage nodes of `nodes` and `outage` (default 60)")
    add("--binary", type=Path, default=BINARY, help="runs the cluster; the load generator stays this build's")
    add("--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="passed to `hexad local up`")
    add("--no-peer", action="store_true", help="do not run PostgreSQL")
    add("--peer-tls", action="store_true", help="run PostgreSQL with TLS, as Hexad always runs")
    add("--pool", action="store_true", help="offer fixed rates on 12 pipelined connections instead of 512")
    add("--workload", action="append", choices=sorted({*sql_scenarios.WORKLOADS, *application_scenarios.APPLICATIONS}),
        help="limits `sql` and `applications` to this one; repeatable")
    add("--clients", type=int, action="append", metavar="COUNT",
        help="replaces the client counts of `applications` and `tpcc`; repeatable")
    add("--output", type=Path, default=REPOSITORY / "build/bench", help="gets results.json, latency.png and logs/")
    add("--data", type=Path, default=Path("/var/tmp"), help="a directory on the disk to measure (default /var/tmp)")
    add("--base-port", type=int, default=21000, help="the first of 220 loopback ports (default 21000)")
    arguments = parser.parse_intermixed_args()
    if unknown_names := [name for name in arguments.scenarios if name not in SCENARIOS]:
        parser.error(f"unknown scenario {unknown_names[0]!r}; expected one of {', '.join(SCENARIOS)}")
    for name, minimum in (("duration", 1), ("scale", 0.001), ("rate", 300), ("nodes", 6)):
        if not getattr(arguments, name) >= minimum:
            parser.error(f"--{name} must be at least {minimum}, got {getattr(arguments, name)}")
    if arguments.nodes % 3:
        parser.error(f"--nodes must be a multiple of 3, got {arguments.nodes}")
    if malformed_settings := [setting for setting in arguments.set if "=" not in setting]:
        parser.error(f"--set expects TABLE.KEY=VALUE, got {malformed_settings[0]!r}")
    if not arguments.binary.is_file() or not arguments.data.is_dir():
        parser.error(f"--binary {arguments.binary} must be a file, and --data {arguments.data} a directory")
    return arguments


@contextlib.contextmanager
def guard_free_space(directory: Path) -> Iterator[None]:
    """Raises BenchmarkError inside the block, once, if the disk is nearly full."""

    def check_free_space(_signal_number: int = 0, _frame: FrameType | None = None) -> None:
        if (free_bytes := shutil.disk_usage(directory).free) < MIN_FREE_BYTES:
            signal.setitimer(signal.ITIMER_REAL, 0)
            raise BenchmarkError(f"{directory} has {free_bytes >> 20} MiB free; the minimum is {MIN_FREE_BYTES >> 20}")

    check_free_space()
    signal.signal(signal.SIGALRM, check_free_space)
    signal.setitimer(signal.ITIMER_REAL, 0.5, 0.5)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


def run_scenario(context: Context, name: str, results: list[Result]) -> bool:
    """Appends to `results`, and returns whether the scenario succeeded."""
    print(f"== {name}, at a load average of {os.getloadavg()[0]:.1f}", file=sys.stderr)
    start_time = time.monotonic()
    try:
        with guard_free_space(context.data_directory):
            for result in SCENARIOS[name](context):
                results.append(result)
                print(format_table([result]).splitlines()[-1], file=sys.stderr)
    except Exception as error:
        traceback.print_exc()
        results.append(Result(f"{name} FAILED", {"error": str(error)}, str(error).partition("\n")[0][:150]))
        return False
    finally:
        print(f"== {name} took {time.monotonic() - start_time:.0f} s", file=sys.stderr)
    return True


def main() -> int:
    arguments = parse_arguments()
    arguments.output.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    results: dict[str, list[Result]] = {}
    is_successful = True
    with tempfile.TemporaryDirectory(prefix="hexad-bench-", dir=arguments.data.resolve()) as data_directory:
        os.chmod(data_directory, 0o755)  # PostgreSQL runs as another user when this process is root.
        context = Context(
            binary=arguments.binary.resolve(),
            duration_s=arguments.duration,
            scale=arguments.scale,
            target_rate=arguments.rate,
            node_count=arguments.nodes,
            settings={key: int(value) if value.isdigit() else {"true": True, "false": False}.get(value, value)
                      for key, value in (setting.split("=", 1) for setting in arguments.set)},
            uses_peer=not arguments.no_peer,
            uses_peer_tls=arguments.peer_tls,
            uses_pool=arguments.pool,
            workloads=arguments.workload or [],
            client_counts=arguments.clients or [],
            base_port=arguments.base_port,
            data_directory=Path(data_directory),
            output_directory=arguments.output,
        )
        try:
            for name in arguments.scenarios or [name for name in SCENARIOS if name != "full-segment"]:
                is_successful &= run_scenario(context, name, results.setdefault(name, []))
        except KeyboardInterrupt:
            is_successful = False
    write_json(arguments.output / "results.json", dataclasses.asdict(context) | {"cores": os.cpu_count()}, results)
    plot_latency(arguments.output / "latency.png", results)
    print(f"\nResults are in {arguments.output}", file=sys.stderr, flush=True)
    print(format_table([result for values in results.values() for result in values]))
    return 0 if is_successful else 1


sys.exit(main())
