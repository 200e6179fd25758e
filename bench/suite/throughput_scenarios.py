"""Scenarios on a healthy cluster."""

import contextlib
import os
import socket
import statistics
import subprocess
import time
from collections.abc import Iterable, Iterator
from typing import Any

from harness import Cluster

from .context import BENCH_DIRECTORY, BenchmarkError, Context, run_program
from .loads import list_replica_dsns, run_generator, run_ledger_script
from .monitor import COPY_COUNT
from .results import Result, format_bytes, format_number

FLOOR_PORT_OFFSET = 210
BATCH_ROW_COUNT = 10_000


def measure_floor(context: Context) -> Iterator[Result]:
    """Six sinks that only sync and acknowledge, at Hexad's byte rate; gives the latency limit."""
    with context.start_cluster(replicas=0) as cluster:
        probe = run_generator(context, cluster, "probe", rate=context.moderate_rate, duration=2)
    megabytes_per_s = probe.figures["redo_bytes_per_row_per_copy"] * context.target_rate / 1e6
    program = context.data_directory / "quorum_roofline"
    run_program("g++", "-std=c++20", "-O2", "-pthread", BENCH_DIRECTORY / "quorum_roofline.cc", "-o", program)
    ports = [context.base_port + FLOOR_PORT_OFFSET + index for index in range(COPY_COUNT)]
    with contextlib.ExitStack() as cleanup:
        sinks = []
        for port in ports:
            path = context.data_directory / f"sink-{port}"
            cleanup.callback(path.unlink, missing_ok=True)
            sinks.append(cleanup.enter_context(subprocess.Popen([program, "sink", "127.0.0.1", str(port), path])))
            cleanup.callback(sinks[-1].kill)
        for sink, port in zip(sinks, ports):
            wait_for_listener(sink, port)
        addresses = [f"127.0.0.1:{port}" for port in ports]
        output = run_program(program, "source", megabytes_per_s, context.duration_s, *addresses)
    figures = {name: float(value) for name, value in (pair.split("=") for pair in output.split())}
    figures["limit_ms"] = max(10, 1.5 * figures["p99_ms"])
    note = f"p50 {figures['p50_ms']} p99 {figures['p99_ms']}, latency limit {figures['limit_ms']:.1f} ms"
    yield Result(f"floor {megabytes_per_s:.0f} MB/s", figures, note)


def wait_for_listener(process: subprocess.Popen[bytes], port: int) -> None:
    while process.poll() is None:
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.05)
    raise BenchmarkError(f"the sink for port {port} exited with {process.returncode}")


def measure_capacity(context: Context) -> Iterator[Result]:
    """The Zipf ledger in a closed loop, with five replicas serving reads; then with 8 transactions per connection."""
    with context.start_cluster() as cluster:
        read_dsns = list_replica_dsns(cluster)
        yield run_generator(context, cluster, "capacity", read_dsn=read_dsns)
        deep_flags: dict[str, Any] = {"connections": 256, "pipeline_depth": 8}
        yield run_generator(context, cluster, "capacity 256x8", read_dsn=read_dsns, **deep_flags)
        yield run_generator(context, cluster, "  without reads", **deep_flags)


def measure_sweep(context: Context) -> Iterator[Result]:
    """p99 against load, from a third of --rate to twice that rate, with five replicas serving reads."""
    with context.start_cluster() as cluster:
        for multiple in range(1, 7):
            rate = context.moderate_rate * multiple
            label = f"sweep {format_number(rate)}"
            result = run_generator(context, cluster, label, rate=rate, read_dsn=list_replica_dsns(cluster))
            yield result
            if result.rate < 0.9 * rate:
                return


def measure_sustained(context: Context) -> Iterator[Result]:
    """--rate with five replicas serving 10,000 reads/s each, and deletes; reported by the minute."""
    with context.start_cluster() as cluster:
        initial_epoch = cluster.get_status()["volume_epoch"]
        read_dsns = list_replica_dsns(cluster)
        result = run_generator(context, cluster, "sustained", rate=context.target_rate, read_dsn=read_dsns)
        has_writer_changed = cluster.get_status()["volume_epoch"] != initial_epoch
    reads = result.figures["reads"]
    result.figures["has_writer_changed"] = has_writer_changed
    result.note = f"{context.duration_s} s, reads {format_number(reads['reads_per_s'])}/s p99 {reads['p99_ms']:.1f}, "
    result.note += "WRITER CHANGED" if has_writer_changed else "same writer"
    yield result
    yield summarize_minutes(result)


def summarize_minutes(result: Result) -> Result:
    minutes = []
    for start in range(0, len(result.figures["series"]), 60):
        seconds = result.figures["series"][start:start + 60]
        samples = [sample for sample in result.figures["samples"] if start <= sample["time_s"] < start + 60]
        p99s_ms = [second["p99_ms"] for second in seconds]
        minute = {
            "rate": statistics.mean(second["row_changes_per_s"] for second in seconds),
            "median_p99_ms": statistics.median(p99s_ms),
            "max_p99_ms": max(p99s_ms),
        }
        for name in ("memory_bytes", "backlog_bytes", "disk_bytes"):
            minute[name] = max((sample[name] for sample in samples if sample[name] is not None), default=None)
        minutes.append(minute)
    # The table shows at most six minutes, the last included. The JSON has all.
    indexes = range(len(minutes) - 1, -1, -((len(minutes) + 5) // 6))[::-1]
    lines = [f"minute {' '.join(str(index + 1) for index in indexes)}"]
    for name in minutes[0]:
        format_value = format_bytes if name.endswith("_bytes") else format_number
        lines.append(f"{name} {' '.join(format_value(minutes[index][name]) for index in indexes)}")
    return Result("  " + "\n  ".join(lines), {"minutes": minutes})


def measure_hot_account(context: Context) -> Iterator[Result]:
    """Every transaction updates one account (target: 50,000 updates/s)."""
    with context.start_cluster() as cluster:
        result = run_generator(context, cluster, "hot account", hot_account=True, live_entries=0)
    result.note = f"{format_number(result.figures['transactions_per_s'])} updates/s"
    yield result


def measure_redo(context: Context) -> Iterator[Result]:
    """Redo bytes for each row change (targets: 80 with ledger.py, 100 with random memos)."""
    with context.start_cluster() as cluster:
        yield run_ledger_script(context, cluster, "redo ledger.py")
        yield run_generator(context, cluster, "redo fixed", rate=context.target_rate, live_entries=0, fixed_memo=True)
        yield run_generator(context, cluster, "redo random", rate=context.target_rate, live_entries=0)


def measure_settlement(context: Context) -> Iterator[Result]:
    """Online traffic at a third of --rate, beside 10,000-row transactions at two thirds."""
    batch_flags = {"batch_rows": BATCH_ROW_COUNT, "batch_rate": 2 * context.moderate_rate / BATCH_ROW_COUNT}
    with context.start_cluster() as cluster:
        result = run_generator(context, cluster, "settlement", None, rate=context.moderate_rate, **batch_flags)
    batches = result.figures["batches"]
    result.note = f"batches {format_number(batches['row_changes_per_s'])}/s p99 {format_number(batches['p99_ms'])}"
    yield result


def measure_connections(context: Context) -> Iterator[Result]:
    """5,000 connections against the better of 512 and 2,048 (target: 80% of the throughput)."""
    rates = []
    with context.start_cluster() as cluster:
        for count in (512, 2048):
            yield (reference := run_generator(context, cluster, f"{count} conns", connections=count))
            rates.append(reference.rate)
        result = run_generator(context, cluster, "5000 conns", connections=5000)
    result.note = f"{result.rate / max(rates):.0%}, writer {format_bytes(result.figures['writer_memory_bytes'])}"
    yield result


def measure_overload(context: Context) -> Iterator[Result]:
    """Twice the capacity offered. Both that and the capacity have 16 transactions in flight on each connection."""
    with context.start_cluster() as cluster:
        reference = run_generator(context, cluster, "closed loop", pipeline_depth=16)
    reference.note = f"writer {format_bytes(reference.figures['writer_memory_bytes'])}"
    yield reference
    with context.start_cluster() as cluster:
        result = run_generator(context, cluster, "offered 2x", rate=round(2 * reference.rate), pipeline_depth=16)
    result.note = f"{result.rate / reference.rate:.0%}, writer {format_bytes(result.figures['writer_memory_bytes'])}"
    yield result


def measure_replica_cost(context: Context) -> Iterator[Result]:
    """Capacity without replicas, and with five on cores of their own (target: a loss under 15%)."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        raise BenchmarkError("the replicas scenario needs at least 2 cores")
    replica_cores = cores[-max(1, len(cores) * 5 // 16):]
    main_cores = cores[:-len(replica_cores)]
    rates = []
    for replica_count in (0, 5):
        with context.start_cluster(replicas=replica_count) as cluster:
            replica_names = set(cluster.list_names("server")) - {cluster.wait_for_writer()}
            pin_processes(cluster, set(cluster.list_names()) - replica_names, main_cores)
            pin_processes(cluster, replica_names, replica_cores)
            read_dsns = list_replica_dsns(cluster)
            os.sched_setaffinity(0, main_cores)  # The generator inherits it.
            try:
                result = run_generator(context, cluster, f"{replica_count} replicas", read_dsn=read_dsns)
            finally:
                os.sched_setaffinity(0, cores)
        rates.append(result.rate)
        result.note = f"cost {1 - rates[-1] / rates[0]:.0%}" if replica_count else f"{len(main_cores)} cores"
        yield result


def pin_processes(cluster: Cluster, names: Iterable[str], cores: list[int]) -> None:
    for name in names:
        run_program("taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), cluster.get_pid(name))
