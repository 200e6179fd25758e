"""The workload of tpcc_workload.py beside PostgreSQL."""

import re
import statistics
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from harness import Cluster
from kit.applications import LOGINS_PER_S

from .application_scenarios import Rates, describe_rates, get_writer_dsn
from .context import Context, Peer, check_answer, run_program
from .results import Result
from .sql_scenarios import parse_number
from .tpcc_workload import CONSISTENCY_CONDITIONS, LOAD_ITEMS, SCHEMA, TRANSACTIONS, list_load_statements

WAREHOUSE_COUNT = 16
CLIENT_COUNTS = (32, 96, 256)
CONNECTION_COUNT = 16
# pgbench prepares each of about 150 statements at its first use, and meanwhile serves none of the thread's clients.
WARMUP_S = 2


def run_statements(dsn: str, statements: list[str]) -> None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        for statement in statements:
            connection.execute(statement)


def load_tables(dsn: str, warehouse_count: int) -> None:
    run_statements(dsn, [SCHEMA])
    batches = [[LOAD_ITEMS], *map(list_load_statements, range(1, warehouse_count + 1))]
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(lambda statements: run_statements(dsn, statements), batches))
    run_statements(dsn, ["VACUUM ANALYZE"])


def check_consistency(dsn: str) -> None:
    def check_condition(name: str) -> None:
        with psycopg.connect(dsn, autocommit=True) as connection:
            left, right = (set(connection.execute(query)) for query in CONSISTENCY_CONDITIONS[name])
        check_answer(f"the difference in consistency condition {name}", list(left ^ right)[:4], [])

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(check_condition, CONSISTENCY_CONDITIONS))


def run_transactions(directory: Path, dsn: str, warehouse_count: int, client_count: int, duration_s: int) -> float:
    """Returns transactions/s, of all five kinds."""
    arguments = []
    for name, (script, weight) in TRANSACTIONS.items():
        (path := directory / f"{name}.sql").write_text(script)
        arguments.append(f"--file={path}@{weight}")
    # pgbench prints no progress for the last second.
    total_s = client_count // LOGINS_PER_S + WARMUP_S + duration_s + 1
    output = run_program("pgbench", "--no-vacuum", "--protocol=prepared", "--max-tries=100", "--jobs=8", "--progress=1",
                         f"--client={client_count}", f"--time={total_s}", f"--define=warehouses={warehouse_count}",
                         *arguments, dsn, includes_stderr=True)
    check_answer("the number of failed transactions", parse_number(r"failed transactions: (\d+)", output), 0)
    return statistics.mean(float(rate) for rate in re.findall(r"progress: .* ([\d.]+) tps", output)[-duration_s:])


def measure_rates(context: Context, database: Cluster | Peer) -> Rates:
    dsn, warehouse_count = get_writer_dsn(database), context.scale_count(WAREHOUSE_COUNT)
    load_tables(dsn, warehouse_count)
    rates = {count: run_transactions(context.data_directory, dsn, warehouse_count, count, context.duration_s)
             for count in context.client_counts or CLIENT_COUNTS}
    check_consistency(dsn)
    return rates


def measure_tpcc(context: Context) -> Iterator[Result]:
    """TPC-C's five transactions on 16 warehouses, with its consistency checks (target: 2x PostgreSQL)."""
    with context.start_cluster() as cluster:
        rates = measure_rates(context, cluster)
    peer_rates = None
    if context.uses_peer:
        with context.start_peer() as peer:
            peer_rates = measure_rates(context, peer)
    yield describe_rates("tpcc: transactions/s, hexad/pg", rates, peer_rates)
