"""Restores the backup of a checked cluster, and records what each restored cluster holds.

The targets are both ends of every reported range, times around each failover, and random times.
"""

import itertools
import json
import logging
import random
import shutil
import time
from contextlib import closing
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from . import bulk, constraints, schema_changes
from .cluster import Cluster
from .connection import Connection
from .history import History, Outcome, Restore
from .runbook import Operator
from .workload import CheckAborted, wait_until

# A longer interval without an acknowledgement may hide the restart of the same writer.
_MIN_OUTAGE_DURATION = 2.0
_RESTORED_FLAGS = [
    "--nodes-per-site=2",
    "--replicas=0",
    "--proxies=0",
    "--etcd-members=3",
    "--cache-size=64MiB",
    "--set=storage.redo_memory=64MiB",
    "--set=storage.max_spin_duration=0us",
    "--set=server.max_spin_duration=0us",
]


def format_store_url(output_directory: Path) -> str:
    return f"file://{output_directory}/store"


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def wait_for_current_backup(operator: Operator) -> dict[str, Any]:
    """Returns the backup's status once the time of the call is restorable, so every gap must heal."""
    start_time = time.time()

    def get_current_status() -> dict[str, Any] | None:
        is_successful, output = operator.cluster.try_command("backup", "status", "--json")
        status: dict[str, Any] = json.loads(output) if is_successful else {}
        return status if status.get("latest_time") and parse_time(status["latest_time"]) >= start_time else None

    return wait_until(get_current_status, 120 * operator.time_scale, "the backup is current")


def draw_target_times(status: dict[str, Any], start_time: float, count: int, generator: random.Random) -> list[float]:
    """Returns restorable times from `start_time` on, in seconds since 1970."""
    ranges = [(max(start_time, parse_time(item["earliest_time"])), parse_time(item["latest_time"]))
              for item in status["ranges"]]
    ranges = [(first, last) for first, last in ranges if first < last]
    return [generator.uniform(*item) for item in generator.choices(ranges, [b - a for a, b in ranges], k=count)]


def list_failover_times(history: History, servers: list[str]) -> list[float]:
    """Returns the monotonic times of the two acknowledgements around each failover, and their mean."""
    # A proxy's name does not identify the writer.
    direct_transactions = (item for item in history.transactions if item.server in servers)
    acknowledged = sorted((item for item in direct_transactions if item.outcome == Outcome.ACKNOWLEDGED),
                          key=lambda item: item.completed)
    return [
        target_time
        for before, after in itertools.pairwise(acknowledged)
        if before.server != after.server or after.completed - before.completed >= _MIN_OUTAGE_DURATION
        for target_time in (before.completed, (before.completed + after.completed) / 2, after.completed)
    ]


def record_contents(restored: Cluster, operator: Operator, target_time: float) -> None:
    name, recorder = restored.directory.name, operator.recorder
    with closing(Connection(name, f"{restored.get_dsn()} connect_timeout=60", 120 * operator.time_scale)) as connection:
        # Its contents are as old as a replica's may be.
        connection.is_writer = False
        read = recorder.read_all_entries(connection)
        is_read = bulk.read_table(recorder, connection, hold_duration=0)
        is_read = is_read and constraints.read_tables(recorder, connection)
        if not read or not is_read or not schema_changes.read_summary(recorder, connection):
            raise CheckAborted(f"{name} cannot be read")
    recorder.history.reads.append(read)
    recorder.history.restores.append(Restore(name, target_time - time.time() + time.monotonic()))


def record_restore(operator: Operator, name: str, target_time: float, is_reported: bool, has_tables: bool) -> bool:
    """Returns False if the target was refused, which is a violation if it `is_reported` as restorable."""
    source = operator.cluster
    output_directory = source.directory.parent
    restored = Cluster(source.binary, output_directory / name, operator.time_scale)
    flags = [
        f"--restore-from={format_store_url(output_directory)}",
        f"--backup-key={source.directory}/admin/backup_key",
        f"--to-time={datetime.fromtimestamp(target_time, timezone.utc).isoformat()}",
    ]
    try:
        restored.create(flags + _RESTORED_FLAGS, uses_proxies=False)
    except CheckAborted as error:
        if "is out of the backup's range" not in str(error):
            raise
        if is_reported:
            operator.recorder.record_violation("backup", "reported_time_refused", str(error))
        return False
    else:
        if has_tables:
            record_contents(restored, operator, target_time)
        wait_until(lambda: restored.try_command("status", "--wait=9")[0], 120 * operator.time_scale,
                   f"{name} is healthy")
        is_successful, output = restored.try_command("verify")
        if not is_successful:
            operator.recorder.record_violation("backup", "verify_failed", f"{name}: {output}")
        return True
    finally:
        restored.shut_down()
        restored.copy_logs(output_directory / f"{name}-logs")
        shutil.rmtree(restored.directory, ignore_errors=True)


def record_restores(operator: Operator, start_time: float, count: int, seed: int) -> dict[str, Any]:
    """Stops the operator's cluster. `start_time` follows the creation of the tables. Returns figures for the report."""
    logging.info("== restores")
    cluster = operator.cluster
    status = wait_for_current_backup(operator)
    is_successful, output = cluster.try_command("backup", "verify")
    if not is_successful:
        operator.recorder.record_violation("backup", "verify_failed", output)
    cluster.shut_down()
    ranges = [(parse_time(item["earliest_time"]), parse_time(item["latest_time"])) for item in status["ranges"]]
    clock_offset = time.time() - time.monotonic()
    servers = cluster.select_names("server")
    failover_times = [item + clock_offset for item in list_failover_times(operator.recorder.history, servers)]
    random_times = draw_target_times(status, start_time, count, random.Random(f"restores/{seed}"))
    target_times = sorted({round(item, 6) for item in [*itertools.chain(*ranges), *failover_times, *random_times]})
    restore_count = 0
    for index, target_time in enumerate(target_times):
        # A time that two ranges have is reported as ambiguous.
        is_reported = sum(first <= target_time <= last for first, last in ranges) == 1
        has_tables = target_time >= start_time
        restore_count += record_restore(operator, f"restore-{index + 1}", target_time, is_reported, has_tables)
    return {"restore_count": restore_count, "refused_count": len(target_times) - restore_count,
            "gap_count": status["gap_count"]}
