"""Runs migrations, referential actions and lock waits between the statements of open transactions, on Hexad and on
PostgreSQL, each statement by a random execution path. Then checks the database.

Results must be equal, and Hexad must wait where PostgreSQL does, except under the conditions that docs/sql.md and
docs/schema.md list. If only Hexad waits, the blocker is rolled back and the results are compared:
test_sql_schedules.py checks such waits. HEXAD_MIGRATION_SEEDS=FIRST:COUNT chooses the seeds.
"""

import collections
import concurrent.futures
import contextlib
import dataclasses
import os
import time

import pytest

from database_checks import RESET_SCHEMA, check_database
from execution_paths import STATEMENT_PATHS, PathClient, is_schema_change
from harness import DEFAULT_TIMEOUT_S
from interaction_generator import Effect, InteractionGenerator, TableStatement
from sql_client import SqlClient, create_reference_database

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_MIGRATION_SEEDS", "1:12").split(":"))
STEP_COUNT = 200
SESSION_COUNT = 3
HEXAD_BLOCKERS = "SELECT blocking_pid FROM pg_stat_activity WHERE pid = {pid} AND blocking_pid IS NOT NULL"
REFERENCE_BLOCKERS = "SELECT unnest(pg_blocking_pids({pid}))"
# After this, COMMIT neither waits nor fails, so the servers cannot commit different transactions.
CHECK_DEFERRED_KEYS = TableStatement("SET CONSTRAINTS ALL IMMEDIATE", has_row_dependent_error=True)


class Server:
    """The sessions on one server, of which one at a time has a statement."""

    def __init__(self, stack, dsn, blockers_query):
        self.executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1))
        self.observer, *self.clients = (stack.enter_context(PathClient.connect_to_dsn(dsn))
                                        for _ in range(SESSION_COUNT + 1))
        self.blockers_query = blockers_query
        self.execution = None
        stack.callback(self.cancel_statement)

    def start_statement(self, index, statement, path):
        self.running_client = self.clients[index]
        self.execution = self.executor.submit(self.running_client.execute_statement, statement, path)

    def cancel_statement(self):
        while self.execution and concurrent.futures.wait([self.execution], timeout=0.05).not_done:
            self.running_client.send_cancel_request()

    def wait_for_blockers(self, open_indexes):
        """Returns the sessions among `open_indexes` that the statement waits for, or none once it has finished."""
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while concurrent.futures.wait([self.execution], timeout=0.005).not_done:
            assert time.monotonic() < deadline, "the statement neither finished nor waited for a lock"
            rows = self.observer.run_query(self.blockers_query.format(pid=self.running_client.pid)).rows
            if blockers := [index for index in open_indexes if (str(self.clients[index].pid),) in rows]:
                return blockers
        return []


@dataclasses.dataclass
class Transaction:
    is_repeatable_read: bool
    has_deferred_checks: bool
    has_written: bool = False
    has_updated_own_row: bool = False
    has_changed_schema: bool = False
    # PostgreSQL has followed a row to its new primary key, and keeps its lock.
    may_hold_moved_row: bool = False
    effects: Effect = Effect.NONE
    # Of the transactions that have committed after the snapshot.
    concurrent_effects: Effect = Effect.NONE
    has_concurrent_commit: bool = False

    def may_update_own_row(self, statement):
        """PostgreSQL then checks the row's unchanged references again. A removed key's action may update it too."""
        return self.has_written and (" SET " in statement.marked_text or Effect.REMOVES_KEY in statement.effects)

    def may_repeat_check(self, statement):
        return self.has_updated_own_row if statement is CHECK_DEFERRED_KEYS else self.may_update_own_row(statement)

    def record_statement(self, statement):
        self.effects |= statement.effects
        self.has_updated_own_row |= self.may_update_own_row(statement)
        self.has_written |= statement.has_row_dependent_error
        self.has_changed_schema |= is_schema_change(statement)
        self.may_hold_moved_row |= not self.is_repeatable_read and Effect.CHANGES_KEY in self.concurrent_effects


def find_permitted_difference(transaction, statement, actual, expected, may_have_orphans):
    """Returns the name of the documented difference that explains the outcomes, or None."""
    concurrent_effects = transaction.concurrent_effects
    if statement.has_row_dependent_error and all((outcome.sql_state or "").startswith(("21", "23", "40001"))
                                                 for outcome in (actual, expected)):
        return "several errors"
    if expected.sql_state == "55006" and "pending trigger events" in expected.message:
        return "schema change with pending checks"
    if expected.sql_state == "23505" and "pg_class_relname_nsp_index" in expected.message:
        return "index builds block each other"
    is_missing_parent = expected.sql_state == "23503" and expected.message.startswith("insert or update")
    if is_missing_parent and may_have_orphans and transaction.may_repeat_check(statement):
        return "repeated check of an unvalidated reference"
    if not transaction.is_repeatable_read:
        is_permitted = actual.sql_state == "40001" and Effect.CHANGES_KEY in concurrent_effects
        return "changed primary key" if is_permitted else None
    if actual.sql_state == "40001":
        if Effect.READS_CATALOG in statement.effects and transaction.has_changed_schema \
                and transaction.has_concurrent_commit:
            return "listing of conflicting schema changes"
        if Effect.REWRITES_TABLE in concurrent_effects:
            return "rewritten table"
        if is_schema_change(statement) and transaction.has_concurrent_commit:
            return "build on a written table"
        if Effect.CHANGES_NAME in concurrent_effects and Effect.READS_CATALOG in transaction.effects:
            return "changed name"
        if Effect.REMOVES_KEY in concurrent_effects and Effect.ADDS_KEY in statement.effects:
            return "reused key"
    is_failed_check = expected.sql_state == "40001" and "FOR KEY SHARE" in expected.error_context
    if is_failed_check or is_missing_parent and concurrent_effects & (Effect.ADDS_KEY | Effect.REWRITES_TABLE):
        return "foreign key check on the latest rows"
    return None


class Schedule:
    def __init__(self, hexad, reference, seed):
        self.hexad, self.reference, self.servers = hexad, reference, (hexad, reference)
        self.generator = InteractionGenerator(seed)
        self.random = self.generator.random
        self.transactions = {}
        self.may_have_orphans = False
        self.counts = collections.Counter()

    def run_steps(self):
        setup = self.generator.list_setup_statements()
        print(*setup, sep=";\n")
        for server in self.servers:
            server.observer.run_query("; ".join([RESET_SCHEMA, *setup]))
        for _ in range(STEP_COUNT):
            self.run_step(self.random.randrange(SESSION_COUNT))
        while self.transactions:
            self.commit_transaction(min(self.transactions))

    def run_step(self, index):
        if index in self.transactions:
            if self.generator.draw_chance(0.25):
                self.commit_transaction(index)
            elif self.transactions[index].has_concurrent_commit and self.generator.draw_chance(0.3):
                self.run_statements(index, self.generator.list_reads(self.generator.last_table))
            elif self.generator.draw_chance(0.15):
                self.run_rolled_back_statements(index)
            elif self.generator.draw_chance(0.1):
                self.run_statements(index, self.generator.generate_migration())
            else:
                self.run_statement(index, self.generator.generate_statement())
        elif index == 0 or self.generator.draw_chance(0.2):
            # Takes only a snapshot, so that migrations need not wait.
            self.begin_transaction(index, is_repeatable_read=True)
        else:
            self.begin_transaction(index, is_repeatable_read=False)
            is_migration = self.generator.draw_chance(0.35)
            statements = self.generator.generate_migration() if is_migration else [self.generator.generate_write()]
            if self.run_statements(index, statements) and self.generator.draw_chance(0.6):
                self.commit_transaction(index)

    def run_rolled_back_statements(self, index):
        has_changed_schema = self.transactions[index].has_changed_schema
        self.run_command(index, "SAVEPOINT step")
        if self.run_statements(index, self.generator.generate_transaction()):
            self.run_command(index, "ROLLBACK TO step")
            self.transactions[index].has_changed_schema = has_changed_schema

    def run_statements(self, index, statements):
        return all(self.run_statement(index, statement) for statement in statements)

    def run_command(self, index, text):
        print(f"{index}: {text}")
        for server in self.servers:
            server.clients[index].run_query(text)

    def begin_transaction(self, index, is_repeatable_read):
        self.transactions[index] = transaction = Transaction(is_repeatable_read, self.generator.draw_chance(0.2))
        isolation = "REPEATABLE READ" if is_repeatable_read else "READ COMMITTED"
        check_command = "" if transaction.has_deferred_checks else f"{CHECK_DEFERRED_KEYS.get_text()}; "
        self.run_command(index, f"BEGIN ISOLATION LEVEL {isolation}; {check_command}SELECT 1")

    def commit_transaction(self, index):
        if not self.transactions[index].has_deferred_checks or self.run_statement(index, CHECK_DEFERRED_KEYS):
            self.end_transaction(index, "COMMIT")

    def end_transaction(self, index, command):
        self.run_command(index, command)
        effects = self.transactions.pop(index).effects
        if command == "COMMIT":
            for transaction in self.transactions.values():
                transaction.concurrent_effects |= effects
                transaction.has_concurrent_commit = True

    def may_omit_wait(self, index, statement, blocker):
        """Whether the manual lists a lock that only PostgreSQL takes."""
        holder = self.transactions[blocker]
        return Effect.DROPS_FOREIGN_KEY in statement.effects | holder.effects or holder.may_hold_moved_row \
            or holder.has_updated_own_row or self.transactions[index].may_repeat_check(statement)

    def resolve_waits(self, index, statement):
        """Ends the blockers of the running statement, until it has finished on both servers."""
        while True:
            hexad_blockers, reference_blockers = (server.wait_for_blockers(sorted(self.transactions))
                                                  for server in self.servers)
            if not hexad_blockers and not reference_blockers:
                return
            blocker = (hexad_blockers or reference_blockers)[0]
            if not hexad_blockers:
                actual = self.hexad.execution.result()
                assert actual.sql_state or self.may_omit_wait(index, statement, blocker), \
                    f"only PostgreSQL waits for session {blocker}: {actual}"
            is_common_wait = bool(hexad_blockers) and blocker in reference_blockers
            self.counts["common wait" if is_common_wait else "different wait"] += 1
            print(f"    waits for {hexad_blockers} on Hexad, and for {reference_blockers} on PostgreSQL")
            may_commit = is_common_wait and not self.transactions[blocker].has_deferred_checks
            self.end_transaction(blocker, "COMMIT" if may_commit else "ROLLBACK")

    def run_statement(self, index, statement):
        """Returns whether it has succeeded on both servers. Otherwise rolls the transaction back."""
        transaction, path = self.transactions[index], self.random.choice(STATEMENT_PATHS)
        if not transaction.is_repeatable_read:
            transaction.concurrent_effects = Effect.NONE
        print(f"{index}: {statement.get_text()} -- {path.name}")
        for server in self.servers:
            server.start_statement(index, statement, path)
        self.resolve_waits(index, statement)
        actual, expected = outcomes = [server.execution.result() for server in self.servers]
        for outcome in outcomes:
            for _, rows in outcome.results:
                rows.sort(key=repr)
        print(f"    {expected.sql_state or expected.results}")
        if actual != expected:
            difference = find_permitted_difference(transaction, statement, actual, expected, self.may_have_orphans)
            assert difference, f"{statement.get_text()}\nHexad: {actual}\nPostgreSQL: {expected}"
            self.counts[difference] += 1
        if actual.sql_state or expected.sql_state:
            # Only one server may have prepared the statement, or still accept its result type.
            for server in self.servers:
                server.clients[index].statement_names.pop(statement.extract_parameters()[0], None)
            self.end_transaction(index, "ROLLBACK")
            return False
        self.counts["success"] += 1
        transaction.record_statement(statement)
        self.may_have_orphans |= Effect.DROPS_FOREIGN_KEY in statement.effects and "NOT VALID" in statement.marked_text
        return True


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_schedule_with_migrations_matches_postgres(cluster, postgres, seed):
    reference_dsn = create_reference_database(postgres.dsn)
    with contextlib.ExitStack() as stack:
        schedule = Schedule(Server(stack, cluster.dsn, HEXAD_BLOCKERS),
                            Server(stack, reference_dsn, REFERENCE_BLOCKERS), seed)
        schedule.run_steps()
    print(dict(schedule.counts))
    assert schedule.counts["success"] > STEP_COUNT / 4
    check_database(cluster.dsn, reference_dsn)


def test_listing_follows_the_snapshot_after_a_rolled_back_schema_change(cluster):
    with SqlClient(cluster.dsn) as reader, SqlClient(cluster.dsn) as migrator:
        migrator.execute_checked(RESET_SCHEMA)
        reader.execute_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        migrator.execute_checked("CREATE TABLE concurrent (id int)")
        reader.execute_checked("SAVEPOINT step; CREATE TABLE undone (id int); ROLLBACK TO step")
        assert reader.execute_checked("SELECT tablename FROM pg_tables WHERE schemaname = 'public'") == []
