"""General SQL workloads beside PostgreSQL, at two sizes."""

import os
import random
import re
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import psycopg
from harness import Cluster
from psycopg.conninfo import conninfo_to_dict

from .context import BenchmarkError, Context, Peer, check_answer, run_program
from .monitor import measure_usage
from .results import Result, format_number

WORKLOADS = "copy index-build full-scan point-read key-range index-range sysbench-wo sysbench-rw pgbench".split()
SMALL_ROW_COUNT = 100_000
ROWS_PER_PGBENCH_SCALE = 100_000
# Each database gets the better of two client counts. pgbench's few branch rows limit it to fewer clients.
SYSBENCH_CLIENT_COUNTS = (64, 256)
PGBENCH_CLIENT_COUNTS = (16, 96)
# Until then, sysbench's threads are still compiling their Lua script.
SYSBENCH_WARMUP_S = 3
READ_CLIENT_COUNT = 32
RANGE_ROW_COUNT = 100
FULL_SCAN_COUNT = 5
# A prime that divides no row count here, so that k is a permutation of id.
KEY_MULTIPLIER = 1_000_003
# The table of sysbench's OLTP workloads.
CREATE_TABLE = """CREATE TABLE sbtest1 (id integer NOT NULL, k integer DEFAULT '0' NOT NULL,
    c char(120) DEFAULT '' NOT NULL, pad char(60) DEFAULT '' NOT NULL, PRIMARY KEY (id))"""
# pgbench scripts, which abort with a division by zero after a wrong answer.
POINT_READ_SCRIPT = rf"""\set id random(1, :rows)
SELECT k, c FROM sbtest1 WHERE id = :id \gset
\set check 1 / CASE WHEN :k = :id * {KEY_MULTIPLIER} % :rows + 1 THEN 1 ELSE 0 END
"""
RANGE_SCAN_SCRIPT = rf"""\set low random(1, :rows - {RANGE_ROW_COUNT})
\set high :low + {RANGE_ROW_COUNT - 1}
SELECT sum(COLUMN) AS total, max(pad) AS pad FROM sbtest1 WHERE COLUMN BETWEEN :low AND :high \gset
\set check 1 / CASE WHEN :total = (:low + :high) * {RANGE_ROW_COUNT} / 2 THEN 1 ELSE 0 END
"""


@dataclass(frozen=True)
class Measurement:
    rate: float  # Operations/s: rows for bulk statements, and otherwise transactions.
    cpu_us: float  # For each operation, in all of the database's processes.


def parse_number(pattern: str, output: str) -> float:
    if not (match := re.search(pattern, output)):
        raise BenchmarkError(f"no match for {pattern!r} in: {output[-1000:]}")
    return float(match[1])


def write_rows(path: Path, row_count: int) -> None:
    generator = random.Random()
    with path.open("w") as file:
        for row_id in range(1, row_count + 1):
            text = f"{generator.getrandbits(590):0178d}"
            file.write(f"{row_id}\t{row_id * KEY_MULTIPLIER % row_count + 1}\t{text[:119]}\t{text[119:]}\n")


class SqlWorkloads:
    def __init__(self, context: Context, database: Cluster | Peer, row_count: int):
        self.context = context
        self.database = database
        self.row_count = row_count
        self.duration_s = max(2, context.duration_s // 2)
        self.dsn = database.dsn if isinstance(database, Peer) else database.get_server_dsn(database.wait_for_writer())
        self.connection = psycopg.connect(self.dsn, autocommit=True)

    def fetch_row(self, query: str) -> Any:
        return self.connection.execute(query).fetchone()

    def measure_operations(self, run_operations: Callable[[], tuple[float, float]]) -> Measurement:
        """`run_operations` returns their count and their rate."""
        with measure_usage(self.database) as usage:
            operation_count, rate = run_operations()
        return Measurement(rate, sum(usage.cpu_s.values()) * 1e6 / operation_count)

    def measure_bulk_statement(self, run_statement: Callable[[], object], repeat_count: int = 1) -> Measurement:
        def run_repeatedly() -> tuple[float, float]:
            durations_s = []
            for _ in range(repeat_count):
                start_time = time.monotonic()
                run_statement()
                durations_s.append(time.monotonic() - start_time)
            return self.row_count * repeat_count, self.row_count / statistics.median(durations_s)

        return self.measure_operations(run_repeatedly)

    def copy_rows(self, path: Path) -> None:
        with path.open("rb") as file, self.connection.cursor().copy("COPY sbtest1 FROM STDIN") as copy:
            while block := file.read(1 << 17):
                copy.write(block)

    def load_table(self, rows_path: Path) -> dict[str, Measurement]:
        execute = self.connection.execute
        execute(CREATE_TABLE)
        measurements = {
            "copy": self.measure_bulk_statement(lambda: self.copy_rows(rows_path)),
            "index-build": self.measure_bulk_statement(lambda: execute("CREATE INDEX k_1 ON sbtest1 (k)")),
        }
        execute("VACUUM ANALYZE sbtest1")
        return measurements

    def scan_table(self) -> None:
        row = self.fetch_row("SELECT count(*), sum(k) FROM sbtest1 WHERE pad <> ''")
        check_answer("the full scan", row, (self.row_count, self.row_count * (self.row_count + 1) // 2))

    def run_pgbench(self, client_count: int, *arguments: object) -> tuple[float, float]:
        thread_count = min(client_count, max(1, len(os.sched_getaffinity(0)) // 4))
        command = ["pgbench", "-n", "-M", "prepared", "-c", client_count, "-j", thread_count, "-T", self.duration_s + 1]
        output = run_program(*command, *arguments, self.dsn)
        return parse_number(r"actually processed: (\d+)", output), parse_number(r"tps = ([\d.]+)", output)

    def measure_reads(self, script: str) -> Measurement:
        (path := self.context.data_directory / "script.sql").write_text(script)
        arguments = ("-D", f"rows={self.row_count}", "-f", path)
        return self.measure_operations(lambda: self.run_pgbench(READ_CLIENT_COUNT, *arguments))

    def run_sysbench(self, workload: str, client_count: int) -> tuple[float, float]:
        parameters = conninfo_to_dict(self.dsn)
        command = ["sysbench", workload, "--db-driver=pgsql", "--auto_inc=off", f"--table-size={self.row_count}"]
        command += [f"--pgsql-{name}={parameters.get(name, '')}" for name in ("host", "port", "user", "password")]
        command += [f"--pgsql-db={parameters['dbname']}", f"--threads={client_count}"]
        command += [f"--time={SYSBENCH_WARMUP_S + self.duration_s}"]
        output = run_program(*command, "--rand-type=uniform", "--report-interval=1", "run")
        row_count = self.fetch_row("SELECT count(*) FROM sbtest1")[0]
        check_answer(f"the row count after {workload}", row_count, self.row_count)
        rates = [float(rate) for rate in re.findall(r"tps: ([\d.]+)", output)]
        return parse_number(r"transactions: +(\d+)", output), statistics.mean(rates[SYSBENCH_WARMUP_S:])

    def run_tpcb(self, client_count: int) -> tuple[float, float]:
        initial_count = self.fetch_row("SELECT count(*) FROM pgbench_history")[0]
        transaction_count, rate = self.run_pgbench(client_count)
        history_count, delta = self.fetch_row("SELECT count(*), sum(delta) FROM pgbench_history")
        check_answer("the number of new history rows", history_count - initial_count, transaction_count)
        for column, table in (("abalance", "accounts"), ("tbalance", "tellers"), ("bbalance", "branches")):
            check_answer(f"sum({column})", self.fetch_row(f"SELECT sum({column}) FROM pgbench_{table}")[0], delta)
        return transaction_count, rate

    def measure_writes(self, run_clients: Callable[[int], tuple[float, float]], counts: Sequence[int]) -> Measurement:
        measurements = [self.measure_operations(lambda: run_clients(count)) for count in counts]
        return max(measurements, key=lambda measurement: measurement.rate)

    def measure_sysbench(self, workload: str) -> Measurement:
        return self.measure_writes(lambda count: self.run_sysbench(workload, count), SYSBENCH_CLIENT_COUNTS)

    def measure_tpcb(self) -> Measurement:
        run_program("pgbench", "-i", "-q", "-s", max(1, self.row_count // ROWS_PER_PGBENCH_SCALE), self.dsn)
        return self.measure_writes(self.run_tpcb, PGBENCH_CLIENT_COUNTS)

    def measure_workloads(self, rows_path: Path) -> dict[str, Measurement]:
        """Runs the selected workloads, after `copy` and `index-build`, which create their table."""
        workloads: dict[str, Callable[[], Measurement]] = {
            "full-scan": lambda: self.measure_bulk_statement(self.scan_table, FULL_SCAN_COUNT),
            "point-read": lambda: self.measure_reads(POINT_READ_SCRIPT),
            "key-range": lambda: self.measure_reads(RANGE_SCAN_SCRIPT.replace("COLUMN", "id")),
            "index-range": lambda: self.measure_reads(RANGE_SCAN_SCRIPT.replace("COLUMN", "k")),
            "sysbench-wo": lambda: self.measure_sysbench("oltp_write_only"),
            "sysbench-rw": lambda: self.measure_sysbench("oltp_read_write"),
            "pgbench": self.measure_tpcb,
        }
        with self.connection:
            measurements = self.load_table(rows_path)
            return measurements | {name: workloads[name]() for name in workloads if self.context.is_selected(name)}


def measure_sql(context: Context) -> Iterator[Result]:
    """COPY, index build, scans, point reads, sysbench and pgbench beside PostgreSQL, at two sizes."""
    small_count = max(context.scale_count(SMALL_ROW_COUNT), 2 * RANGE_ROW_COUNT)
    rows_path = context.data_directory / "rows.tsv"
    results: dict[str, Result] = {}
    for row_count in (small_count, 10 * small_count):
        write_rows(rows_path, row_count)
        with context.start_cluster() as cluster:
            measurements = SqlWorkloads(context, cluster, row_count).measure_workloads(rows_path)
        peer_measurements = {}
        if context.uses_peer:
            with context.start_peer() as peer:
                peer_measurements = SqlWorkloads(context, peer, row_count).measure_workloads(rows_path)
        rows_path.unlink()
        for name, measurement in measurements.items():
            figures = {"hexad": asdict(measurement)}
            note = f"{format_number(measurement.rate)} {format_number(measurement.cpu_us)}us"
            if peer_measurement := peer_measurements.get(name):
                figures["postgres"] = asdict(peer_measurement)
                note += f" {measurement.rate / peer_measurement.rate:.2f}x {format_number(peer_measurement.cpu_us)}us"
            result = results.setdefault(name, Result(name))
            result.figures[str(row_count)] = figures
            result.note += f" | {note}" if result.note else note
    sizes = f"{format_number(small_count)} rows | {format_number(10 * small_count)} rows"
    yield Result("sql: rate/s, cpu, speedup over pg, pg's cpu", note=sizes)
    yield from results.values()
