"""Month-end reports on a replica, beside a PostgreSQL standby with its parallel workers."""

import datetime
import statistics
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

import psycopg
from harness import Cluster, wait_until

from .context import PEER_PORT_OFFSET, Context, Peer, check_answer
from .loads import list_replica_dsns, run_generator
from .results import Result

ENTRY_COUNT = 10_000_000
ENTRIES_PER_ACCOUNT = 1000
ENTRIES_PER_STATEMENT = 250_000
LOADER_COUNT = 4
# Of an entry in Hexad's pages.
ENTRY_BYTES = 70
MIN_CACHE_BYTES = 16 << 20
REPETITION_COUNT = 3
DAY_COUNT = 31
BRANCH_COUNT = 20
FIRST_DAY = datetime.date(2024, 1, 1)
# Modulo this prime, the squares of consecutive ids are scattered. Squaring once more favors the low accounts.
MODULUS = 1_000_003

SCHEMA = """
CREATE TABLE report_accounts (id bigint PRIMARY KEY, branch text NOT NULL, holder text NOT NULL);
CREATE TABLE report_entries (id bigint PRIMARY KEY, account_id bigint NOT NULL, posted_at timestamp NOT NULL,
                             amount numeric(18, 2) NOT NULL, memo text NOT NULL);
INSERT INTO report_accounts SELECT n, 'branch ' || n % {branches}, 'holder ' || n FROM generate_series(0, {accounts}) n
"""
LOAD_STATEMENT = """
INSERT INTO report_entries
SELECT n, (n * n % {modulus}) * (n * n % {modulus}) / {modulus} * {accounts} / {modulus},
       timestamp '{first_day}' + n * {seconds} / {entries} * interval '1 second', (n * 7919 % 20001 - 10000) * 0.01,
       'card settlement batch ' || n / 1000
FROM generate_series({first}::bigint, {last}) n
"""
REPORTS = {
    "trial balance": """
        SELECT account_id, coalesce(sum(amount) FILTER (WHERE amount > 0), 0), sum(amount)
        FROM report_entries GROUP BY account_id ORDER BY account_id""",
    "daily join": """
        SELECT a.branch, e.posted_at::date, count(*), sum(e.amount)
        FROM report_entries e JOIN report_accounts a ON a.id = e.account_id GROUP BY 1, 2 ORDER BY 1, 2""",
    "running balance": """
        SELECT account_id, min(balance)
        FROM (SELECT account_id, sum(amount) OVER (PARTITION BY account_id ORDER BY id) AS balance
              FROM report_entries) running GROUP BY account_id ORDER BY account_id""",
}
Answers = dict[str, list[tuple[Any, ...]]]


def count_accounts(entry_count: int) -> int:
    return max(1, entry_count // ENTRIES_PER_ACCOUNT)


def compute_answers(entry_count: int) -> Answers:
    """Repeats LOAD_STATEMENT and REPORTS, in cents."""
    account_count = count_accounts(entry_count)
    credits: dict[int, int] = defaultdict(int)
    balances: dict[int, int] = defaultdict(int)
    minimums: dict[int, int] = {}
    daily_counts: Counter[tuple[int, int]] = Counter()
    daily_sums: Counter[tuple[int, int]] = Counter()
    for entry in range(entry_count):
        account = (entry * entry % MODULUS) ** 2 // MODULUS * account_count // MODULUS
        cents = entry * 7919 % 20001 - 10000
        credits[account] += max(cents, 0)
        balance = balances[account] = balances[account] + cents
        minimums[account] = min(minimums.get(account, balance), balance)
        group = account % BRANCH_COUNT, entry * DAY_COUNT // entry_count
        daily_counts[group] += 1
        daily_sums[group] += cents
    cent = Decimal("0.01")
    return {
        "trial balance": [(account, credits[account] * cent, balances[account] * cent) for account in sorted(balances)],
        "daily join": sorted(
            (f"branch {branch}", FIRST_DAY + datetime.timedelta(day), count, daily_sums[branch, day] * cent)
            for (branch, day), count in daily_counts.items()),
        "running balance": [(account, minimums[account] * cent) for account in sorted(minimums)],
    }


def load_entries(database: Cluster | Peer, replica_dsn: str, entry_count: int, batch_size: int) -> None:
    """Returns once the replica has them."""
    account_count = count_accounts(entry_count)

    def execute_statement(text: str, dsn: str = database.dsn) -> psycopg.Cursor[Any]:
        with psycopg.connect(dsn, autocommit=True) as connection:
            return connection.execute(text)

    execute_statement(SCHEMA.format(branches=BRANCH_COUNT, accounts=account_count))
    statements = [LOAD_STATEMENT.format(modulus=MODULUS, accounts=account_count, entries=entry_count,
                                        first_day=FIRST_DAY, seconds=DAY_COUNT * 86400, first=first,
                                        last=min(first + batch_size, entry_count) - 1)
                  for first in range(0, entry_count, batch_size)]
    with ThreadPoolExecutor(LOADER_COUNT) as executor:
        list(executor.map(execute_statement, statements))
    execute_statement("VACUUM ANALYZE report_entries, report_accounts")
    execute_statement("CREATE TABLE report_is_loaded ()")
    wait_until(lambda: execute_statement("SELECT 1 WHERE to_regclass('report_is_loaded') IS NOT NULL",
                                         replica_dsn).rowcount, "the replica to apply the load")


def time_reports(replica_dsn: str, answers: Answers, repetition_count: int) -> dict[str, float]:
    """Returns the median seconds of each report."""
    durations_s = defaultdict(list)
    with psycopg.connect(replica_dsn, autocommit=True) as connection:
        for name, query in list(REPORTS.items()) * repetition_count:
            start_time = time.monotonic()
            cursor = connection.execute(query)
            durations_s[name].append(time.monotonic() - start_time)
            check_answer(f"the correctness of the {name}", cursor.fetchall() == answers[name], True)
    return {name: statistics.median(values) for name, values in durations_s.items()}


def measure_commit_latency(context: Context, cluster: Cluster, replica_dsn: str, answers: Answers) -> Iterator[Result]:
    def repeat_reports(end_event: threading.Event) -> bool:
        while not end_event.is_set():
            time_reports(replica_dsn, answers, 1)
        return False

    alone = run_generator(context, cluster, "ledger alone", rate=context.moderate_rate)
    beside = run_generator(context, cluster, "beside reports", repeat_reports, rate=context.moderate_rate)
    beside.note = f"{beside.p99_ms / alone.p99_ms:.2f}x the p99"
    yield from (alone, beside)


def measure_reports(context: Context) -> Iterator[Result]:
    """Month-end reports on ten million entries on a replica (targets: PostgreSQL's time, 1.5x the commit p99)."""
    entry_count = context.scale_count(ENTRY_COUNT)
    answers = compute_answers(entry_count)
    durations_s = {}
    with context.start_cluster() as cluster:
        replica_dsn = list_replica_dsns(cluster)[0]
        load_entries(cluster, replica_dsn, entry_count, ENTRIES_PER_STATEMENT)
        durations_s["hexad"] = time_reports(replica_dsn, answers, REPETITION_COUNT)
        yield from measure_commit_latency(context, cluster, replica_dsn, answers)
    cache_bytes = max(entry_count * ENTRY_BYTES // 10, MIN_CACHE_BYTES)
    with context.start_cluster(cache_size=f"{cache_bytes >> 20}MiB") as cluster:
        replica_dsn = list_replica_dsns(cluster)[0]
        load_entries(cluster, replica_dsn, entry_count, cache_bytes // 2000)
        durations_s["small cache"] = time_reports(replica_dsn, answers, 1)
    if context.uses_peer:
        # The same limit as Hexad's, instead of PostgreSQL's default of 4 MB.
        with context.start_peer("work_mem = 256MB") as peer:
            replica_dsn = psycopg.conninfo.make_conninfo(peer.dsn, port=context.base_port + PEER_PORT_OFFSET + 1)
            load_entries(peer, replica_dsn, entry_count, ENTRIES_PER_STATEMENT)
            durations_s["postgres"] = time_reports(replica_dsn, answers, REPETITION_COUNT)
    for name in REPORTS:
        figures = {system: durations[name] for system, durations in durations_s.items()}
        yield Result(name, {"seconds": figures}, ", ".join(f"{key} {value:.2f} s" for key, value in figures.items()))
