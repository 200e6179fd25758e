"""Interleaves transactions step by step, and requires the same waits, responses and final rows as on PostgreSQL."""

import contextlib
import time

import pytest

from harness import DEFAULT_TIMEOUT_S
from sql_client import SqlClient, create_reference_database

SETUP = """
DROP TABLE IF EXISTS items, parents;
CREATE TABLE items (id int PRIMARY KEY, value int, tag text UNIQUE);
CREATE INDEX ON items (value);
INSERT INTO items VALUES (1, 10, 'a'), (2, 20, 'b')
"""
FOREIGN_KEY_SETUP = """
DROP TABLE IF EXISTS items, parents;
CREATE TABLE parents (id int PRIMARY KEY, code text UNIQUE, value int);
INSERT INTO parents VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0), (4, 'd', 0), (5, 'e', 0);
CREATE TABLE items (id int PRIMARY KEY, value int, owner int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE,
                    code text REFERENCES parents (code) ON DELETE SET NULL,
                    payer int REFERENCES parents DEFERRABLE);
CREATE INDEX ON items (value);
INSERT INTO items VALUES (1, 10, 1, NULL, NULL), (2, 20, NULL, 'b', NULL), (3, 30, NULL, NULL, 3)
"""
READ_ALL = "SELECT * FROM items ORDER BY id"


def read_row(row_id):
    return f"SELECT value FROM items WHERE id = {row_id}"


def write_row(row_id, value):
    return f"UPDATE items SET value = {value} WHERE id = {row_id}"


def upsert_row(row_id, target):
    return f"INSERT INTO items VALUES ({row_id}, 1, 'c') ON CONFLICT ({target}) DO UPDATE SET value = items.value + 1"


def build_conflict_cases(name, first, second):
    """Session 1 runs `second` while session 0 has run `first`, and then commits or rolls back."""
    return {
        f"{name}_{ending.lower()}": [(0, first), (1, second), (0, ending), (1, READ_ALL), (1, "COMMIT")]
        for ending in ("COMMIT", "ROLLBACK")
    }


def delete_parent(parent_id):
    return f"DELETE FROM parents WHERE id = {parent_id}"


def lock_parent(parent_id, clause="FOR UPDATE"):
    return f"SELECT id FROM parents WHERE id = {parent_id} {clause}"


def build_action_case(change, action):
    """Session 0 runs a referential action on rows that `change` has written after its first snapshot."""
    return [(0, READ_ALL), (1, change), (1, "COMMIT"), (0, action), (0, "SELECT * FROM items WHERE value = 10"),
            (0, "UPDATE items SET value = value + 1"), (0, "COMMIT")]


REPLACE_ROW = "DELETE FROM items WHERE id = 1; INSERT INTO items VALUES (1, 99)"
LATERAL_JOINS = {
    "expression": ", LATERAL (SELECT a.value * 2 AS twice) s WHERE twice <> 40",
    "output": ", LATERAL (SELECT a.value * 2 AS twice) s, LATERAL (SELECT twice + 1 AS next) t",
    "values": ", LATERAL (VALUES (a.value + 1)) s (next)",
    "table": ", LATERAL (SELECT tag, b.value - a.value AS gap FROM items b WHERE b.value >= a.value AND id = 2) s",
    "lookup": ", LATERAL (SELECT tag FROM items b WHERE b.value = a.value) s",
    "left_lookup": "LEFT JOIN LATERAL (SELECT tag, 1 AS flag FROM items b WHERE b.value = a.value) s ON true",
    "left_absent": "LEFT JOIN LATERAL (SELECT 1 AS flag FROM items b WHERE b.id = 2 AND a.value > 15) s ON true",
    "left_expression": "LEFT JOIN LATERAL (SELECT a.value AS copy WHERE a.value > 15) s ON true",
    "left_condition": "LEFT JOIN LATERAL (SELECT a.value AS copy) s ON copy < 15",
    "nested": ", LATERAL (SELECT x + 1 AS y FROM (SELECT a.value AS x) inner_query) s",
    "aggregate": ", LATERAL (SELECT count(*) FROM items b WHERE b.value <= a.value) s",
}

# Each step is (session, query). Every session has begun a transaction at the level under test.
CASES = {
    "dirty_write": [
        (0, write_row(1, 11)), (1, write_row(1, 12)), (0, write_row(2, 21)), (0, "COMMIT"),
        (1, write_row(2, 22)), (1, "COMMIT"),
    ],
    "aborted_read": [(0, write_row(1, 101)), (1, READ_ALL), (0, "ROLLBACK"), (1, READ_ALL)],
    "intermediate_read": [(0, write_row(1, 101)), (1, READ_ALL), (0, write_row(1, 11)), (0, "COMMIT"), (1, READ_ALL)],
    "circular_information_flow": [
        (0, write_row(1, 11)), (1, write_row(2, 22)), (0, read_row(2)), (1, read_row(1)), (0, "COMMIT"), (1, "COMMIT"),
    ],
    "observed_transaction_vanishes": [
        (0, write_row(1, 11)), (0, write_row(2, 19)), (1, write_row(1, 12)), (0, "COMMIT"), (2, read_row(1)),
        (1, write_row(2, 18)), (2, read_row(2)), (1, "COMMIT"), (2, READ_ALL),
    ],
    "phantom": [
        (0, "SELECT id FROM items WHERE value = 30"), (1, "INSERT INTO items VALUES (3, 30)"), (1, "COMMIT"),
        (0, "SELECT id FROM items WHERE value >= 30"), (0, write_row(3, 31)), (0, "INSERT INTO items VALUES (3, 0)"),
    ],
    "lost_update": [
        (0, read_row(1)), (1, read_row(1)), (0, write_row(1, 11)), (1, write_row(1, "value + 1")),
        (0, "COMMIT"), (1, "COMMIT"),
    ],
    "read_skew": [
        (0, read_row(1)), (1, write_row(1, 12)), (1, write_row(2, 18)), (1, "COMMIT"), (0, read_row(2)),
        (0, "SELECT sum(value), max(value) FROM items"), (0, "DELETE FROM items WHERE value = 20"), (0, "COMMIT"),
    ],
    "write_skew": [
        (0, READ_ALL), (1, READ_ALL), (0, write_row(1, 11)), (1, write_row(2, 21)), (0, "COMMIT"), (1, "COMMIT"),
    ],
    **build_conflict_cases("reuse_id", "DELETE FROM items WHERE id = 1", "INSERT INTO items VALUES (1, 0)"),
    "savepoint_releases_locks": [
        (0, "SAVEPOINT s"), (0, write_row(1, 11)), (1, write_row(1, 12)), (0, "ROLLBACK TO s"), (1, "COMMIT"),
    ],
    "error_releases_locks": [(0, write_row(1, 11)), (1, write_row(1, 12)), (0, "SELECT 1 / 0"), (1, "COMMIT")],
    "no_wait": [(0, write_row(1, 11)), (1, read_row(1) + " FOR UPDATE NOWAIT")],
    "unmatched_key_stays_unlocked": [
        (0, write_row(3, 0)), (0, write_row(1, 0) + " AND value > 10"), (1, "INSERT INTO items VALUES (3, 30)"),
        (1, write_row(1, 12)), (1, "COMMIT"),
    ],
    "skipped_row_stays_unlocked": [
        (0, "INSERT INTO items VALUES (1, 0) ON CONFLICT DO NOTHING"), (1, write_row(1, 12)), (1, "COMMIT"),
    ],
    **build_conflict_cases("recheck_by_key", write_row(1, 0), write_row(1, "value - 10") + " AND value >= 10"),
    **build_conflict_cases(
        "recheck_by_index", "UPDATE items SET value = value + 10", "DELETE FROM items WHERE value = 20"
    ),
    **build_conflict_cases("recheck_by_scan", write_row(1, 11), "UPDATE items SET tag = NULL WHERE value % 2 = 0"),
    **build_conflict_cases("update_deleted_row", "DELETE FROM items WHERE id = 1", write_row(1, 12)),
    **build_conflict_cases("update_inserted_row", "INSERT INTO items VALUES (3, 30)", write_row(3, 31)),
    **build_conflict_cases("delete_inserted_row", "INSERT INTO items VALUES (3, 30)", "DELETE FROM items WHERE id = 3"),
    **build_conflict_cases("lock_then_update", read_row(1) + " FOR UPDATE", write_row(1, 12)),
    **build_conflict_cases(
        "lock_with_limit", write_row(1, 0), "SELECT * FROM items WHERE value > 5 ORDER BY -id DESC LIMIT 1 FOR UPDATE"
    ),
    **build_conflict_cases("duplicate_key", "INSERT INTO items VALUES (3, 30)", "INSERT INTO items VALUES (3, 31)"),
    **build_conflict_cases("reuse_tag", "DELETE FROM items WHERE id = 1", "INSERT INTO items VALUES (3, 0, 'a')"),
    **build_conflict_cases("upsert_by_key", upsert_row(3, "id"), upsert_row(3, "id")),
    **build_conflict_cases("upsert_by_index", upsert_row(3, "tag"), upsert_row(4, "tag")),
    **build_conflict_cases("idempotent_insert", *["INSERT INTO items VALUES (3, 30) ON CONFLICT DO NOTHING"] * 2),
    **build_conflict_cases("index_build", "INSERT INTO items VALUES (3, 10)", "CREATE UNIQUE INDEX ON items (value)"),
    **build_conflict_cases("write_during_index_build", "CREATE UNIQUE INDEX ON items (value)", write_row(1, 12)),
    "read_during_index_build": [
        (1, read_row(1)), (0, "CREATE UNIQUE INDEX ON items (tag, value)"), (2, READ_ALL), (0, "COMMIT"),
        (1, "SELECT id FROM items WHERE tag = 'a' AND value = 10"),
    ],
    "write_after_index_build": [
        (1, read_row(1)), (0, write_row(2, 21)), (0, "CREATE UNIQUE INDEX ON items (value)"), (0, "COMMIT"),
        (1, "DELETE FROM items WHERE value = 10"), (1, "INSERT INTO items VALUES (3, 10)"), (1, READ_ALL),
        (1, "SAVEPOINT s"), (1, write_row(3, 21)), (1, "ROLLBACK TO s"), (1, "COMMIT"),
    ],
    "reader_writes_before_waiting_drop": [
        (0, read_row(1)), (1, "DROP INDEX items_value_idx"), (0, write_row(1, 11)), (0, "COMMIT"), (1, "COMMIT"),
    ],
    **build_conflict_cases("drop_table", "DROP TABLE items; CREATE TABLE items (id int, value int)", read_row(1)),
    **build_conflict_cases("update_from", write_row(1, 11), "UPDATE items SET value = value + v.n "
                           "FROM (VALUES (1, 5), (1, 5), (2, 5)) v (k, n) WHERE k = id"),
    **build_conflict_cases("update_from_self", write_row(1, 11),
                           "UPDATE items a SET value = a.value + b.value FROM items b WHERE b.id = a.id RETURNING a.*"),
    **build_conflict_cases("join_condition_changes", write_row(1, 11),
                           "DELETE FROM items USING (VALUES (10), (11), (20)) v (n) WHERE value = n RETURNING id"),
    **build_conflict_cases("joined_row_deleted", "DELETE FROM items WHERE id = 1",
                           "UPDATE items SET value = 0 WHERE id IN (SELECT id FROM items WHERE value < 30)"),
    **build_conflict_cases("subquery_keeps_snapshot", "UPDATE items SET value = value + 1",
                           "UPDATE items SET value = value + (SELECT sum(value) FROM items) WHERE id = 1"),
    **build_conflict_cases("lock_of_left_join", write_row(1, 11), "SELECT * FROM items a LEFT JOIN items b "
                           "ON b.value = a.value ORDER BY a.id FOR UPDATE OF a"),
    **build_conflict_cases("claim_of_job", write_row(1, 0), "UPDATE items SET value = 0 WHERE id = "
                           "(SELECT id FROM items WHERE value > 0 ORDER BY id LIMIT 1 FOR UPDATE) RETURNING id"),
    **build_conflict_cases("move_in_cte", write_row(2, 21),
                           "WITH d AS (DELETE FROM items WHERE id = 2 RETURNING value) "
                           "INSERT INTO items SELECT 3, value FROM d"),
    **build_conflict_cases("join_during_add_column", "ALTER TABLE items ADD COLUMN note text",
                           "SELECT * FROM items a JOIN items b USING (id) ORDER BY id"),
    **build_conflict_cases("update_replaced_row", REPLACE_ROW, write_row(1, "value + 1")),
    **build_conflict_cases("delete_replaced_row", REPLACE_ROW, "DELETE FROM items WHERE id = 1"),
    **build_conflict_cases("lock_replaced_row", REPLACE_ROW, read_row(1) + " FOR UPDATE"),
    **build_conflict_cases("update_moved_row", "UPDATE items SET id = 3 WHERE id = 1", write_row(1, 12)),
    **build_conflict_cases("upsert_keeps_snapshot", "UPDATE items SET value = value + 1", "INSERT INTO items "
                           "VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET value = (SELECT sum(value) FROM items)"),
    **build_conflict_cases("membership_keeps_its_row", write_row(1, 11), "DELETE FROM items WHERE value + 1 IN "
                           "(SELECT generate_series(11, 12)) RETURNING id"),
    **{name: steps for kind, join in LATERAL_JOINS.items() for name, steps in build_conflict_cases(
        f"lateral_{kind}", write_row(1, 20), f"SELECT * FROM items a {join} ORDER BY a.id FOR UPDATE OF a").items()},
    "join_during_index_build": [
        (1, read_row(1)), (0, "CREATE UNIQUE INDEX ON items (tag, value)"), (0, "COMMIT"),
        (1, "SELECT b.id FROM (VALUES (10, 'a')) a (value, tag) JOIN items b USING (tag, value)"),
    ],
}
ADD_REFERENCE = "INSERT INTO items (id, owner) VALUES (4, 4)"
FOREIGN_KEY_CASES = {
    "cascade_of_changed_row": build_action_case(write_row(1, 11), delete_parent(1)),
    "update_cascade_of_changed_row": build_action_case(write_row(1, 11), "UPDATE parents SET id = 9 WHERE id = 1"),
    "set_null_of_changed_row": build_action_case(write_row(2, 10), delete_parent(2)),
    "cascade_of_inserted_row": build_action_case(ADD_REFERENCE, delete_parent(4)),
    "cascade_of_deleted_row": build_action_case("DELETE FROM items WHERE id = 1", delete_parent(1))[:5],
    "cascade_beside_changed_row": build_action_case(write_row(2, 21), delete_parent(1))[:5],
    "check_of_changed_row": build_action_case(write_row(3, 31), delete_parent(3)),
    **build_conflict_cases("cascade_waits", write_row(1, 11), delete_parent(1)),
    **build_conflict_cases("cascade_of_moved_row", "UPDATE items SET id = 9 WHERE id = 1", delete_parent(1)),
    **build_conflict_cases("lock_then_reference", lock_parent(4), ADD_REFERENCE),
    **build_conflict_cases("lock_then_unique_reference", lock_parent(4), "UPDATE items SET code = 'd' WHERE id = 1"),
    **build_conflict_cases("sorted_lock_then_reference", "SELECT 1 FROM parents ORDER BY -id FOR UPDATE",
                           ADD_REFERENCE),
    **build_conflict_cases("join_lock_then_reference", "SELECT 1 FROM parents p JOIN items i ON p.id = i.id + 1 "
                           "FOR UPDATE OF p", ADD_REFERENCE),
    **build_conflict_cases("weak_lock_then_reference", lock_parent(4, "FOR NO KEY UPDATE"), ADD_REFERENCE),
    **build_conflict_cases("reference_then_lock", ADD_REFERENCE, lock_parent(4)),
    **build_conflict_cases("reference_then_no_wait", ADD_REFERENCE, lock_parent(4, "FOR UPDATE NOWAIT")),
    **build_conflict_cases("reference_then_skip", ADD_REFERENCE,
                           "SELECT id FROM parents ORDER BY id FOR UPDATE SKIP LOCKED"),
    **build_conflict_cases("table_lock_then_reference", "LOCK parents IN EXCLUSIVE MODE", ADD_REFERENCE),
    **build_conflict_cases("reference_then_table_lock", ADD_REFERENCE, "LOCK parents IN EXCLUSIVE MODE"),
    **build_conflict_cases("share_lock_then_reference", "LOCK parents IN SHARE MODE", ADD_REFERENCE),
    # Under REPEATABLE READ the check reads the latest rows, and gives 23503 instead of 40001.
    **build_conflict_cases("deferred_deletion_then_reference", f"SET CONSTRAINTS ALL DEFERRED; {delete_parent(4)}",
                           "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; "
                           "INSERT INTO items (id, payer) VALUES (4, 4)"),
    "waiting_lock_admits_update": [
        (0, ADD_REFERENCE), (1, lock_parent(4)), (0, "UPDATE parents SET value = 1 WHERE id = 4"), (0, "COMMIT"),
    ],
    "waiting_lock_admits_reference": [
        (0, lock_parent(4, "FOR NO KEY UPDATE")), (1, lock_parent(4)), (0, ADD_REFERENCE), (0, "COMMIT"),
    ],
    "savepoint_releases_key": [
        (0, "SAVEPOINT s"), (0, lock_parent(4)), (1, ADD_REFERENCE), (0, "ROLLBACK TO s"), (1, "COMMIT"),
    ],
    "many_locks_admit_other_references": [
        (0, "INSERT INTO parents SELECT generate_series(10, 12000)"),
        (0, "SELECT count(*) FROM (SELECT 1 FROM parents WHERE id > 4 FOR UPDATE) locked"), (1, ADD_REFERENCE),
    ],
    "many_references_to_locked_rows": [
        (0, lock_parent(4)), (1, lock_parent(5)),
        (0, "INSERT INTO items (id, owner) SELECT generate_series(10, 1500), 4"),
        (1, "INSERT INTO items (id, owner) SELECT generate_series(2010, 3500), 5"),
    ],
    "check_waits_for_deletion": [(0, "DELETE FROM items WHERE id = 3"), (1, delete_parent(3)), (0, "ROLLBACK")],
    "action_runs_as_owner": [(0, query) for query in (
        """CREATE ROLE note_owner; CREATE ROLE deleter; GRANT USAGE ON SCHEMA public TO note_owner, deleter;
        GRANT SELECT, DELETE ON parents TO deleter; INSERT INTO parents VALUES (6, 'note_owner');
        CREATE SEQUENCE numbers;
        CREATE TABLE notes (code text DEFAULT current_user REFERENCES parents (code) ON DELETE SET DEFAULT,
                            number int DEFAULT nextval('numbers') + 5 REFERENCES parents ON DELETE SET DEFAULT);
        ALTER TABLE notes OWNER TO note_owner; INSERT INTO notes VALUES ('d', 5); SAVEPOINT s""",
        delete_parent(5), "ROLLBACK TO s; SELECT nextval('numbers') > 0, current_user = session_user",
        "SELECT setval('numbers', 1, false); GRANT USAGE ON numbers TO note_owner; SET LOCAL ROLE deleter",
        "DELETE FROM parents WHERE id IN (4, 5)", "SELECT current_user::text", "RESET ROLE; SELECT * FROM notes",
    )],
    "constraint_mode_takes_no_snapshot": [
        (0, "SET CONSTRAINTS ALL DEFERRED; SET CONSTRAINTS items_payer_fkey IMMEDIATE"), (1, write_row(1, 11)),
        (1, "COMMIT"), (0, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"), (0, READ_ALL), (2, write_row(1, 12)),
        (2, "COMMIT"), (0, READ_ALL),
    ],
}
# Here Hexad's REPEATABLE READ answers 40001, as docs/sql.md says, where PostgreSQL's leaves its snapshot.
SERIALIZATION_FAILURES = {"index_build_commit", "drop_table_commit", "reuse_id_commit", "reuse_tag_commit"}


def wait_until_finished_or_blocked(client, observer):
    """Returns the response, or None if the query waits for a lock."""
    deadline = time.monotonic() + DEFAULT_TIMEOUT_S
    blocked_count = 0
    while not client.wait_for_response(0.02):
        assert time.monotonic() < deadline, "the query neither finished nor waited for a lock"
        query = f"SELECT wait_event_type FROM pg_stat_activity WHERE pid = {client.libpq.backend_pid}"
        blocked_count += observer.execute_checked(query) == [("Lock",)]
        # PostgreSQL may still show the wait for a moment after it has ended.
        if blocked_count == 5:
            return None
    return client.receive_response()


def run_steps(dsn, isolation, steps, setup=SETUP):
    """Returns the events in order: (session, query, response or None for a wait)."""
    events, pending_queries = [], {}
    with contextlib.ExitStack() as stack:
        observer, *clients = (stack.enter_context(SqlClient(dsn)) for _ in range(4))
        observer.execute_checked(setup)
        for client in clients:
            client.execute_checked(f"BEGIN ISOLATION LEVEL {isolation}")
        for session, query in steps:
            assert session not in pending_queries, f"session {session} still waits: {events}"
            clients[session].send_query(query)
            for running_session, running_query in [(session, query), *pending_queries.items()]:
                response = wait_until_finished_or_blocked(clients[running_session], observer)
                events.append((running_session, running_query, response))
                pending_queries.pop(running_session, None)
                if response is None:
                    pending_queries[running_session] = running_query
        for client in clients:
            client.execute_checked("ROLLBACK")
        events.append((None, READ_ALL, observer.execute_query(READ_ALL)))
    return events


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("name", CASES)
def test_interleaving_matches_postgres(cluster, postgres, name, isolation):
    actual = run_steps(cluster.dsn, isolation, CASES[name])
    if isolation == "REPEATABLE READ" and name in SERIALIZATION_FAILURES:
        assert [response and response.sql_state for _, _, response in actual[:4]] == [None, None, None, "40001"]
    else:
        assert actual == run_steps(create_reference_database(postgres.dsn), isolation, CASES[name])


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("name", FOREIGN_KEY_CASES)
def test_foreign_key_interleaving_matches_postgres(cluster, postgres, name, isolation):
    actual, expected = (run_steps(dsn, isolation, FOREIGN_KEY_CASES[name], FOREIGN_KEY_SETUP)
                        for dsn in (cluster.dsn, create_reference_database(postgres.dsn)))
    assert actual == expected


def test_deadlock_aborts_exactly_one_transaction(cluster):
    with SqlClient(cluster.dsn) as first, SqlClient(cluster.dsn) as second:
        first.execute_checked(SETUP)
        first.execute_checked(f"BEGIN; {write_row(1, 11)}")
        second.execute_checked(f"BEGIN; {write_row(2, 22)}")
        first.send_query(f"{write_row(2, 11)}; COMMIT")
        second.send_query(f"{write_row(1, 22)}; COMMIT")
        states = [client.receive_response().sql_state for client in (first, second)]
        assert states in ([None, "40P01"], ["40P01", None])
        first.execute_checked("ROLLBACK")
        assert first.execute_checked("SELECT value FROM items") == [("11" if states[0] is None else "22",)] * 2
