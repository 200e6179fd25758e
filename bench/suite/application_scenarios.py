"""The workloads of application_workloads.py beside PostgreSQL."""

from collections.abc import Iterator

import psycopg

from .application_workloads import (ACCOUNT_COUNT, ACCOUNTS, INITIAL_QUEUE_LENGTH, QUEUE_COUNT, VARIABLES, WORKLOADS,
                                    Workload)
from .context import Context, check_answer, run_program
from .results import Result, format_number
from .sql_scenarios import parse_number

CLIENT_COUNTS = (8, 32, QUEUE_COUNT)


def load_tables(connection: psycopg.Connection[tuple[int, ...]], workload: Workload) -> None:
    connection.execute(f"DROP TABLE IF EXISTS accounts, entries, jobs; {ACCOUNTS}; {workload.schema};"
                       "CREATE TABLE jobs (queue int, position bigint, PRIMARY KEY (queue, position))")
    with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
        copy.write("".join(f"{account}\t0\t0\n" for account in range(1, ACCOUNT_COUNT + 1)))
    with connection.cursor().copy("COPY jobs FROM STDIN") as copy:
        copy.write("".join(f"{queue}\t{position}\n"
                           for queue in range(QUEUE_COUNT) for position in range(INITIAL_QUEUE_LENGTH)))


def run_workload(context: Context, dsn: str, workload: Workload, client_count: int) -> float:
    """Returns transactions/s."""
    arguments = []
    for weight, script in ((999, workload.script), (1, workload.background_script)):
        if script:
            (path := context.data_directory / f"script_{weight}.sql").write_text(VARIABLES + script + "\n")
            arguments.append(f"--file={path}@{weight}")
    with psycopg.connect(dsn, autocommit=True) as connection:
        load_tables(connection, workload)
        output = run_program("pgbench", "--no-vacuum", "--protocol=prepared", "--max-tries=100", "--jobs=8",
                             f"--client={client_count}", f"--time={context.duration_s}", *arguments, dsn)
        [(entry_count, amount_sum)] = connection.execute("SELECT count(*), sum(amount) FROM entries")
        [(balance_sum,)] = connection.execute("SELECT sum(balance + fees) FROM accounts")
    check_answer("the sum of the balances", balance_sum, amount_sum)
    # pgbench's threads update the count of each script without a lock, so only the total is exact.
    if not workload.background_script:
        check_answer("the entry count", entry_count, parse_number(r"actually processed: (\d+)", output))
    return parse_number(r"tps = ([\d.]+)", output)


def run_workloads(context: Context, dsn: str) -> dict[tuple[str, int], float]:
    return {(name, client_count): run_workload(context, dsn, workload, client_count)
            for name, workload in WORKLOADS.items() for client_count in CLIENT_COUNTS}


def measure_applications(context: Context) -> Iterator[Result]:
    """Six ledgers with a round trip for each statement (target: PostgreSQL's rate at 32 clients, twice its best)."""
    with context.start_cluster() as cluster:
        rates = run_workloads(context, cluster.get_server_dsn(cluster.wait_for_writer()))
    peer_rates = {}
    if context.uses_peer:
        with context.start_peer() as peer:
            peer_rates = run_workloads(context, peer.dsn)
    for (name, client_count), rate in rates.items():
        figures, note = {"operations_per_s": rate}, f"{format_number(rate)} transactions/s"
        if peer_rate := peer_rates.get((name, client_count)):
            figures["peer_operations_per_s"] = peer_rate
            note += f", {rate / peer_rate:.2f}x PostgreSQL's {format_number(peer_rate)}"
        yield Result(f"{name} c={client_count}", figures, note)
