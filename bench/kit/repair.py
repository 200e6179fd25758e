"""The repair of a storage node's copies: the commands `fill` and `repair`."""

import argparse
import json
import math
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .applications import run_psql
from .bundle import get_cluster_directory, get_hexad_program
from .host import find_running_pid
from .layout import KitError, Layout, Process
from .measurement import fetch_metrics, run_program

PAGE_BYTES = 8192
# Two rows fill one leaf.
PAYLOAD_BYTES = 4030
ROWS_PER_TRANSACTION = 4096
POLL_PERIOD_S = 0.1
SUMMED_METRICS = {"transferred_bytes": "hexad_storage_transfer_bytes_total",
                  "storage_cpu_s": "process_cpu_seconds_total"}
Status = dict[str, Any]


def add_repair_commands(commands: "argparse._SubParsersAction[argparse.ArgumentParser]", layout: Layout) -> None:
    fill = commands.add_parser("fill", help="add a table whose pages do not compress")
    fill.add_argument("--mib", type=int, required=True, help="the size of the table")
    fill.add_argument("--table", default="blobs")
    fill.add_argument("--connections", type=int, default=8)
    repair = commands.add_parser("repair", help="kill this host's first storage node, and time its copies' repairs")
    repair.add_argument("address", help="this host, as the hosts file names it")
    repair.add_argument("directory", type=Path, help="as for `start`")
    repair.add_argument("--timeout", type=int, default=500, help="seconds")
    repair.add_argument("--output", type=Path, help="a JSON file for each copy's times")
    for command in (fill, repair):
        command.add_argument("--system", choices=layout.build_names, default=layout.build_names[0])


def run_hexad(bundle: Path, build_name: str, command: str, *arguments: str) -> str:
    return run_program(get_hexad_program(bundle, build_name), command,
                       f"--dir={get_cluster_directory(bundle, build_name)}", *arguments)


def run_fill_command(bundle: Path, arguments: argparse.Namespace) -> None:
    """All pages hold the same two random values. So the redo compresses, and the writer's link does not limit the
    load, but no page does."""
    psql = next(bundle.glob("postgres/lib/postgresql/*/bin/psql"))
    dsn = run_hexad(bundle, arguments.system, "dsn").strip()
    run_psql(psql, dsn, f"CREATE TABLE {arguments.table} (id bigint PRIMARY KEY, payload bytea)")
    even_payload, odd_payload = (rf"'\x{os.urandom(PAYLOAD_BYTES).hex()}'::bytea" for _ in range(2))
    row_count = math.ceil(2 * (arguments.mib << 20) / PAGE_BYTES / arguments.connections)

    def insert_rows(first_row: int) -> None:
        end_row = first_row + row_count
        run_psql(psql, dsn, "".join(
            f"INSERT INTO {arguments.table} SELECT id, CASE id % 2 WHEN 0 THEN {even_payload} ELSE {odd_payload} END "
            f"FROM generate_series({begin}, {min(begin + ROWS_PER_TRANSACTION, end_row) - 1}) AS id;\n"
            for begin in range(first_row, end_row, ROWS_PER_TRANSACTION)))

    start_time = time.monotonic()
    with ThreadPoolExecutor(arguments.connections) as executor:
        list(executor.map(insert_rows, range(0, row_count * arguments.connections, row_count)))
    print(f"loaded {arguments.mib} MiB in {time.monotonic() - start_time:.1f} s")


def list_full_voters(status: Status, segment_id: int) -> list[str]:
    """Returns none while the voters are changing."""
    copies = status["segments"][segment_id]["copies"]
    if any(copy["role"] in ("joining", "leaving") for copy in copies):
        return []
    return [copy["node"] for copy in copies if copy["role"] == "voter" and not copy["log_only"]]


def measure_repair(bundle: Path, build_name: str, node: Process, pid: int, timeout_s: int) -> dict[str, Any]:
    """Returns, for each copy of `node`, the seconds from the kill until its replacement was placed, had stored its
    first and its last page, and had taken the vote. Each is late by up to one poll."""
    def fetch_status() -> Status:
        return dict(json.loads(run_hexad(bundle, build_name, "status", "--json")))

    status = fetch_status()
    if status["repairs"]:
        raise KitError(f"{len(status['repairs'])} copies are being built; expected none before the kill")
    old_voters = {segment["id"]: voters for segment in status["segments"]
                  if node.name in (voters := list_full_voters(status, segment["id"]))}
    copies: dict[int, dict[str, Any]] = {segment_id: {} for segment_id in old_voters}
    result = {"node": node.name, "kill_time": time.time(), "copies": copies}
    os.kill(pid, signal.SIGKILL)
    kill_time = time.monotonic()
    while pending_ids := [segment_id for segment_id, copy in copies.items() if "voting_s" not in copy]:
        time.sleep(POLL_PERIOD_S)
        status = fetch_status()
        if (elapsed_s := round(time.monotonic() - kill_time, 2)) > timeout_s:
            raise KitError(f"timed out after {timeout_s} s waiting for the repair of segments {pending_ids}")
        if status.get("unknown_reason"):
            continue
        transfers = {repair["segment"]: repair for repair in status["repairs"]}
        for segment_id in pending_ids:
            copy = copies[segment_id]
            for member in status["segments"][segment_id]["copies"]:
                if not member["log_only"] and member["node"] not in old_voters[segment_id]:
                    copy["node"] = member["node"]
                    copy.setdefault("placed_s", elapsed_s)
                    if member["state"] == "ready":
                        copy.setdefault("filled_s", elapsed_s)
            if int(transfers.get(segment_id, {}).get("copied_bytes", 0)) > 0:
                copy.setdefault("started_s", elapsed_s)
            if (voters := list_full_voters(status, segment_id)) and node.name not in voters:
                copy["voting_s"] = elapsed_s
    return result


def format_repair(result: dict[str, Any]) -> str:
    copies = list(result["copies"].values())
    lines = [f"{len(copies)} copies of {result['node']}, {result['transferred_bytes'] / 1e6:.0f} MB; the storage nodes "
             f"took {result['storage_cpu_s']:.1f} CPU s", "seconds   first    half     90%    last"]
    for phase in ("placed", "started", "filled", "voting"):
        if times := sorted(copy[f"{phase}_s"] for copy in copies if f"{phase}_s" in copy):
            quantiles = [times[max(math.ceil(share * len(times)) - 1, 0)] for share in (0, 0.5, 0.9, 1)]
            lines.append(f"{phase:7}" + "".join(f"{value:8.1f}" for value in quantiles))
    for node in sorted({copy["node"] for copy in copies}):
        times = [copy["voting_s"] for copy in copies if copy["node"] == node]
        lines.append(f"{node}: {len(times)} copies, the last after {max(times):.1f} s")
    return "\n".join(lines)


def run_repair_command(bundle: Path, layout: Layout, arguments: argparse.Namespace) -> None:
    nodes = [process for process in layout.list_processes(arguments.system) if process.kind == "storage"]
    node = next((process for process in nodes if process.host == layout.get_host(arguments.address)), None)
    if node is None or not (pid := find_running_pid(arguments.directory / arguments.system / node.name)):
        raise KitError(f"no storage node of host {arguments.address} is running in {arguments.directory}")
    with ThreadPoolExecutor(64) as executor:
        initial_metrics = list(executor.map(fetch_metrics, nodes))
        result = measure_repair(bundle, arguments.system, node, pid, arguments.timeout)
        samples = [pair for pair in zip(initial_metrics, executor.map(fetch_metrics, nodes)) if all(pair)]
    for name, metric in SUMMED_METRICS.items():
        result[name] = sum(final[metric] - initial[metric] for initial, final in samples)
    if arguments.output:
        arguments.output.write_text(json.dumps(result, indent=1) + "\n")
    print(format_repair(result))
