"""Runs random schedules of two or three sessions on Hexad and on PostgreSQL, one statement at a time.

After each statement, every session must have the same response on both, or wait for the same session. The exceptions
are those in docs/sql.md, "Differences from PostgreSQL", and each is accepted only if its condition holds.
HEXAD_SCHEDULE_SEEDS=FIRST:COUNT chooses the seeds.
"""

import collections
import contextlib
import dataclasses
import os
import random
import time

import pytest

from database_checks import check_indexes
from harness import DEFAULT_TIMEOUT_S
from schedule_generator import SCHEMAS, Statement, StatementGenerator
from sql_client import Response, SqlClient, create_reference_database

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_SCHEDULE_SEEDS", "0:50").split(":"))
STEP_COUNT = 30
MAX_SESSION_COUNT = 3
READ_COMMITTED, REPEATABLE_READ = "READ COMMITTED", "REPEATABLE READ"
READ_ALL = "SELECT * FROM items ORDER BY id"

# Index scans visit rows in Hexad's order. The schedule resolves deadlocks, so that both servers have one victim.
REFERENCE_SETTINGS = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET deadlock_timeout = '1h'"
# Under READ COMMITTED, a statement with one primary key is PostgreSQL's statement, begun once the row is unlocked.
# It matches nothing if the row was deleted meanwhile.
REFERENCE_FUNCTION = """
CREATE OR REPLACE FUNCTION wait_until_unlocked(row_id int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE has_row boolean;
BEGIN PERFORM FROM items WHERE id = row_id FOR UPDATE; has_row := FOUND; RAISE 'release the lock';
EXCEPTION WHEN raise_exception THEN PERFORM set_config('schedule.has_row', has_row::text, true); END $$
"""
# The second waiter for a row is shown as waiting for the first.
REFERENCE_WAITS = """
SELECT pid, CASE locktype WHEN 'tuple' THEN (pg_blocking_pids((pg_blocking_pids(pid))[1]))[1]
    ELSE (pg_blocking_pids(pid))[1] END FROM pg_locks WHERE NOT granted
"""
HEXAD_WAITS = "SELECT pid, blocking_pid FROM pg_stat_activity"


@dataclasses.dataclass(frozen=True)
class Wait:
    blocker: int


def get_sql_state(outcome):
    return outcome.sql_state if isinstance(outcome, Response) else None


def has_matched_no_row(outcome):
    return isinstance(outcome, Response) and outcome.sql_state is None and outcome.command_tag.endswith(" 0")


def collect_keys(rows):
    return {(column, int(value)) for row in rows for column, value in zip(("id", "tag"), row) if value is not None}


class Server:
    """The sessions on one server."""

    def __init__(self, stack, dsn, waits_query):
        self.observer, *self.clients = (stack.enter_context(SqlClient(dsn)) for _ in range(MAX_SESSION_COUNT + 1))
        self.sessions_by_pid = {str(client.libpq.backend_pid): index for index, client in enumerate(self.clients)}
        self.waits_query = waits_query
        # For each session with a statement: its Response, its Wait, or None while it runs.
        self.outcomes = {}

    def send_statement(self, session, text):
        self.clients[session].send_query(text)
        self.outcomes[session] = None

    def wait_until_quiescent(self):
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while running := [session for session, outcome in self.outcomes.items() if not isinstance(outcome, Response)]:
            assert time.monotonic() < deadline, f"sessions {running} neither finished nor waited for a lock"
            finished = [session for session in running if self.clients[session].wait_for_response(0.002)]
            for session in finished:
                self.outcomes[session] = self.clients[session].receive_response()
                self.outcomes[session].rows.sort(key=repr)
            if finished:
                continue
            waits = {self.sessions_by_pid.get(waiter): Wait(self.sessions_by_pid[blocker])
                     for waiter, blocker in self.observer.execute_checked(self.waits_query) if blocker}
            if all(session in waits and waits[session].blocker != session for session in running):
                for session in running:
                    # Reinsertion keeps the waits in the order in which they began.
                    if self.outcomes[session] != waits[session]:
                        del self.outcomes[session]
                        self.outcomes[session] = waits[session]
                return

    def cancel_statement(self, session):
        self.observer.execute_checked(f"SELECT pg_cancel_backend({self.clients[session].libpq.backend_pid})")
        self.outcomes[session] = self.clients[session].receive_response()
        assert self.outcomes[session].sql_state == "57014"

    def abort_transaction(self, session):
        if isinstance(self.outcomes.get(session), Wait):
            self.cancel_statement(session)
        self.outcomes.pop(session, None)
        self.clients[session].execute_checked("ROLLBACK")
        self.wait_until_quiescent()

    def get_blocker(self, session):
        outcome = self.outcomes.get(session)
        return outcome.blocker if isinstance(outcome, Wait) else None

    def list_blockers(self, session):
        """Returns the sessions that `session` waits for, directly or not. In a deadlock they include itself."""
        blockers = []
        while (session := self.get_blocker(session)) is not None and session not in blockers:
            blockers.append(session)
        return blockers


@dataclasses.dataclass
class Session:
    is_in_block: bool = False
    has_savepoint: bool = False
    has_failed: bool = False
    queue: list = dataclasses.field(default_factory=list)
    statement: Statement | None = None
    # The unique keys at the transaction's snapshot, under REPEATABLE READ.
    snapshot_keys: set | None = None
    has_changed_id: bool = False
    # Another transaction has committed a change of `id` during the statement.
    has_missed_id_change: bool = False
    # The committed row versions when the statement was sent.
    initial_versions: set | None = None


class Schedule:
    def __init__(self, hexad, reference, isolation, seed, counts):
        self.hexad, self.reference, self.servers = hexad, reference, (hexad, reference)
        self.isolation, self.counts = isolation, counts
        self.random = random.Random(seed)
        self.schema = self.random.choice(SCHEMAS)
        self.generator = StatementGenerator(self.random, self.schema)
        self.sessions = [Session() for _ in range(self.random.choice([2, 3, 3]))]
        # Since the last statement was sent, Hexad has had a permitted wait that PostgreSQL has not.
        self.has_extra_wait = False
        # The unique keys of the committed rows that were locked when the last statement was sent.
        self.locked_keys = set()
        self.log = [f"seed {seed}, {self.schema}"]

    def run_steps(self):
        rows = self.generator.draw_initial_rows()
        self.log.append(rows)
        for server in self.servers:
            definition = self.schema.format_definition(is_reference=server is self.reference)
            server.observer.execute_checked(f"DROP TABLE IF EXISTS items; {definition} {rows}")
        for _ in range(STEP_COUNT):
            index = self.random.choice([index for index, session in enumerate(self.sessions) if not session.statement])
            self.run_statement(index, self.draw_statement(index))
        while indexes := [index for index, session in enumerate(self.sessions)
                          if session.is_in_block and not session.statement]:
            self.run_statement(indexes[0], Statement("COMMIT"))
        self.compare_committed_rows()
        check_indexes(self.hexad.observer)

    def draw_statement(self, index):
        session = self.sessions[index]
        if session.has_failed:
            return Statement("ROLLBACK TO s" if session.has_savepoint else "ROLLBACK")
        if session.queue:
            return session.queue.pop(0)
        if not session.is_in_block:
            self.run_statement(index, Statement(f"BEGIN ISOLATION LEVEL {self.isolation}"))
        elif self.random.random() < 0.4:
            savepoint_command = "ROLLBACK TO s" if session.has_savepoint else "SAVEPOINT s"
            return Statement(self.random.choice(["COMMIT"] * 6 + ["ROLLBACK", savepoint_command]))
        session.queue = self.generator.draw_statements()
        return session.queue.pop(0)

    def run_statement(self, index, statement):
        session = self.sessions[index]
        self.log.append(f"{index}: {statement.text}")
        session.statement, session.has_missed_id_change = statement, False
        session.initial_versions = self.fetch_committed_versions()
        session.has_changed_id |= statement.changes_id
        if self.isolation == REPEATABLE_READ and session.snapshot_keys is None and "items" in statement.text:
            session.snapshot_keys = collect_keys(session.initial_versions)
        if statement.text == "COMMIT" and session.has_changed_id:
            for other_session in self.sessions:
                other_session.has_missed_id_change = True
        self.has_extra_wait, self.locked_keys = False, self.fetch_locked_keys() if statement.new_keys else set()
        self.hexad.send_statement(index, statement.text)
        self.reference.send_statement(index, self.format_reference_text(statement))
        while self.resolve_outcome():
            pass
        if statement.text == "COMMIT":
            self.compare_committed_rows()

    def format_reference_text(self, statement):
        if not self.skips_snapshot(statement):
            return statement.text
        text = statement.text.replace(" WHERE ", " WHERE current_setting('schedule.has_row')::boolean AND ")
        return f"SELECT wait_until_unlocked({statement.single_id}); {text}"

    def skips_snapshot(self, statement):
        return self.isolation == READ_COMMITTED and self.schema.has_primary_key and statement.single_id is not None

    def compare_committed_rows(self):
        assert self.hexad.observer.execute_checked(READ_ALL) == self.reference.observer.execute_checked(READ_ALL)

    def fetch_committed_keys(self, suffix=""):
        return collect_keys(self.reference.observer.execute_checked(READ_ALL + suffix))

    def fetch_committed_versions(self):
        return set(self.reference.observer.execute_checked("SELECT id, tag, xmin FROM items"))

    def resolve_outcome(self):
        """Compares the outcome of one statement. Returns False once all remaining statements wait alike."""
        for server in self.servers:
            server.wait_until_quiescent()
        outcomes = {index: (self.hexad.outcomes[index], outcome) for index, outcome in self.reference.outcomes.items()}
        # Newest wait first: it has closed the cycle, and its failure may have led to another deadlock.
        for index, (actual, expected) in reversed(outcomes.items()):
            if get_sql_state(actual) == "40P01" and index in self.reference.list_blockers(index):
                self.reference.cancel_statement(index)
                self.reference.outcomes[index].sql_state = "40P01"
                return True
            if actual == expected and isinstance(actual, Response):
                self.finish_statement(index, actual)
                return True
        differences = {index: pair for index, pair in outcomes.items() if pair[0] != pair[1]}
        for index, (actual, expected) in differences.items():
            if permitted := self.find_permitted_difference(index, actual, expected):
                self.abort_transaction(*permitted)
                return True
        assert not differences, f"(Hexad, PostgreSQL) by session: {differences}"
        # Two statements that one commit wakes would race.
        for index in reversed(outcomes):
            if list(outcomes.values()).count(outcomes[index]) > 1:
                self.abort_transaction(index, "second waiter")
                return True
        self.counts["wait"] += bool(outcomes)
        return False

    def finish_statement(self, index, response):
        session = self.sessions[index]
        self.log.append(f"    {index} -> {response.sql_state or response.command_tag} {response.rows}")
        self.counts[response.sql_state or "success"] += 1
        for server in self.servers:
            del server.outcomes[index]
        if session.statement.text in ("COMMIT", "ROLLBACK"):
            self.sessions[index] = Session()
            return
        session.is_in_block, session.has_failed = True, response.sql_state is not None
        session.has_savepoint |= session.statement.text == "SAVEPOINT s"
        session.statement = None

    def abort_transaction(self, index, reason):
        self.log.append(f"    {index} is rolled back: {reason}")
        self.counts[reason] += 1
        for server in self.servers:
            server.abort_transaction(index)
        self.sessions[index] = Session()

    def find_permitted_difference(self, index, actual, expected):
        """Returns (the session to roll back, the difference's name), or None.

        If only one server waits, the blocker is rolled back, so the statement's responses are still compared.
        """
        session = self.sessions[index]
        statement = session.statement
        if statement.conflict_target and get_sql_state(expected) == "23505":
            added_keys = collect_keys(self.fetch_committed_versions() - session.initial_versions) & statement.new_keys
            if any(column == statement.conflict_target for column, _ in added_keys):
                return index, "conflict inserted during a wait"

        if get_sql_state(actual) == "40001" and get_sql_state(expected) != "40001":
            if self.isolation == READ_COMMITTED:
                is_permitted = self.schema.has_primary_key and session.has_missed_id_change
                if self.skips_snapshot(statement):
                    is_permitted &= ("id", statement.single_id) in self.fetch_committed_keys()
                    is_permitted &= has_matched_no_row(expected)
                return (index, "changed primary key") if is_permitted else None
            erased_keys = session.snapshot_keys - self.fetch_committed_keys()
            return (index, "reused key") if self.list_unique_keys(statement) & erased_keys else None

        hexad_blocker, reference_blocker = (server.get_blocker(index) for server in self.servers)
        is_deadlock = get_sql_state(actual) == "40P01"
        if hexad_blocker is not None or is_deadlock:
            is_conflict = self.isolation == REPEATABLE_READ and get_sql_state(expected) == "40001"
            if is_conflict or self.has_key_of_locked_row(statement):
                self.has_extra_wait = True
                reason = "wait before 40001" if is_conflict else "wait for a locked duplicate"
                return index if is_deadlock else hexad_blocker, reason
            if is_deadlock and self.has_extra_wait:
                return index, "deadlock through an extra wait"
        if reference_blocker is not None and get_sql_state(actual) == "23505":
            if actual.constraint_name != "items_pkey" and self.has_key_of_locked_row(statement):
                return reference_blocker, "no wait for an updated duplicate"
        return None

    def list_unique_keys(self, statement):
        return {key for key in statement.new_keys if key[0] == "id" or self.schema.has_tag_index}

    def fetch_locked_keys(self):
        return self.fetch_committed_keys() - self.fetch_committed_keys(" FOR UPDATE SKIP LOCKED")

    def has_key_of_locked_row(self, statement):
        return bool(self.list_unique_keys(statement) & (self.locked_keys | self.fetch_locked_keys()))


@pytest.mark.parametrize("isolation", [READ_COMMITTED, REPEATABLE_READ])
def test_schedules_match_postgres(cluster, postgres, isolation):
    counts, failures = collections.Counter(), []
    reference_dsn = create_reference_database(postgres.dsn)
    seeds = iter(range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
    while len(failures) < 5:
        with contextlib.ExitStack() as stack:
            hexad, reference = Server(stack, cluster.dsn, HEXAD_WAITS), Server(stack, reference_dsn, REFERENCE_WAITS)
            reference.observer.execute_checked(REFERENCE_FUNCTION)
            for client in reference.clients:
                client.execute_checked(REFERENCE_SETTINGS)
            try:
                for seed in seeds:
                    schedule = Schedule(hexad, reference, isolation, seed, counts)
                    schedule.run_steps()
                break
            except AssertionError as error:
                failures.append("\n".join([*schedule.log, str(error)]))
                # Closing its connection would not end a statement that waits in a deadlock.
                for client in reference.clients:
                    reference.observer.execute_checked(f"SELECT pg_terminate_backend({client.libpq.backend_pid})")
    print(dict(counts))
    assert not failures, "\n\n".join(failures)
    assert counts["wait"] > SEED_COUNT
