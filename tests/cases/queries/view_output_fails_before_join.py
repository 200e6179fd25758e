#!/usr/bin/python3
"""Some outputs of a view are still computed for rows that a join discards.

Usage: view_output_fails_before_join.py BINARY [control]. The control's divisor is never zero.
"""
# xfail: known issue
from query_cases import Case, check_cases

PRICES = "(SELECT id, amount / {0} AS price FROM lines) prices"
STATEMENTS = [
    f"SELECT price FROM (SELECT id, amount / {{0}}{' + id - id' * 20} AS price FROM lines) prices "
    "JOIN orders ON line = id",
    "SELECT price FROM (SELECT id, (details ->> 'amount')::int / {0} AS price FROM lines) prices "
    "JOIN orders ON line = id",
    f"SELECT price FROM orders JOIN {PRICES} ON line = id, generate_series(price, 5)",
    f"SELECT price FROM orders LEFT JOIN {PRICES} ON line = id WHERE price > line",
]

check_cases(
    [Case(text.format("quantity"), [("5",)], control=text.format("divisor")) for text in STATEMENTS],
    setup="CREATE TABLE lines (id int PRIMARY KEY, amount int, details jsonb, quantity int, divisor int);"
          """INSERT INTO lines VALUES (1, 10, '{"amount": 10}', 2, 2), (2, 3, '{"amount": 3}', 0, 1);"""
          "CREATE TABLE orders (line int); INSERT INTO orders VALUES (1)")
