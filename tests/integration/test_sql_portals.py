"""Portals, and statements that wait for a lock, compared with PostgreSQL message by message."""

import contextlib
import functools
import os
import random

import pytest

from harness import wait_until
from harness.protocol_client import (SYNC, ProtocolClient, encode_bind, encode_close, encode_execute, encode_message,
                                     encode_parse, encode_query)
from sql_client import create_reference_database

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_PORTAL_SEEDS", "0:150").split(":"))
ISOLATION_LEVELS = ["READ COMMITTED", "REPEATABLE READ"]
ROW_COUNT = 6
SETUP = f"""
DROP TABLE IF EXISTS items, others;
CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE, kind int, value int);
CREATE INDEX items_kind ON items (kind);
INSERT INTO items VALUES {", ".join(f"({key}, {10 * key}, {key % 2}, 100)" for key in range(1, ROW_COUNT + 1))}
"""
READ_ALL = "SELECT * FROM items ORDER BY id"
CONDITIONS = ["true", "id = 2", "id IN (1, 2, 3, 5, 7)", "rank = 20", "rank IN (10, 20, 30, 70)",
              "rank > 0 AND rank < 900", "kind = 0", "kind IN (0, 1)", "value = 100"]
ORDERS = ["id", "id DESC", "rank", "value, id"]
# A step is (session, request). With WAITS as a third element, the request must wait for a lock, and its reply is read
# by a later step whose request is RECEIVE.
WAITS, RECEIVE = "waits", None


def open_portal(portal, text, parameters=()):
    return encode_parse("", text) + encode_bind(portal, "", parameters) + SYNC


def fetch_rows(portal, row_limit=0):
    return encode_execute(portal, row_limit) + SYNC


def execute_unnamed(text, parameters=()):
    return encode_parse("", text) + encode_bind("", "", parameters) + encode_execute("")


def run_steps(clients, wait_condition, steps):
    *sessions, observer = clients
    observer.run_query(SETUP)
    replies = []
    for session, request, *flags in steps:
        client = sessions[session]
        if request is not RECEIVE:
            client.send_messages(encode_query(request) if isinstance(request, str) else request)
        if WAITS in flags:
            query = f"SELECT 1 FROM pg_stat_activity WHERE pid = {client.pid} AND {wait_condition}"
            wait_until(lambda: observer.run_query(query).rows, f"{request!r} waits", period_s=0.01)
        else:
            replies.append((session, request, client.read_result(check=False)))
    for client in sessions:
        client.run_query("ROLLBACK")
        client.run_query("DISCARD ALL")
    return [*replies, (None, READ_ALL, observer.run_query(READ_ALL, check=False))]


@contextlib.contextmanager
def open_step_runner(dsn, wait_condition):
    connect = ProtocolClient.connect_to_dsn
    with connect(dsn) as first, connect(dsn) as second, connect(dsn) as observer:
        yield functools.partial(run_steps, [first, second, observer], wait_condition)


@pytest.fixture
def run_on_hexad(cluster):
    with open_step_runner(cluster.dsn, "blocking_pid IS NOT NULL") as runner:
        yield runner


@pytest.fixture
def run_on_postgres(postgres):
    with open_step_runner(create_reference_database(postgres.dsn), "wait_event_type = 'Lock'") as runner:
        yield runner


@pytest.fixture
def compare_steps(run_on_hexad, run_on_postgres):
    def compare(steps):
        expected_replies = run_on_postgres(steps)
        for index, (actual, expected) in enumerate(zip(run_on_hexad(steps), expected_replies, strict=True)):
            assert actual == expected, "\n".join(map(str, [*expected_replies[:index + 1], actual]))

    return compare


@pytest.mark.parametrize("isolation", ISOLATION_LEVELS)
@pytest.mark.parametrize("locking_clause", ["", "FOR UPDATE"])
@pytest.mark.parametrize("writer", [0, 1])
def test_portal_has_the_snapshot_of_its_bind(compare_steps, isolation, locking_clause, writer):
    writes = """UPDATE items SET value = 500, kind = 1 - kind WHERE id = 2; DELETE FROM items WHERE id = 3;
                INSERT INTO items VALUES (7, 70, 0, 100)"""
    for condition in [*CONDITIONS, "id = 3", "id = 7"]:
        for portal in ("report", "") if writer == 1 else ("report",):
            query = f"SELECT * FROM items WHERE {condition} ORDER BY id {locking_clause}"
            compare_steps([(0, f"BEGIN ISOLATION LEVEL {isolation}"), (0, open_portal(portal, query)), (writer, writes),
                           (0, fetch_rows(portal, 1)), (0, fetch_rows(portal))])


PROBE_LOCKS = [(1, f"SELECT id FROM items WHERE id = {key} FOR UPDATE NOWAIT") for key in (1, 2, 3)]
LOCK_ALL = f"{READ_ALL} FOR UPDATE"
PORTAL_CASES = {
    "rows_are_locked_when_fetched": [
        (0, open_portal("p", LOCK_ALL)), *PROBE_LOCKS, (0, fetch_rows("p", 1)), (0, "SELECT 1"), *PROBE_LOCKS,
        (0, "SAVEPOINT s; UPDATE items SET value = 1 WHERE id = 1; ROLLBACK TO s"),
        (1, "UPDATE items SET value = 150 WHERE id = 2"), (0, fetch_rows("p", 1)), *PROBE_LOCKS],
    "failed_statement_keeps_outer_portal": [
        (0, open_portal("p", LOCK_ALL)), (0, fetch_rows("p", 1)), (0, "SAVEPOINT s"),
        (0, "INSERT INTO items VALUES (6)"), (0, fetch_rows("p", 1)), (0, "ROLLBACK TO s"),
        (1, "UPDATE items SET value = 150 WHERE id = 2"), (0, fetch_rows("p", 1)), *PROBE_LOCKS],
    "schema_change_in_savepoint_keeps_outer_portal": [
        (0, open_portal("p", LOCK_ALL)), (0, fetch_rows("p", 1)),
        (0, "SAVEPOINT s; CREATE TABLE others (id int); ROLLBACK TO s"),
        (1, "UPDATE items SET value = 150 WHERE id = 2"), (0, fetch_rows("p", 1)), *PROBE_LOCKS],
    "table_of_locking_portal_cannot_change": [
        (0, open_portal("p", LOCK_ALL)), (0, fetch_rows("p", 1)), (0, "SAVEPOINT s"),
        *((0, request) for change in ("TRUNCATE items", "DROP TABLE items", "CREATE INDEX ON items (value)")
          for request in (change, "ROLLBACK TO s")),
        (0, fetch_rows("p", 1)), *PROBE_LOCKS],
    "reinserted_row_is_skipped_although_locked": [
        (0, open_portal("p", LOCK_ALL)), (1, "DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (2, 21)"),
        (0, "SELECT * FROM items WHERE id = 2 FOR UPDATE"), (0, fetch_rows("p"))],
    "no_wait_outlasts_other_statements": [
        (0, open_portal("p", f"{LOCK_ALL} NOWAIT")), (0, fetch_rows("p", 1)), (0, "SELECT 1"),
        (1, "BEGIN; DELETE FROM items WHERE id = 2"), (0, fetch_rows("p", 1))],
    "outer_portal_is_first_fetched_in_savepoint": [
        (0, open_portal("p", READ_ALL)), (0, "SAVEPOINT s"), (0, fetch_rows("p", 1)), (0, "ROLLBACK TO s"),
        (0, fetch_rows("p"))],
    "inner_write_portal_is_closed": [
        (0, "SAVEPOINT s"), (0, open_portal("p", "INSERT INTO items VALUES (9)")), (0, "ROLLBACK TO s"),
        (0, fetch_rows("p")), (0, "COMMIT")],
    "inner_finished_portal_frees_its_name": [
        (0, "SAVEPOINT s"), (0, open_portal("p", READ_ALL)), (0, fetch_rows("p")), (0, "ROLLBACK TO s"),
        (0, open_portal("p", READ_ALL)), (0, fetch_rows("p"))],
    "released_portal_survives_later_savepoint": [
        (0, "SAVEPOINT s"), (0, open_portal("p", READ_ALL)), (0, "RELEASE s; SAVEPOINT t; ROLLBACK TO t"),
        (0, fetch_rows("p"))],
    "failed_outer_portal_cannot_run": [
        (0, open_portal("p", "SELECT 1 / (id - 1) FROM items")), (0, "SAVEPOINT s"), (0, fetch_rows("p")),
        (0, "ROLLBACK TO s"), (0, fetch_rows("p"))],
    "portal_of_failed_block": [(0, open_portal("p", READ_ALL)), (0, "SELECT nothing"), (0, fetch_rows("p"))],
    "describe_in_failed_block": [
        (0, encode_parse("read", READ_ALL) + encode_parse("write", "DELETE FROM items") + SYNC),
        (0, encode_bind("p", "read") + SYNC), (0, "SELECT nothing"),
        *((0, encode_message(b"D", target) + SYNC) for target in (b"Sread\0", b"Swrite\0", b"Pp\0"))],
    "locking_portal_continues_in_read_only_mode": [
        (0, open_portal("p", LOCK_ALL)), (0, open_portal("q", LOCK_ALL)), (0, fetch_rows("p", 1)),
        (0, "SET TRANSACTION READ ONLY"), (0, fetch_rows("p", 1)), (0, fetch_rows("q", 1)), *PROBE_LOCKS],
    "unfetched_rows_are_not_evaluated": [
        (0, open_portal("p", "SELECT 1 / (id - 3) FROM items WHERE id IN (1, 2, 3)")), (0, fetch_rows("p", 1)),
        (0, "SELECT 1"), (0, fetch_rows("p", 1))],
    "write_takes_its_snapshot_at_execute": [
        (0, open_portal("p", "UPDATE items SET value = value + 1")), (1, "INSERT INTO items VALUES (7, 70, 0, 0)"),
        (0, "INSERT INTO items VALUES (8, 80, 0, 0)"), (0, fetch_rows("p")), (0, "COMMIT")],
    "aggregates": [
        (0, open_portal("p", "SELECT min(id), max(rank) FROM items")),
        (0, open_portal("q", "SELECT count(*), sum(value) FROM items")), (0, "DELETE FROM items WHERE id IN (1, 6)"),
        (0, fetch_rows("p")), (0, fetch_rows("q"))],
    "system_view": [
        (0, open_portal("p", "SELECT count(*) FROM pg_tables WHERE tablename = 'others'")),
        (0, "CREATE TABLE others (id int)"), (0, fetch_rows("p"))],
    "portals_and_writes_in_one_pipeline": [
        (0, encode_parse("add", "UPDATE items SET value = value + 1 WHERE id = $1") + SYNC),
        (0, encode_parse("read", READ_ALL) + SYNC),
        (0, b"".join(encode_bind("", "add", [key]) + encode_execute("") + encode_bind(f"p{key}", "read")
                     for key in "123")
         + b"".join(encode_execute(f"p{key}") for key in "321") + SYNC)],
    **{f"write_in_with_{name}": [
        (0, "CREATE TABLE notes (item int REFERENCES items ON DELETE CASCADE); INSERT INTO notes VALUES (2)"),
        (0, open_portal("p", f"WITH w AS ({write} RETURNING 1) SELECT count(*) FROM w")), (0, fetch_rows("p", 1)),
        (0, "SELECT * FROM notes")]
       for name, write in {"checks": "INSERT INTO notes VALUES (99)", "cascades": "DELETE FROM items"}.items()},
    "write_in_with_has_the_snapshot_of_its_execution": [
        (0, open_portal("p", "WITH w AS (DELETE FROM items RETURNING 1) SELECT count(*) FROM w")),
        (1, "INSERT INTO items VALUES (7, 70, 0, 100)"), (0, fetch_rows("p"))],
    "held_cursors_end_with_their_savepoint": [
        (0, f"DECLARE committed CURSOR WITH HOLD FOR {READ_ALL}; COMMIT; BEGIN"),
        (0, f"DECLARE kept CURSOR WITH HOLD FOR {READ_ALL}; SAVEPOINT s; SAVEPOINT t"),
        (0, f"DECLARE released CURSOR WITH HOLD FOR {READ_ALL}; RELEASE t; FETCH released; ROLLBACK TO s"),
        (0, "FETCH released"), (0, "ROLLBACK TO s; FETCH kept"), (0, "ROLLBACK"), (0, "FETCH kept"),
        (0, "FETCH committed"), (0, f"DECLARE failed CURSOR WITH HOLD FOR {READ_ALL}; SELECT 1 / 0"),
        (0, "FETCH failed")],
    "bound_portal_holds_its_table": [
        (0, encode_parse("read", READ_ALL) + encode_parse("write", "DELETE FROM items") + SYNC), (0, "COMMIT"),
        (1, "SET lock_timeout = 10"),
        *(step for statement in ("read", "write")
          for step in ((0, "BEGIN"), (0, encode_bind("p", statement) + SYNC), (1, "TRUNCATE items"), (0, "COMMIT")))],
}


@pytest.mark.parametrize("name", PORTAL_CASES)
def test_portal_matches_postgres(compare_steps, name):
    compare_steps([(0, "BEGIN"), *PORTAL_CASES[name]])


@pytest.mark.parametrize("change", ["TRUNCATE items", "DROP TABLE items", "DROP INDEX items_kind"])
def test_reading_portal_outlasts_a_schema_change_of_its_session(run_on_hexad, change):
    query = "SELECT id, value FROM items WHERE kind IN (0, 1) ORDER BY kind"
    replies = run_on_hexad([(0, "BEGIN; UPDATE items SET value = 7 WHERE id = 5"), (0, query),
                            (0, open_portal("p", query)), (0, change), (0, fetch_rows("p"))])
    assert replies[3][2].sqlstate is None
    assert replies[4][2] == replies[1][2]


def test_repeated_statement_keeps_its_table(run_on_hexad):
    replies = run_on_hexad([
        (0, "CREATE SCHEMA earlier; SET search_path = earlier, public; SET hexad.defer_locks = on"), (0, "BEGIN"),
        (0, "UPDATE items SET value = value + 1 WHERE id = 1"), (1, "UPDATE items SET value = 0 WHERE id = 1"),
        (1, "CREATE TABLE earlier.items (id int PRIMARY KEY, value int); INSERT INTO earlier.items VALUES (1, 7)"),
        (0, "COMMIT"), (1, "SELECT value FROM earlier.items"), (1, "DROP SCHEMA earlier CASCADE")])
    assert [reply.sqlstate for _, _, reply in replies[:6]] == [None] * 5 + ["40001"]
    assert replies[6][2].rows == [("7",)]


def draw_write(generator, new_key):
    key = generator.randint(1, ROW_COUNT)
    return generator.choice([
        f"UPDATE items SET value = value + 1 WHERE id = {key}",
        f"UPDATE items SET kind = 1 - kind WHERE id = {key}",
        f"UPDATE items SET rank = {10 * new_key} WHERE id = {key}",
        f"DELETE FROM items WHERE id = {key}",
        f"INSERT INTO items VALUES ({new_key}, {10 * new_key}, {key % 2}, 100)",
        f"SELECT * FROM items WHERE id = {key} FOR UPDATE",
    ])


def draw_portal_steps(generator):
    """Session 1 commits each statement at once, and times out if session 0 holds its row."""
    steps = [(1, "SET lock_timeout = 5"), (0, f"BEGIN ISOLATION LEVEL {generator.choice(ISOLATION_LEVELS)}")]
    for new_key in range(ROW_COUNT + 1, ROW_COUNT + 41):
        portal, savepoint = generator.choice("pq"), generator.choice("st")
        order, locking_clause = generator.choice(ORDERS), generator.choice(["", "FOR UPDATE"])
        query = f"SELECT * FROM items WHERE {generator.choice(CONDITIONS)} ORDER BY {order} {locking_clause}"
        steps += generator.choices([
            [(0, encode_close(portal) + open_portal(portal, query))],
            [(0, "SAVEPOINT guard"), (0, fetch_rows(portal, generator.randint(1, 2))), (0, "RELEASE guard"),
             (0, "SAVEPOINT guard"), (0, "ROLLBACK TO guard")],
            [(0, draw_write(generator, new_key))],
            [(1, draw_write(generator, new_key))],
            [(0, f"SAVEPOINT {savepoint}")],
            [(0, f"SAVEPOINT {savepoint}"), (0, draw_write(generator, new_key)), (0, f"ROLLBACK TO {savepoint}")],
            [(0, f"{generator.choice(['ROLLBACK TO', 'RELEASE'])} {savepoint}")],
        ], weights=[4, 8, 3, 5, 2, 1, 1])[0]
    return [*steps, (0, "COMMIT")]


def test_random_portal_schedules_match_postgres(compare_steps):
    for seed in range(FIRST_SEED, FIRST_SEED + SEED_COUNT):
        print(f"seed {seed}")
        compare_steps(draw_portal_steps(random.Random(seed)))


MIGRATION = """BEGIN; DROP TABLE items;
CREATE TABLE items (id int PRIMARY KEY, rank text, kind timestamptz, value numeric, note text);
INSERT INTO items VALUES (1, 'a', NULL, 1.5, 'n')"""
NEW_STATEMENTS = {
    "insert": execute_unnamed("INSERT INTO items VALUES (2, $1, $2)", ["007", "2024-06-01 12:00:00+05"]) + SYNC,
    "update": execute_unnamed("UPDATE items SET rank = $1, value = $2 RETURNING *", ["007", "2.5"]) + SYNC,
    "delete": execute_unnamed("DELETE FROM items WHERE rank = $1", ["a"]) + SYNC,
    "literal": "INSERT INTO public.items (id, rank) VALUES (2, 'b')",
    "all_columns": "SELECT * FROM items",
    "new_column": "SELECT note FROM items",
    "for_update": "SELECT note FROM items FOR UPDATE",
    "no_wait": "SELECT note FROM items FOR UPDATE NOWAIT",
}


@pytest.mark.parametrize("outcome", ["COMMIT", "ROLLBACK", "DROP TABLE items; COMMIT"])
@pytest.mark.parametrize("name", NEW_STATEMENTS)
def test_new_statement_sees_the_schema_after_its_wait(compare_steps, name, outcome):
    compare_steps([(0, MIGRATION), (1, NEW_STATEMENTS[name], WAITS), (0, outcome), (1, RECEIVE)])


@pytest.mark.parametrize("source", ["items (note)", "(SELECT note FROM items)"])
def test_copy_sees_the_schema_after_its_wait(run_on_hexad, source):
    """PostgreSQL returns no row here: its COPY takes the snapshot before the lock."""
    replies = run_on_hexad([(0, MIGRATION), (1, f"COPY {source} TO STDOUT", WAITS), (0, "COMMIT"), (1, RECEIVE)])
    assert replies[2][2].rows == [("n\n",)]


@pytest.mark.parametrize("text", [READ_ALL, "SELECT id FROM items", "SELECT id FROM items FOR UPDATE NOWAIT"])
@pytest.mark.parametrize("execute", [b"", encode_execute("")], ids=["bind", "execute"])
def test_prepared_statement_keeps_its_result_type(compare_steps, text, execute):
    compare_steps([(1, encode_parse("old", text) + SYNC), (0, MIGRATION),
                   (1, encode_bind("", "old") + execute + SYNC, WAITS), (0, "COMMIT"), (1, RECEIVE)])


@pytest.mark.parametrize("setting", ["lock_timeout", "statement_timeout"])
def test_timeout_ends_the_wait_of_parse(compare_steps, setting):
    compare_steps([(0, MIGRATION), (1, f"SET {setting} = 500"), (1, encode_parse("", READ_ALL) + SYNC),
                   (1, f"SELECT 1; RESET {setting}")])


def test_read_only_transaction_refuses_a_write_without_waiting(run_on_hexad):
    replies = run_on_hexad([(0, MIGRATION), (1, "BEGIN READ ONLY"), (1, "DELETE FROM items")])
    assert replies[2][2].sqlstate == "25006"


@pytest.mark.parametrize("statement", ["DELETE FROM items", "UPDATE items SET value = value + 1",
                                       "UPDATE items SET rank = rank + 1"])
@pytest.mark.parametrize("condition", ["rank IN (10, 20, 25, 35)", "rank >= 10 AND rank < 26"])
def test_write_skips_no_row_whose_unique_key_has_moved(compare_steps, statement, condition):
    compare_steps([(0, "BEGIN; UPDATE items SET rank = 25 WHERE id = 2; UPDATE items SET rank = 20 WHERE id = 1"),
                   (1, f"{statement} WHERE {condition}", WAITS), (0, "COMMIT"), (1, RECEIVE)])


def test_delete_by_a_prefix_of_a_unique_key_skips_no_row(compare_steps):
    compare_steps([
        (0, "DROP INDEX items_kind; UPDATE items SET kind = id; CREATE UNIQUE INDEX ON items (kind, value)"),
        (0, "BEGIN; UPDATE items SET kind = 7 WHERE id = 2; UPDATE items SET kind = 2 WHERE id = 1"),
        (1, "DELETE FROM items WHERE kind IN (1, 2, 7)", WAITS), (0, "COMMIT"), (1, RECEIVE)])


@pytest.mark.parametrize("command", ["VACUUM", "DISCARD ALL"])
def test_standalone_command_is_refused_among_other_statements(compare_steps, command):
    texts = [["SELECT 1", command], [command, "SELECT 1"], [command, command], ["BEGIN", "COMMIT", command], [command]]
    compare_steps([(0, request) for statements in texts
                   for request in ("; ".join(statements), b"".join(map(execute_unnamed, statements)) + SYNC)])
