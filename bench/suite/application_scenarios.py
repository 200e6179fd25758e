"""The workloads of kit/application_workloads.py, table_workloads and sysbench, beside PostgreSQL."""

import functools
from collections.abc import Callable, Iterator

from harness import Cluster
from kit.application_workloads import WORKLOADS, Workload
from kit.applications import CLIENT_COUNTS, measure_application

from . import table_scenarios
from .context import Context, Peer, run_program
from .results import Result
from .sql_scenarios import SMALL_ROW_COUNT, SqlWorkloads, write_rows

TABLE_GROUP_COUNT = 20_000

# Transactions/s, by client count.
Rates = dict[int, float]


def get_writer_dsn(database: Cluster | Peer) -> str:
    return database.dsn if isinstance(database, Peer) else database.get_writer_dsn()


def measure_script(workload: Workload, context: Context, database: Cluster | Peer) -> Rates:
    dsn = get_writer_dsn(database)
    return {count: measure_application(workload, dsn, count, context.duration_s)
            for count in context.client_counts or CLIENT_COUNTS}


def measure_tables(name: str, context: Context, database: Cluster | Peer) -> Rates:
    group_count = max(context.scale_count(TABLE_GROUP_COUNT), table_scenarios.MIN_GROUP_COUNT)
    run_program(table_scenarios.PROGRAM, "load", name, f"--dsn={database.dsn}", f"--groups={group_count}")
    return {count: table_scenarios.run_workload(context, database, database.dsn, name, name, "--interactive",
                                                f"--connections={count}").figures["transactions_per_s"]
            for count in context.client_counts or CLIENT_COUNTS[1:]}


def measure_sysbench(context: Context, database: Cluster | Peer) -> Rates:
    workloads = SqlWorkloads(context, database, max(context.scale_count(SMALL_ROW_COUNT), 1000))
    write_rows(path := context.data_directory / "rows.tsv", workloads.row_count)
    with workloads.connection:
        workloads.load_table(path)
        return {count: workloads.run_sysbench("oltp_read_write", count)[1]
                for count in context.client_counts or CLIENT_COUNTS[1:]}


APPLICATIONS: dict[str, Callable[[Context, Cluster | Peer], Rates]] = {
    **{name: functools.partial(measure_script, workload) for name, workload in WORKLOADS.items()},
    **{name: functools.partial(measure_tables, name) for name in ("payments", "orders", "cards")},
    "sysbench-rw": measure_sysbench,
}


def describe_rates(name: str, rates: Rates, peer_rates: Rates | None) -> Result:
    notes = [f"c={count} {rate:.0f}" for count, rate in rates.items()]
    if peer_rates:
        notes = [f"c={count} {rates[count]:.0f}/{rate:.0f} {rates[count] / rate:.2f}x"
                 for count, rate in peer_rates.items()]
        notes.append(f"best {max(rates.values()) / max(peer_rates.values()):.2f}x")
    return Result(name, {"transactions_per_s": rates, "peer_transactions_per_s": peer_rates}, ", ".join(notes))


def measure_applications(context: Context) -> Iterator[Result]:
    """Workloads with a round trip for each statement (target: PostgreSQL's rate at 32 clients, twice its best)."""
    names = [name for name in APPLICATIONS if context.is_selected(name)]
    with context.start_cluster() as cluster:
        rates = {name: APPLICATIONS[name](context, cluster) for name in names}
    peer_rates = {}
    if context.uses_peer:
        with context.start_peer() as peer:
            peer_rates = {name: APPLICATIONS[name](context, peer) for name in names}
    yield Result("applications: transactions/s, hexad/pg")
    for name in names:
        yield describe_rates(name, rates[name], peer_rates.get(name))
