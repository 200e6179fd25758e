"""The workloads of application_workloads.py beside PostgreSQL."""

import functools
from collections.abc import Callable, Iterator

import psycopg
from harness import Cluster

from . import table_scenarios
from .application_workloads import (ACCOUNT_COUNT, ACCOUNTS, INITIAL_QUEUE_LENGTH, QUEUE_COUNT, VARIABLES, WORKLOADS,
                                    Workload)
from .context import Context, Peer, check_answer, run_program
from .results import Result
from .sql_scenarios import SMALL_ROW_COUNT, SqlWorkloads, parse_number, write_rows

CLIENT_COUNTS = (8, 32, QUEUE_COUNT)
LOGINS_PER_S = 200
TABLE_GROUP_COUNT = 20_000

# Transactions/s, by client count.
Rates = dict[int, float]


def load_tables(connection: psycopg.Connection[tuple[int, ...]], workload: Workload) -> None:
    connection.execute(f"DROP TABLE IF EXISTS accounts, entries, jobs; {ACCOUNTS}; {workload.schema};"
                       "CREATE TABLE jobs (queue int, position bigint, PRIMARY KEY (queue, position))")
    with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
        copy.write("".join(f"{account}\t0\t0\n" for account in range(1, ACCOUNT_COUNT + 1)))
    with connection.cursor().copy("COPY jobs FROM STDIN") as copy:
        copy.write("".join(f"{queue}\t{position}\n"
                           for queue in range(QUEUE_COUNT) for position in range(INITIAL_QUEUE_LENGTH)))


def run_pgbench(context: Context, dsn: str, workload: Workload, client_count: int) -> float:
    """Returns transactions/s."""
    # pgbench's time includes the logins, although its rate does not.
    duration_s = context.duration_s + client_count // LOGINS_PER_S
    arguments = []
    for weight, script in ((999, workload.script), (1, workload.background_script)):
        if script:
            (path := context.data_directory / f"script_{weight}.sql").write_text(VARIABLES + script + "\n")
            arguments.append(f"--file={path}@{weight}")
    with psycopg.connect(dsn, autocommit=True) as connection:
        load_tables(connection, workload)
        output = run_program("pgbench", "--no-vacuum", "--protocol=prepared", "--max-tries=100", "--jobs=8",
                             f"--client={client_count}", f"--time={duration_s}", *arguments, dsn)
        [(entry_count, amount_sum)] = connection.execute("SELECT count(*), coalesce(sum(amount), 0) FROM entries")
        [(balance_sum,)] = connection.execute("SELECT sum(balance + fees) FROM accounts")
    check_answer("the sum of the balances", balance_sum, amount_sum)
    # pgbench's threads update the count of each script without a lock, so only the total is exact.
    if not workload.background_script:
        check_answer("the entry count", entry_count, parse_number(r"actually processed: (\d+)", output))
    return parse_number(r"tps = ([\d.]+)", output)


def get_writer_dsn(database: Cluster | Peer) -> str:
    return database.dsn if isinstance(database, Peer) else database.get_writer_dsn()


def measure_script(workload: Workload, context: Context, database: Cluster | Peer) -> Rates:
    return {count: run_pgbench(context, get_writer_dsn(database), workload, count) for count in CLIENT_COUNTS}


def measure_tables(name: str, context: Context, database: Cluster | Peer) -> Rates:
    group_count = max(context.scale_count(TABLE_GROUP_COUNT), table_scenarios.MIN_GROUP_COUNT)
    run_program(table_scenarios.PROGRAM, "load", name, f"--dsn={database.dsn}", f"--groups={group_count}")
    return {count: table_scenarios.run_workload(context, database, database.dsn, name, name, "--interactive",
                                                f"--connections={count}").figures["transactions_per_s"]
            for count in CLIENT_COUNTS[1:]}


def measure_sysbench(context: Context, database: Cluster | Peer) -> Rates:
    workloads = SqlWorkloads(context, database, max(context.scale_count(SMALL_ROW_COUNT), 1000))
    write_rows(path := context.data_directory / "rows.tsv", workloads.row_count)
    with workloads.connection:
        workloads.load_table(path)
        return {count: workloads.run_sysbench("oltp_read_write", count)[1] for count in CLIENT_COUNTS[1:]}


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
