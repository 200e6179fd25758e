#!/usr/bin/python3
"""docs/sql.md permits query text up to 128 MiB, but a message over 64 MiB ends the connection with 08P01."""
from harness import Fault, run_case


def check_long_query(cluster, is_control):
    connection = cluster.open_connection()
    comment_bytes = (60 if is_control else 70) << 20
    try:
        result = connection.run_query(f"SELECT 1 /* {'x' * comment_bytes} */", check=False)
    except OSError as error:
        raise Fault("one row", error) from None
    if result.rows != [("1",)]:
        raise Fault("one row", result)


run_case(check_long_query)
