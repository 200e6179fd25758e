"""The commands `workload` and `scan`, which run bench/workloads on each system in turn."""

import argparse
import json
import statistics
import subprocess
import sys
import urllib.request
from pathlib import Path

from .bundle import get_cluster_directory, get_hexad_program
from .client_group import ClientGroup, join_client_group
from .host import POSTGRES, raise_descriptor_limit
from .layout import KitError, Layout, Process
from .measurement import METRIC_LINE, Figures, LedgerRunner, RunOptions, format_summary, run_program
from .scenarios import Scenario
from .variants import DIRECT, ROUTES, Variant, list_variants, parse_connection_counts

WORKLOAD_NAMES = ("payments", "orders", "cards", "readings")
READ_WORKLOAD_NAME = "readings"


def add_workload_commands(commands: "argparse._SubParsersAction[argparse.ArgumentParser]", layout: Layout) -> None:
    workload = commands.add_parser("workload", help="run a workload with random keys and secondary indexes")
    workload.add_argument("name", choices=WORKLOAD_NAMES, help=f"{READ_WORKLOAD_NAME} counts each read as a row change")
    workload.add_argument("--duration", type=int, default=10, help="seconds of each run, at least 2")
    workload.add_argument("--connections", type=parse_connection_counts, action="append", default=[],
                          metavar="[VARIANT=]COUNT[,COUNT...]", help="as for `measure` (default: 512)")
    workload.add_argument("--pipeline-depth", type=int, default=1)
    workload.add_argument("--send-interval", type=int, default=0, help="microseconds, as for `hexad bench`")
    workload.add_argument("--interactive", action="store_true", help="a round trip for each statement")
    workload.add_argument("--threads", type=int, default=4)
    workload.add_argument("--route", action="append", choices=ROUTES, help="may be repeated (default: direct)")
    scan = commands.add_parser("scan", help=f"scan the table of {READ_WORKLOAD_NAME}, also at an old snapshot")
    scan.set_defaults(name=READ_WORKLOAD_NAME, duration=2, connections=[], pipeline_depth=1, send_interval=0,
                      interactive=False, threads=1, route=None)
    for command in (workload, scan):
        command.add_argument("--system", action="append", choices=[*layout.build_names, POSTGRES],
                             help=f"may be repeated (default: all but {POSTGRES})")
        command.add_argument("--groups", type=int, default=1_000_000, help="the size of the tables")
        command.add_argument("--skip-load", action="store_true", help="keep the tables of the previous measurement")
        command.add_argument("--load-connections", type=int, default=16)
        command.add_argument("--on-replica", action="store_true", help=f"read {READ_WORKLOAD_NAME} on a replica")
        command.add_argument("--repeats", type=int, default=3, help="0 only loads")
        command.add_argument("--address", help="this client host (default: the first whose address this machine has)")
        command.add_argument("--output", type=Path, help="a JSON file for all figures of every run")


def fetch_received_bytes(process: Process) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{process.host.address}:{process.metrics_port}/metrics", timeout=5) as response:
        return float(dict(METRIC_LINE.findall(response.read().decode())).get("hexad_read_received_bytes_total", 0))


class WorkloadRunner(LedgerRunner):
    """bench/workloads, which checks every answer, in place of `hexad bench`."""

    def __init__(self, bundle: Path, layout: Layout, variant: Variant, arguments: argparse.Namespace,
                 group: ClientGroup):
        options = RunOptions(arguments.duration, 0, 0, False, 0, 0, None, None, arguments.repeats, should_load=False)
        super().__init__(bundle, layout, variant, options, group)
        self.arguments = arguments
        self.program = str(bundle / "bin/table_workloads")
        self.read_dsn = self.dsn
        self.reading_servers = [process for process in self.processes if process.kind == "server"]
        if arguments.on_replica and variant.system != POSTGRES:
            if variant.route != DIRECT or not (replica := next(iter(self.reading_servers[1:]), None)):
                raise KitError("--on-replica needs a replica host, and --route=direct")
            directory = f"--dir={get_cluster_directory(bundle, variant.system)}"
            program = get_hexad_program(bundle, variant.system)
            self.read_dsn = run_program(program, "dsn", directory, "--server", replica.name).strip()
            self.reading_servers = [replica]

    def load_tables(self) -> None:
        command = [self.program, "load", self.arguments.name, f"--dsn={self.dsn}", f"--groups={self.arguments.groups}",
                   f"--connections={self.arguments.load_connections}"]
        if subprocess.run(command, stdout=subprocess.DEVNULL).returncode != 0:
            raise KitError(f"table_workloads failed to load the tables on {self.label}")

    def create_run_command(self) -> list[str]:
        duration_s = self.options.duration_s
        return [self.program, "run", self.arguments.name, f"--dsn={self.read_dsn}", f"--duration={duration_s}",
                f"--warmup={max(2, duration_s // 5)}", f"--threads={self.arguments.threads}",
                *(argument for argument in self.run_arguments if not argument.startswith("--distribution"))]

    def measure_scan(self, is_snapshot_old: bool) -> Figures:
        """Adds the rate at which the server has received pages."""
        command = [self.program, "scan", f"--dsn={self.dsn}", f"--read-dsn={self.read_dsn}",
                   f"--groups={self.arguments.groups}", *["--old-snapshot"] * is_snapshot_old]
        messages, byte_counts = [], []
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            assert process.stdout and process.stderr
            for line in process.stderr:
                messages.append(line)
                if line.startswith("scan "):
                    byte_counts.append(sum(map(fetch_received_bytes, self.reading_servers)))
            output = process.stdout.read()
        if process.returncode != 0:
            raise KitError(f"table_workloads failed on {self.label}:\n{''.join(messages[-20:])}")
        figures = dict(json.loads(output))
        return figures | {"received_mb_per_s": (byte_counts[1] - byte_counts[0]) / figures["duration_s"] / 1e6}


def format_scan_summary(results: dict[str, list[Figures]]) -> str:
    lines = []
    for label, runs in results.items():
        lines.append(label)
        for column in ("rows_per_s", "received_mb_per_s"):
            values = [run[column] for run in runs]
            lines.append(f"  {column:21} {statistics.median(values):8.0f}  ({min(values):.0f} to {max(values):.0f})")
    return "\n".join(lines)


def run_workload_command(bundle: Path, layout: Layout, arguments: argparse.Namespace) -> None:
    if arguments.duration < 2 or (arguments.on_replica and arguments.name != READ_WORKLOAD_NAME):
        raise KitError(f"--duration must be at least 2, and only {READ_WORKLOAD_NAME} can run --on-replica")
    raise_descriptor_limit()
    scenario = Scenario(arguments.name, 512, pipeline_depth=arguments.pipeline_depth,
                        send_interval_us=arguments.send_interval, is_interactive=arguments.interactive)
    variants = list_variants(layout, arguments.system or layout.build_names, arguments.route or [DIRECT], scenario,
                             dict(arguments.connections))
    results: dict[str, list[Figures]] = {}
    with join_client_group(layout, arguments.address, 1) as group:
        runners = [WorkloadRunner(bundle, layout, variant, arguments, group) for variant in variants]
        if not arguments.skip_load:
            for runner in {variant.system: runner for variant, runner in zip(variants, runners)}.values():
                runner.load_tables()
        for runner in runners * arguments.repeats:
            if arguments.command == "scan":
                runs = {f"{runner.label}, {name} snapshot": runner.measure_scan(name == "old")
                        for name in ("new", "old")}
            else:
                runs = {runner.label: runner.measure_run()}
            for label, figures in runs.items():
                results.setdefault(label, []).append(figures)
                rate = figures.get("rows_per_s") or figures["row_changes_per_s"]
                print(f"{label}: {rate:.0f} rows/s", file=sys.stderr, flush=True)
    if arguments.output:
        arguments.output.write_text(json.dumps(results, indent=1) + "\n")
    print(format_scan_summary(results) if arguments.command == "scan" else format_summary(results))
