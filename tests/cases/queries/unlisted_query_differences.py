#!/usr/bin/python3
"""Seven independent, unlisted differences from PostgreSQL 15.

Usage: unlisted_query_differences.py BINARY [control]. The control omits the trigger of each.
"""
# xfail: known issue
from query_cases import Case, check_cases

REFUSALS = ("0A000",)
NOON = "SELECT (timestamp '2024-07-01 12:00' AT TIME ZONE '{}') AT TIME ZONE 'UTC'"
TILES = "SELECT ntile({}) OVER (ORDER BY n) FROM generate_series(1, 2) n"

check_cases(
    [Case("SELECT string_agg(DISTINCT code, ',' ORDER BY code) FROM currencies", [("EUR,USD",)],
          control="SELECT string_agg(DISTINCT code, ',') FROM currencies"),
     Case("SELECT count(*) FROM currencies a, (currencies a CROSS JOIN currencies b) c", [("8",)],
          control="SELECT count(*) FROM currencies d, (currencies a CROSS JOIN currencies b) c"),
     Case(TILES.format("nullif(n, 1)"), [(None,), ("1",)], control=TILES.format("1"),
          control_expected=[("1",), ("1",)]),
     Case("SELECT nullif(timestamp '2024-03-31 02:30', timestamptz '2000-01-01')", [("2024-03-31 02:30:00",)],
          control="SELECT nullif(timestamp '2024-03-31 02:30', timestamp '2000-01-01')"),
     Case("SELECT time '2024-01-01 24:00'", [("24:00:00",)], control="SELECT time '24:00'",
          allowed_sqlstates=("22007",)),
     Case(NOON.format(" 5"), [("2024-07-01 17:00:00",)], control=NOON.format("5"), allowed_sqlstates=("22023",)),
     Case("SELECT enum_range('low'::priority, NULL)", [("{low,high}",)], control="SELECT enum_range(NULL::priority)",
          allowed_sqlstates=REFUSALS)],
    setup="CREATE TABLE currencies (code varchar(3)); INSERT INTO currencies VALUES ('USD'), ('EUR');"
          "CREATE TYPE priority AS ENUM ('low', 'high'); SET TimeZone = 'Europe/Berlin'")
