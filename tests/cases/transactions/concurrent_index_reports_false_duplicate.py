#!/usr/bin/python3
"""CREATE UNIQUE INDEX CONCURRENTLY fails with 23505 although no two rows ever have the same key.

Usage: concurrent_index_reports_false_duplicate.py BINARY [control]. The control updates no primary key.
"""
from cases.sql.harness import Fault, encode_query, run_case, wait_until
from cases.support.script import check_setup

CHANGED_ROW_COUNT, BATCH_ROW_COUNT = 50_000, 10_000


def check_build(cluster, is_control):
    builder, holder, writer = (cluster.open_connection() for _ in range(3))
    writer.run_query("CREATE TABLE payments (id int PRIMARY KEY, reference text, amount int);"
                     "INSERT INTO payments SELECT id, repeat(md5(id::text), 10) "
                     f"FROM generate_series(1, {CHANGED_ROW_COUNT}) id")
    for first_id in range(100_000, 900_000, 200_000):
        writer.run_query(f"INSERT INTO payments SELECT id, id FROM generate_series({first_id}, "
                         f"{first_id + 199_999}) id")
    builder.send_messages(encode_query("CREATE UNIQUE INDEX CONCURRENTLY by_reference ON payments (reference)"))
    count_invalid_indexes = "SELECT count(*) FROM pg_index WHERE NOT indisvalid"
    check_setup(wait_until(lambda: writer.get_value(count_invalid_indexes) == "1"), "expected the build to start")
    # An open write keeps the build from ending, as a larger table would.
    holder.run_query("BEGIN; INSERT INTO payments VALUES (0, 'open')")
    check_setup(writer.get_value(count_invalid_indexes) == "1", "expected the build to be running")
    for first_id in range(1, CHANGED_ROW_COUNT, BATCH_ROW_COUNT):
        writer.run_query(f"UPDATE payments SET {'amount' if is_control else 'id'} = -id "
                         f"WHERE id BETWEEN {first_id} AND {first_id + BATCH_ROW_COUNT - 1}")
    holder.run_query("COMMIT")
    if sqlstate := builder.read_result(check=False).sqlstate:
        raise Fault("CREATE INDEX", f"sqlstate={sqlstate}")


run_case(check_build)
