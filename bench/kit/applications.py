"""Runs the workloads of application_workloads.py through pgbench, and has the command `application`."""

import argparse
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from .application_workloads import (ACCOUNT_COUNT, ACCOUNTS, INITIAL_QUEUE_LENGTH, QUEUE_COUNT, VARIABLES, WORKLOADS,
                                    Workload)
from .client_group import join_client_group
from .host import POSTGRES, raise_descriptor_limit
from .layout import KitError, Layout
from .measurement import LedgerRunner, RunOptions, run_program
from .scenarios import Scenario
from .variants import DIRECT, ROUTES, list_variants, parse_connection_counts

CLIENT_COUNTS = [8, 32, QUEUE_COUNT]
LOGINS_PER_S = 200


def run_psql(psql: Path, dsn: str, script: str) -> str:
    result = subprocess.run([psql, "-qAtX", "--set=ON_ERROR_STOP=1", dsn], input=script, capture_output=True, text=True)
    if result.returncode != 0:
        raise KitError(f"psql failed: {result.stderr}")
    return result.stdout


def format_load_script(workload: Workload) -> str:
    accounts = "".join(f"{account}\t0\t0\n" for account in range(1, ACCOUNT_COUNT + 1))
    jobs = "".join(f"{queue}\t{position}\n" for queue in range(QUEUE_COUNT) for position in range(INITIAL_QUEUE_LENGTH))
    return (f"DROP TABLE IF EXISTS wallets, postings, jobs; {ACCOUNTS}; {workload.schema};"
            "CREATE TABLE jobs (queue int, position bigint, PRIMARY KEY (queue, position));\n"
            f"COPY wallets FROM STDIN;\n{accounts}\\.\nCOPY jobs FROM STDIN;\n{jobs}\\.\n")


def measure_application(workload: Workload, dsn: str, client_count: int, duration_s: int,
                        program_directory: Path = Path()) -> float:
    """Replaces the tables, checks them afterwards, and returns transactions/s. The programs default to PATH's."""
    psql = program_directory / "psql"
    run_psql(psql, dsn, format_load_script(workload))
    with tempfile.TemporaryDirectory() as directory:
        arguments = []
        for weight, script in ((999, workload.script), (1, workload.background_script)):
            if script:
                (path := Path(directory, f"script_{weight}.sql")).write_text(VARIABLES + script + "\n")
                arguments.append(f"--file={path}@{weight}")
        # pgbench's time includes the logins, although its rate does not.
        output = run_program(program_directory / "pgbench", "--no-vacuum", "--protocol=prepared", "--max-tries=100",
                             "--jobs=8", f"--client={client_count}",
                             f"--time={duration_s + client_count // LOGINS_PER_S}", *arguments, dsn)
    entry_count, amount_sum, balance_sum = run_psql(psql, dsn, """SELECT count(*) FROM postings;
        SELECT coalesce(sum(amount), 0) FROM postings; SELECT sum(balance + fees) FROM wallets""").split()
    if balance_sum != amount_sum:
        raise KitError(f"wrong answer: the sum of the balances is {balance_sum}, expected {amount_sum}")
    # pgbench's threads update the count of each script without a lock, so only the total is exact.
    [transaction_count] = re.findall(r"actually processed: (\d+)", output)
    if not workload.background_script and entry_count != transaction_count:
        raise KitError(f"wrong answer: the entry count is {entry_count}, expected {transaction_count}")
    return float(re.findall(r"tps = ([\d.]+)", output)[0])


def add_application_command(commands: "argparse._SubParsersAction[argparse.ArgumentParser]", layout: Layout) -> None:
    command = commands.add_parser("application", help="run a ledger with a round trip for each statement")
    command.add_argument("name", choices=WORKLOADS)
    command.add_argument("--system", action="append", choices=[*layout.build_names, POSTGRES],
                         help=f"may be repeated (default: all but {POSTGRES})")
    command.add_argument("--duration", type=int, default=5, help="seconds of each run")
    command.add_argument("--repeats", type=int, default=3)
    command.add_argument("--connections", type=parse_connection_counts, action="append", default=[],
                         metavar="[VARIANT=]COUNT[,COUNT...]", help="as for `measure` (default: 8,32,256)")
    command.add_argument("--route", action="append", choices=ROUTES, help="may be repeated (default: direct)")
    command.add_argument("--address", help="this client host (default: the first whose address this machine has)")


def run_application_command(bundle: Path, layout: Layout, arguments: argparse.Namespace) -> None:
    raise_descriptor_limit()
    variants = list_variants(layout, arguments.system or layout.build_names, arguments.route or [DIRECT],
                             Scenario(arguments.name, QUEUE_COUNT), {"": CLIENT_COUNTS} | dict(arguments.connections))
    variants.sort(key=lambda variant: variant.scenario.connection_count)
    options = RunOptions(arguments.duration, 0, 0, False, 0, 0, None, None, arguments.repeats, should_load=False)
    with join_client_group(layout, arguments.address, 1) as group:
        dsns = [LedgerRunner(bundle, layout, variant, options, group).dsn for variant in variants]
    program_directory = next(bundle.glob("postgres/lib/postgresql/*/bin"))
    results: dict[str, list[float]] = {}
    for variant, dsn in list(zip(variants, dsns)) * arguments.repeats:
        rate = measure_application(WORKLOADS[arguments.name], dsn, variant.scenario.connection_count,
                                   arguments.duration, program_directory)
        results.setdefault(variant.label, []).append(rate)
        print(f"{variant.label}: {rate:.0f} transactions/s", file=sys.stderr, flush=True)
    for label, rates in results.items():
        print(f"{label}: {statistics.median(rates):.0f} transactions/s ({min(rates):.0f} to {max(rates):.0f})")
