"""Runs one measured and verified load, with `hexad bench` or with ledger.py."""

import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psutil
from harness import Cluster, Load

from .context import BENCH_DIRECTORY, BenchmarkError, Context, Peer
from .monitor import measure_usage
from .results import Result, describe_usage

ACCOUNT_COUNT = 1_000_000
LIVE_ENTRY_COUNT = 5_000_000
POLL_PERIOD_S = 0.01
MIN_WARMUP_S = 2
# A new cluster's memory and WAL files grow for about a minute, which a run of five minutes then excludes.
DURATION_TO_WARMUP_RATIO = 5
# Used only while every connection is busy. Without it, 512 connections cap the rate whenever latency rises.
OPEN_LOOP_PIPELINE_DEPTH = 4
# A small connection pool whose transactions share packets, which saves about a sixth of the machine's CPU.
POOL_FLAGS = {"connections": 12, "pipeline_depth": 128, "threads": 4, "send_interval": 700}
# pgbench counts the time in which it connects, which is seconds for hundreds of clients.
MIN_SCRIPT_DURATION_S = 5

# Runs beside the load from its first second on. The event is set when the load ends. Returning True ends the load.
Fault = Callable[[threading.Event], bool]


def list_replica_dsns(cluster: Cluster, excluded_site: str | None = None) -> list[str]:
    servers = cluster.get_status()["servers"]
    replicas = [server for server in servers if server["role"] == "replica" and server["site"] != excluded_site]
    return [cluster.get_server_dsn(server["name"]) for server in replicas]


def run_generator(
    context: Context, database: Cluster | Peer, label: str, fault: Fault | None = None, **flags: Any
) -> Result:
    """Runs `hexad bench` with `flags`: at capacity unless they have a `rate`, and with deletes that bound the data."""
    if context.uses_pool and flags.get("rate"):
        flags = POOL_FLAGS | flags
    flags = {
        "rate": False,
        "connections": False,
        "threads": False,
        "pipeline_depth": OPEN_LOOP_PIPELINE_DEPTH if flags.get("rate") else False,
        "warmup": max(MIN_WARMUP_S, context.duration_s // DURATION_TO_WARMUP_RATIO),
        "duration": context.duration_s,
        "accounts": context.scale_count(ACCOUNT_COUNT),
        "live_entries": context.scale_count(LIVE_ENTRY_COUNT),
    } | flags
    load, end_event = Load(database.dsn, **flags), threading.Event()

    def wait_for_second(second: int) -> None:
        while len(load.rates) < second and load.process.poll() is None and not has_load_ended():
            time.sleep(POLL_PERIOD_S)

    def has_load_ended() -> bool:
        return bool(load.progress_lines) and load.progress_lines[-1].startswith("verifying")

    def run_fault() -> None:
        if fault and fault(end_event) and not end_event.is_set():
            load.process.send_signal(signal.SIGINT)

    with ThreadPoolExecutor(1) as executor:
        try:
            wait_for_second(1)
            injection = executor.submit(run_fault)
            wait_for_second(flags["warmup"])
            with measure_usage(database) as usage:
                wait_for_second(flags["warmup"] + flags["duration"])
            end_event.set()
            injection.result()
            figures = load.wait_for_result()
        finally:
            end_event.set()
            load.kill_process()

    total_rate = max(figures["row_changes_per_s"] + figures.get("batches", {}).get("row_changes_per_s", 0), 1)
    figures |= describe_usage(usage, total_rate * usage.elapsed_s) | {"offered_rate": flags["rate"] or None}
    figures["cpu_us_per_row"]["generator"] = figures["generator_cpu_cores"] * 1e6 / total_rate
    return Result(label, figures)


def run_ledger_script(context: Context, database: Cluster | Peer, label: str, *arguments: object) -> Result:
    """Runs ledger.py. The usage covers its pgbench process, and neither the initial load nor the verification."""
    command = [sys.executable, BENCH_DIRECTORY / "ledger.py", database.dsn, *arguments]
    command += ["--accounts", context.scale_count(ACCOUNT_COUNT)]
    command += ["--duration", max(context.duration_s, MIN_SCRIPT_DURATION_S)]
    with psutil.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as script:
        try:
            pgbench = wait_for_child(script, "pgbench")
            with measure_usage(database) as usage:
                while pgbench and pgbench.is_running():
                    time.sleep(POLL_PERIOD_S)
            output = script.communicate()[0]
        finally:
            if script.poll() is None:
                for process in (*script.children(), script):
                    process.kill()
    if script.returncode != 0:
        raise BenchmarkError(f"ledger.py exited with {script.returncode} in {label!r}; its error is printed above")
    figures = {name: float(value) for name, value in (pair.split("=") for pair in output.split())}
    return Result(label, figures | describe_usage(usage, figures["row_changes"]))


def wait_for_child(parent: psutil.Popen, name: str) -> psutil.Process | None:
    """Returns None if `parent` exits first."""
    while parent.poll() is None:
        try:
            for child in parent.children():
                if child.name() == name:
                    return child
        except psutil.NoSuchProcess:
            continue
        time.sleep(5 * POLL_PERIOD_S)
    return None
