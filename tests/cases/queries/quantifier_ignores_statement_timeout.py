#!/usr/bin/python3
"""ANY and ALL over an array never check for an interrupt, and never yield their thread.

Usage: quantifier_ignores_statement_timeout.py BINARY [control]. The control joins the patterns as rows.
Do not set REFERENCE_DSN: PostgreSQL 15 also finishes the row first, although it delays no other session.
"""
# xfail: known issue
from query_cases import CANCELED, Fault, measure_duration, run_case

MAX_DURATION_S = 4


def check_timeout(cluster, is_control):
    session = cluster.open_connection()
    session.run_query("CREATE TABLE documents (body text); INSERT INTO documents VALUES (repeat('a', 1000000));"
                      "CREATE TABLE patterns (pattern text);"
                      "INSERT INTO patterns SELECT '%word' || n || '%' FROM generate_series(1, 3000) n")
    session.run_query("SET statement_timeout = '500ms'")
    result, duration_s = measure_duration(
        session, "SELECT count(*) FROM documents, patterns WHERE body ILIKE pattern" if is_control else
        "SELECT count(*) FROM documents WHERE body ILIKE ANY (ARRAY(SELECT pattern FROM patterns))")
    if duration_s > MAX_DURATION_S:
        raise Fault(f"{CANCELED} within {MAX_DURATION_S} s of a 0.5 s timeout", f"{result} after {duration_s:.1f} s")


run_case(check_timeout)
