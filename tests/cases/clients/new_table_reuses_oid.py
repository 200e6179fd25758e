#!/usr/bin/python3
"""After 536,870,909 generated row keys, a new table gets the OID of an existing one, and takes over its foreign keys.

Each row of a table without a primary key uses one unique id, also if it is rolled back. The case uses ids until the
next OID is that of `accounts`. The control uses 1,000,000 ids. It takes about 90 s.
"""
from concurrent.futures import ThreadPoolExecutor

from cases.clients import harness

OID_COUNT = 536_870_909
BATCH_ROW_COUNT = 50_000
CONNECTION_COUNT = 2
MARGIN_ID_COUNT = 10_000


def consume_ids(connection, id_count):
    for start in range(0, id_count, BATCH_ROW_COUNT):
        row_count = min(BATCH_ROW_COUNT, id_count - start)
        connection.execute(f"BEGIN; INSERT INTO events SELECT FROM generate_series(1, {row_count}); ROLLBACK")


def create_table(connection, name):
    """Returns the new table's OID."""
    connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
    return connection.execute(f"SELECT oid::bigint FROM pg_class WHERE relname = '{name}'").fetchone()[0]


def advance_to_oid(cluster, connection, oid):
    """Uses ids until the next table would get `oid`."""
    id_count = (oid - create_table(connection, "probe_1")) // 2 % OID_COUNT - MARGIN_ID_COUNT
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        list(pool.map(lambda _: consume_ids(cluster.open_connection(), id_count // CONNECTION_COUNT),
                      range(CONNECTION_COUNT)))
    first_oid, second_oid = create_table(connection, "probe_2"), create_table(connection, "probe_3")
    consume_ids(connection, min((oid - 2 * second_oid + first_oid) // 2 % OID_COUNT, 2 * MARGIN_ID_COUNT))


def find_fault(binary, is_control):
    with harness.start_cluster(binary, cache_size="256MiB") as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE events ()")
        consume_ids(connection, 2 * MARGIN_ID_COUNT)
        accounts_oid = create_table(connection, "accounts")
        connection.execute("INSERT INTO accounts VALUES (1); CREATE TABLE entries (id int PRIMARY KEY, account int "
                           "REFERENCES accounts)")
        if is_control:
            consume_ids(connection, 1_000_000)
        else:
            advance_to_oid(cluster, connection, accounts_oid)
        new_oid = create_table(connection, "a_report")
        connection.execute("INSERT INTO a_report VALUES (99)")
        valid_result = harness.run_statement(connection, "INSERT INTO entries VALUES (1, 1)")
        orphan_result = harness.run_statement(connection, "INSERT INTO entries VALUES (2, 99)")
    if new_oid == accounts_oid or valid_result != "INSERT 0 1" or not orphan_result.startswith("23503"):
        return (f"expected distinct OIDs, INSERT 0 1 for account 1 and 23503 for account 99, got {accounts_oid} and "
                f"{new_oid}, {valid_result!r} and {orphan_result!r}")
    return None


harness.run_case(find_fault)
