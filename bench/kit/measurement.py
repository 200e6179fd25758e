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
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .bundle import get_cluster_directory, get_hexad_program
from .host import FLOOR, POSTGRES, START_TIMEOUT_S, get_postgres_password, wait_for_listener
from .layout import COPY_COUNT, KitError, Layout, Process
from .scenarios import Scenario

Figures = dict[str, Any]

PROGRESS_LINE = re.compile(r"\s*(\d+) s\s+(\d+) row changes/s")
METRIC_LINE = re.compile(r"^(\w+) (\S+)$", re.MULTILINE)
# Each is the metric hexad_NAME_total. Older builds lack some.
WRITER_COUNTERS = ("redo_sent_bytes", "page_reads", "read_received_bytes", "engine_cell_reads", "engine_frame_upgrades")
FLOOR_INTERVALS_US = (250, 500, 1000, 2000)
# postgres_peer.sh permits 1,100.
MAX_POSTGRES_CONNECTIONS = 1024
SUMMARY_COLUMNS = ("row_changes_per_s", "p50_ms", "p99_ms", "p999_ms", "longest_pause_ms", "writer_cpu_us",
                   "replica_cpu_us", "storage_cpu_us", *WRITER_COUNTERS)


@dataclasses.dataclass(frozen=True)
class RunOptions:
    duration_s: int
    rate: int  # 0 for a closed loop.
    account_count: int
    has_replica_reads: bool
    postgres_connection_count: int | None
    initial_entry_count: int
    load_connection_count: int


def run_program(*command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        raise KitError(f"{Path(str(command[0])).name} {command[1]} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def fetch_counters(process: Process) -> dict[tuple[str, str], float]:
    """Returns totals by process name and figure, or none if the process is down."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{process.host.address}:{process.metrics_port}/metrics", timeout=1) as response:
            metrics = {name: float(value) for name, value in METRIC_LINE.findall(response.read().decode())}
    except OSError:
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


class LedgerRunner:
    """`hexad bench`, which verifies every run, on a build of Hexad or on the peer."""

    def __init__(self, bundle: Path, layout: Layout, system: str, scenario: Scenario, options: RunOptions):
        self.label = system
        self.options = options
        # One load generator serves all systems.
        self.command = [str(get_hexad_program(bundle, layout.build_names[0])), "bench", "--json",
                        f"--accounts={options.account_count}"]
        if scenario.is_large:
            self.command += ["--idempotency-index", "--verify=lookup"]
        self.read_arguments: list[str] = []
        self.processes: list[Process] = []
        if system == POSTGRES:
            self.command.append(f"--dsn=host={layout.writer.address} port={layout.postgres_port} user=postgres "
                                f"dbname=postgres sslmode=require password={get_postgres_password(bundle)}")
            count = options.postgres_connection_count or min(scenario.connection_count, MAX_POSTGRES_CONNECTIONS)
            scenario = dataclasses.replace(scenario, connection_count=count)
        else:
            program, directory = get_hexad_program(bundle, system), f"--dir={get_cluster_directory(bundle, system)}"
            with contextlib.suppress(KitError):
                run_program(program, "status", directory, "--wait=10")
            self.command.append("--dsn=" + run_program(program, "dsn", directory).strip())
            self.processes = [item for item in layout.list_processes(system) if item.kind in ("server", "storage")]
            if options.has_replica_reads:
                self.read_arguments = [
                    "--read-dsn=" + run_program(program, "dsn", directory, "--server", process.name).strip()
                    for process in self.processes if process.host.role == "replica"]
        self.run_arguments = scenario.list_bench_arguments()

    def load_tables(self) -> None:
        """Passes the progress lines through to stderr."""
        command = [*self.command, f"--initial-entries={self.options.initial_entry_count}",
                   f"--load-connections={self.options.load_connection_count}", "--duration=1", "--warmup=0",
                   "--connections=1", "--rate=100", f"--recovery-timeout={START_TIMEOUT_S}"]
        if subprocess.run(command, stdout=subprocess.DEVNULL).returncode != 0:
            raise KitError(f"hexad bench failed to load the tables on {self.label}")

    def measure_run(self) -> Figures:
        """Adds the processes' costs for each row change, between the ends of the first and the last second."""
        duration_s = self.options.duration_s
        command = [*self.command, *self.run_arguments, *self.read_arguments, "--skip-load", f"--duration={duration_s}",
                   f"--warmup={max(2, duration_s // 5)}", *([f"--rate={self.options.rate}"] * bool(self.options.rate))]
        messages, samples, row_count = [], [], 0
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process, \
                ThreadPoolExecutor(1) as executor:
            assert process.stdout and process.stderr
            output = executor.submit(process.stdout.read)
            for line in process.stderr:
                messages.append(line)
                if (match := PROGRESS_LINE.match(line)) and (second := int(match[1])) <= duration_s:
                    row_count += int(match[2]) if second > 1 else 0
                    samples += [sample_counters(self.processes)] if second in (1, duration_s) else []
        if process.returncode != 0:
            raise KitError(f"hexad bench failed on {self.label}:\n{''.join(messages[-20:])}")
        costs: dict[str, float] = collections.defaultdict(float)
        for key in samples[0].keys() & samples[-1].keys():
            costs[key[1]] += (samples[-1][key] - samples[0][key]) / max(row_count, 1)
        return dict(json.loads(output.result()) | costs)


class FloorRunner:
    """The floor's client, at the batch interval and fan-out that gave the highest rate in short closed loops."""

    def __init__(self, bundle: Path, layout: Layout, label: str, address: str, scenario: Scenario, options: RunOptions):
        self.label = label
        self.options = options
        self.command = [bundle / "bin/ledger_roofline", "client", address]
        node_count = len(layout.list_hosts("storage"))
        candidates = [
            scenario.get_floor_settings() | {"interval_us": interval_us, "log_nodes": count, "read_nodes": count}
            for interval_us, count in itertools.product(
                FLOOR_INTERVALS_US, {COPY_COUNT, node_count - node_count % COPY_COUNT})]
        self.settings = max(candidates, key=lambda item: self.run_client(item | {"seconds": 1})["row_changes_per_s"])

    def run_client(self, settings: dict[str, int]) -> dict[str, float]:
        output = run_program(*self.command, *(f"{name}={value}" for name, value in settings.items()))
        return {name: float(value) for name, value in re.findall(r"(\w+)=(\S+)", output)}

    def measure_run(self) -> Figures:
        return self.run_client(self.settings | {"seconds": self.options.duration_s, "rate": self.options.rate})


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


def measure_scenario(bundle: Path, layout: Layout, systems: list[str], scenario: Scenario, options: RunOptions,
                     repeat_count: int, should_load: bool) -> dict[str, list[Figures]]:
    """Alternates the systems, because a set of machines changes its speed within minutes."""
    with contextlib.ExitStack() as cleanup:
        runners: list[LedgerRunner | FloorRunner] = []
        for system in systems:
            if system != FLOOR:
                runners.append(ledger_runner := LedgerRunner(bundle, layout, system, scenario, options))
                if should_load:
                    ledger_runner.load_tables()
                continue
            wait_for_listener(layout.writer.address, layout.floor_port)
            addresses = {"floor, direct": f"{layout.writer.address}:{layout.floor_port}"}
            if scenario.has_ordinary_connections:
                addresses["floor, proxy"] = cleanup.enter_context(run_floor_proxy(bundle, addresses["floor, direct"]))
            runners += [FloorRunner(bundle, layout, *entry, scenario, options) for entry in addresses.items()]
        results: dict[str, list[Figures]] = {runner.label: [] for runner in runners}
        for runner in runners * repeat_count:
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
