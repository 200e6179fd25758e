#!/usr/bin/python3
"""A sum whose frame has a moving start is computed again for each row.

Usage: moving_window_frame_takes_quadratic_time.py BINARY [control]. The control's frame has a fixed start.
"""
from query_cases import Case, check_cases

STATEMENT = "SELECT max(remainder) FROM (SELECT sum(amount) OVER (ORDER BY {}) AS remainder FROM entries) x"

check_cases(
    [Case(STATEMENT.format("id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"), [("100000",)],
          control=STATEMENT.format("id DESC ROWS UNBOUNDED PRECEDING"))],
    setup="CREATE TABLE entries (id int PRIMARY KEY, amount int);"
          "INSERT INTO entries SELECT n, 1 FROM generate_series(1, 100000) n; SET statement_timeout = '10s'")
