#!/usr/bin/python3
"""The outputs of a view or a derived table are computed for rows that the outer query discards.

Usage: subquery_output_fails_for_discarded_row.py BINARY [control]. The control's divisor is never zero.
"""
from query_cases import Case, check_cases

STATEMENTS = [
    ("SELECT average FROM (SELECT sum(amount) / sum({0}) AS average, sum(quantity) AS total FROM lines GROUP BY "
     "kind) x "
     "WHERE total > 0", [("5",)]),
    ("SELECT price FROM {0}_prices JOIN orders ON orders.line = {0}_prices.id", [("5",)]),
    ("SELECT price FROM {0}_prices WHERE id = (SELECT line FROM orders)", [("5",)]),
    ("SELECT CASE WHEN quantity <> 0 THEN price END FROM {0}_prices", [("5",), (None,)]),
]

check_cases(
    [Case(text.format("quantity"), rows, control=text.format("divisor")) for text, rows in STATEMENTS],
    setup="CREATE TABLE lines (id int PRIMARY KEY, kind text, amount int, quantity int, divisor int);"
          "INSERT INTO lines VALUES (1, 'goods', 10, 2, 2), (2, 'fee', 3, 0, 1);"
          "CREATE TABLE orders (line int); INSERT INTO orders VALUES (1);"
          "CREATE VIEW quantity_prices AS SELECT id, quantity, amount / quantity AS price FROM lines;"
          "CREATE VIEW divisor_prices AS SELECT id, quantity, amount / divisor AS price FROM lines")
