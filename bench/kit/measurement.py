"""Runs one scenario on each system in turn, from a client's host."""

import collections
import contextlib
import dataclasses
import itertools
import json
import re
import socket
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .bundle import get_cluster_directory, get_hexad_program
from .client_group import ClientGroup
from .host import FLOOR, POSTGRES, START_TIMEOUT_S, get_postgres_password, wait_for_listener
from .layout import COPY_COUNT, KitError, Layout, Process
from .scenarios import Scenario
from .variants import DIRECT, PROXY, SOCKET, Variant

Figures = dict[str, Any]

PROGRESS_LINE = re.compile(r"\s*(\d+) s\s+(\d+) row changes/s")
METRIC_LINE = re.compile(r"^(\w+(?:\{.*\})?) (\S+)$", re.MULTILINE)
# Each is the metric hexad_NAME_total. Older builds lack some.
WRITER_COUNTERS = ("redo_sent_bytes", "page_reads", "read_received_bytes", "engine_cell_reads", "engine_frame_upgrades")
FLOOR_INTERVALS_US = (250, 500, 1000, 2000)
SUMMED_FIGURES = {"row_changes_per_s", "transactions_per_s", "acknowledged", "refused", "unknown", "unsent",
                  "lost_connections", "generator_cpu_cores"}
# For each replica. A connection has one read in flight, so 16 would be the limit at a round trip of 2 ms.
REPLICA_READ_RATE = 10_000
REPLICA_READ_CONNECTION_COUNT = 128
SUMMARY_COLUMNS = ("row_changes_per_s", "p50_ms", "p99_ms", "p999_ms", "longest_pause_ms", "writer_cpu_us",
                   "replica_cpu_us", "storage_cpu_us", "log_cpu_us", "proxy_cpu_us", "generator_cpu_cores",
                   *WRITER_COUNTERS)


@dataclasses.dataclass(frozen=True)
class RunOptions:
    duration_s: int
    rate: int  # 0 for a closed loop.
    account_count: int
    has_replica_reads: bool
    initial_entry_count: int
    load_connection_count: int
    floor_interval_us: int | None
    floor_node_count: int | None
    repeat_count: int
    should_load: bool
    live_entry_count: int = 0  # 0 deletes no entry.


def run_program(*command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        raise KitError(f"{Path(str(command[0])).name} {command[1]} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def fetch_metrics(process: Process) -> dict[str, float]:
    """Returns values by name with labels, or none if the process is down."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{process.host.address}:{process.metrics_port}/metrics", timeout=1) as response:
            return {name: float(value) for name, value in METRIC_LINE.findall(response.read().decode())}
    except OSError:
        return {}


def fetch_counters(process: Process) -> dict[tuple[str, str], float]:
    """Returns totals by process name and figure, or none if the process is down."""
    if not (metrics := fetch_metrics(process)):
        return {}
    role = process.kind if process.kind != "server" else "writer" if metrics["hexad_server_is_writer"] else "replica"
    counters = {f"{role}_cpu_us": metrics["process_cpu_seconds_total"] * 1e6}
    if role == "writer":
        counters |= {name: metrics[f"hexad_{name}_total"] for name in WRITER_COUNTERS
                     if f"hexad_{name}_total" in metrics}
    return {(process.name, figure): value for figure, value in counters.items()}


def sample_counters(processes: list[Process]) -> dict[tuple[str, str], float]:
    with ThreadPoolExecutor(64) as executor:
        return {key: value for counters in executor.map(fetch_counters, processes) for key, value in counters.items()}


def merge_figures(runs: list[Figures]) -> Figures:
    """Adds the rates of several hosts, and takes the highest of their latencies."""
    if len(runs) == 1:
        return runs[0]
    merged: Figures = {"hosts": runs} | {key: runs[0][key] for key in ("reads", "verified") if key in runs[0]}
    for key in runs[0].keys() & SUMMED_FIGURES:
        merged[key] = sum(run[key] for run in runs)
    return merged | {key: max(run[key] for run in runs) for key in runs[0] if key.endswith("_ms")}


def divide_scenario(scenario: Scenario, group: ClientGroup) -> Scenario:
    return dataclasses.replace(scenario, connection_count=group.get_share(scenario.connection_count))


class LedgerRunner:
    """`hexad bench`, which verifies every run, on a build of Hexad or on the peer."""

    def __init__(self, bundle: Path, layout: Layout, variant: Variant, options: RunOptions, group: ClientGroup):
        self.label = variant.label
        self.options = options
        self.group = group
        # One load generator serves all systems.
        self.command = [str(get_hexad_program(bundle, layout.build_names[0])), "bench", "--json",
                        f"--accounts={options.account_count}"]
        if variant.scenario.is_large:
            self.command += ["--idempotency-index", "--verify=lookup"]
        self.run_arguments = divide_scenario(variant.scenario, group).list_bench_arguments()
        self.processes: list[Process] = []
        if variant.system == POSTGRES:
            self.command.append(f"--dsn=host={layout.writer.address} port={layout.postgres_port} user=postgres "
                                f"dbname=postgres sslmode=require password={get_postgres_password(bundle)}")
        else:
            self.add_cluster(bundle, layout, variant)
        self.dsn = self.command[-1].removeprefix("--dsn=")

    def add_cluster(self, bundle: Path, layout: Layout, variant: Variant) -> None:
        program = get_hexad_program(bundle, variant.system)
        directory = f"--dir={get_cluster_directory(bundle, variant.system)}"
        processes = layout.list_processes(variant.system)
        with contextlib.suppress(KitError):
            run_program(program, "status", directory, "--wait=10")
        dsn_arguments = []
        if variant.route != DIRECT:
            dsn_arguments = [f"--proxy={process.name}" for process in processes
                             if (process.kind, process.host) == ("proxy", self.group.host)]
            if not dsn_arguments:
                raise KitError("only a client host has a proxy; run `measure` on one, or pass --route=direct")
        if variant.route == SOCKET:
            dsn_arguments.append("--socket")
        options = " options=-chexad.defer_locks=on" if variant.scenario.defers_locks else ""
        self.command.append("--dsn=" + run_program(program, "dsn", directory, *dsn_arguments).strip() + options)
        if self.group.index == 0:
            commands = ("server", "storage", "proxy") if variant.route != DIRECT else ("server", "storage")
            self.processes = [process for process in processes if process.command in commands]
        if self.options.has_replica_reads:
            self.run_arguments += [
                "--read-dsn=" + run_program(program, "dsn", directory, "--server", process.name).strip()
                for process in processes if process.host.role == "replica"]
            self.run_arguments += [f"--read-rate={self.group.get_share(REPLICA_READ_RATE)}",
                                   f"--read-connections={self.group.get_share(REPLICA_READ_CONNECTION_COUNT)}"]

    def load_tables(self) -> None:
        """Passes the progress lines through to stderr."""
        command = [*self.command, f"--initial-entries={self.options.initial_entry_count}",
                   f"--load-connections={self.options.load_connection_count}", "--duration=1", "--warmup=0",
                   "--connections=1", "--rate=100", f"--recovery-timeout={START_TIMEOUT_S}"]
        if subprocess.run(command, stdout=subprocess.DEVNULL).returncode != 0:
            raise KitError(f"hexad bench failed to load the tables on {self.label}")

    def create_run_command(self) -> list[str]:
        duration_s = self.options.duration_s
        command = [*self.command, *self.run_arguments, "--skip-load", f"--duration={duration_s}",
                   f"--warmup={min(10, max(2, duration_s // 5))}"]
        if self.options.live_entry_count:
            command.append(f"--live-entries={self.options.live_entry_count}")
        if self.options.rate:
            command.append(f"--rate={self.group.get_share(self.options.rate)}")
        if self.group.size > 1:
            first_transfer_id = max(self.group.gather_values(time.time_ns() // 1000))
            command += [f"--generator-count={self.group.size}", f"--generator-index={self.group.index}",
                        f"--first-transfer-id={first_transfer_id}"]
        return command

    def measure_run(self) -> Figures:
        """Adds the processes' costs for each row change, between the ends of the first and the last second."""
        duration_s = self.options.duration_s
        messages, samples, sample_times, row_count = [], [], [], 0
        with ThreadPoolExecutor(1) as executor, \
                subprocess.Popen(self.create_run_command(), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                 stderr=subprocess.PIPE, text=True) as process:
            assert process.stdin and process.stdout and process.stderr
            output = executor.submit(process.stdout.read)
            for line in process.stderr:
                messages.append(line)
                if line.startswith("ready;"):
                    with process.stdin:
                        self.group.gather_values()
                        process.stdin.write("\n")
                elif (match := PROGRESS_LINE.match(line)) and (second := int(match[1])) <= duration_s:
                    row_count += int(match[2]) if second > 1 else 0
                    if second in (1, duration_s):
                        sample_times.append(time.time())
                        samples.append(sample_counters(self.processes))
            result_text = output.result()
        if process.returncode != 0:
            raise KitError(f"hexad bench failed on {self.label}:\n{''.join(messages[-20:])}")
        row_count = sum(self.group.gather_values(row_count))
        costs: dict[str, float] = collections.defaultdict(float)
        for key in samples[0].keys() & samples[-1].keys():
            costs[key[1]] += (samples[-1][key] - samples[0][key]) / max(row_count, 1)
        figures = merge_figures(self.group.gather_values(json.loads(result_text)))
        window = {"start_time": sample_times[0], "end_time": sample_times[-1]}
        return figures | dict(self.group.gather_values(costs | window)[0])


class FloorRunner:
    """The floor's client, at the batch interval and fan-out that gave the highest rate in short closed loops."""

    def __init__(self, bundle: Path, layout: Layout, variant: Variant, address: str, options: RunOptions,
                 group: ClientGroup):
        self.label = variant.label
        self.options = options
        self.group = group
        self.command = [bundle / "bin/ledger_roofline", "client", address]
        max_node_count = len(layout.list_hosts("storage")) // COPY_COUNT * COPY_COUNT
        if options.floor_node_count not in (None, *range(COPY_COUNT, max_node_count + 1, COPY_COUNT)):
            raise KitError(f"--floor-nodes must be a multiple of {COPY_COUNT}, up to {max_node_count}")
        log_host_count = len(layout.list_floor_log_hosts())
        candidates = [
            divide_scenario(variant.scenario, group).get_floor_settings()
            | {"interval_us": interval_us, "log_nodes": log_host_count or count, "read_nodes": count}
            for interval_us, count in itertools.product(
                [options.floor_interval_us] if options.floor_interval_us else FLOOR_INTERVALS_US,
                [options.floor_node_count] if options.floor_node_count else sorted({COPY_COUNT, max_node_count}))]
        self.settings = candidates[0]
        if len(candidates) > 1:
            self.settings = max(candidates,
                                key=lambda item: float(self.run_client(item | {"seconds": 1})["row_changes_per_s"]))
            print(f"{self.label}: the best settings are --floor-interval-us={self.settings['interval_us']} "
                  f"--floor-nodes={self.settings['read_nodes']}", file=sys.stderr, flush=True)

    def run_client(self, settings: dict[str, int]) -> Figures:
        self.group.gather_values()
        output = run_program(*self.command, *(f"{name}={value}" for name, value in settings.items()))
        figures = {name: float(value) for name, value in re.findall(r"(\w+)=(\S+)", output)}
        return merge_figures(self.group.gather_values(figures))

    def measure_run(self) -> Figures:
        rate = self.group.get_share(self.options.rate)
        figures = self.run_client(self.settings | {"seconds": self.options.duration_s, "rate": rate})
        end_time = min(self.group.gather_values(time.time()))
        return figures | {"start_time": end_time - self.options.duration_s, "end_time": end_time}


@contextlib.contextmanager
def run_floor_proxy(bundle: Path, writer_address: str) -> Iterator[str]:
    """Yields the proxy's address, on this host's loopback interface."""
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
    proxy = subprocess.Popen([bundle / "bin/ledger_roofline", "proxy", "127.0.0.1", str(port), writer_address])
    try:
        wait_for_listener("127.0.0.1", port)
        yield f"127.0.0.1:{port}"
    finally:
        proxy.kill()
        proxy.wait()


def measure_scenario(bundle: Path, layout: Layout, variants: list[Variant], options: RunOptions,
                     group: ClientGroup) -> dict[str, list[Figures]]:
    """Alternates the variants, because a set of machines changes its speed within minutes."""
    if len(set(group.gather_values(repr((variants, options))))) > 1:
        raise KitError("the client hosts were given different options")
    with contextlib.ExitStack() as cleanup:
        runners: list[LedgerRunner | FloorRunner] = []
        loaded_systems = set()
        for variant in variants:
            if variant.system != FLOOR:
                runners.append(ledger_runner := LedgerRunner(bundle, layout, variant, options, group))
                if options.should_load and group.index == 0 and variant.system not in loaded_systems:
                    ledger_runner.load_tables()
                    loaded_systems.add(variant.system)
                continue
            wait_for_listener(layout.writer.address, layout.floor_port)
            address = f"{layout.writer.address}:{layout.floor_port}"
            if variant.route == PROXY:
                address = cleanup.enter_context(run_floor_proxy(bundle, address))
            runners.append(FloorRunner(bundle, layout, variant, address, options, group))
        results: dict[str, list[Figures]] = {runner.label: [] for runner in runners}
        for runner in runners * options.repeat_count:
            results[runner.label].append(figures := runner.measure_run())
            print(f"{runner.label}: {figures['row_changes_per_s']:.0f} row changes/s, p99 {figures['p99_ms']} ms",
                  file=sys.stderr, flush=True)
    return results


def format_summary(results: dict[str, list[Figures]]) -> str:
    """Gives each figure's median and range. CPU time, bytes and reads are for each row change."""
    def format_number(value: float) -> str:
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"

    lines = []
    for label, runs in results.items():
        lines.append(label)
        for column in SUMMARY_COLUMNS:
            if values := [run[column] for run in runs if column in run]:
                median, low, high = map(format_number, (statistics.median(values), min(values), max(values)))
                lines.append(f"  {column:21} {median:>8}  ({low} to {high})")
    return "\n".join(lines)
