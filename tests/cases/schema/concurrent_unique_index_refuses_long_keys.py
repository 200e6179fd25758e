#!/usr/bin/python3
"""While CREATE UNIQUE INDEX CONCURRENTLY runs, a row fails with 54000 although the finished index accepts it.

Usage: concurrent_unique_index_refuses_long_keys.py BINARY [control]. The control's keys have 1,000 bytes, not 1,500.
"""
from concurrent.futures import ThreadPoolExecutor

from cases.sql.harness import Fault, run_case


def check_writes_during_build(cluster, is_control):
    builder, writer = cluster.open_connection(), cluster.open_connection()
    builder.run_query("CREATE TABLE links (source text PRIMARY KEY, target text);"
                      "INSERT INTO links SELECT i::text, i::text FROM generate_series(1, 200000) i")
    key_bytes = 1000 if is_control else 1500
    insert_count, failures = 0, []
    with ThreadPoolExecutor() as executor:
        build = executor.submit(builder.run_query, "CREATE UNIQUE INDEX CONCURRENTLY ON links (target)")
        while not build.done():
            insert_count += 1
            key = f"lpad('{insert_count}', {key_bytes}, 'x')"
            statement = f"INSERT INTO links VALUES ({key}, {key})"
            if sqlstate := writer.run_query(statement, check=False).sqlstate:
                failures.append((statement, sqlstate))
        build.result()
    if failures:
        statement, sqlstate = failures[0]
        writer.run_query(statement)
        raise Fault("no error",
                    f"sqlstate={sqlstate} for {len(failures)} of {insert_count} rows, valid after the build")


run_case(check_writes_during_build)
