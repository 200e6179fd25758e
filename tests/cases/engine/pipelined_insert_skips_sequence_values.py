#!/usr/bin/python3
"""A pipeline in which no statement fails must use one sequence value for each inserted row.

Each pipeline inserts rows, and then runs an UPDATE that matches no row. In the control it matches one.
"""
# xfail: known issue
from cases.sql.harness import Fault, encode_bind, encode_execute, encode_parse, run_case

PIPELINE_COUNT = 3
INSERT_COUNT = 2


def check_case(cluster, is_control):
    connection = cluster.open_connection()
    connection.run_query("""CREATE TABLE invoices (number int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int);
        CREATE TABLE totals (id int PRIMARY KEY, amount int); INSERT INTO totals VALUES (1, 0)""")
    connection.run_messages(encode_parse("insert", "INSERT INTO invoices (amount) VALUES ($1)"),
                            encode_parse("update", "UPDATE totals SET amount = amount + 10 WHERE id = $1"))
    insertion = encode_bind("", "insert", ["5"]) + encode_execute("")
    update = encode_bind("", "update", ["1" if is_control else "2"]) + encode_execute("")
    for _ in range(PIPELINE_COUNT):
        connection.run_messages(insertion * INSERT_COUNT, update)
    numbers = [int(number) for (number,) in connection.run_query("SELECT number FROM invoices ORDER BY 1").rows]
    expected_numbers = list(range(1, PIPELINE_COUNT * INSERT_COUNT + 1))
    if numbers != expected_numbers:
        raise Fault(expected_numbers, numbers)


run_case(check_case)
