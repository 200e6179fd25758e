"""Seeded values of every type, whose text and binary forms, or SQLSTATE, must be PostgreSQL's."""

import random
import struct

import psycopg
import pytest

CASE_COUNT = 600
FLOAT4_OID, FLOAT8_OID = 700, 701
TIME_ZONES = ["UTC", "America/New_York", "Asia/Kathmandu", "Europe/Amsterdam", "Australia/Lord_Howe", "GMT-05:30"]


def draw_digits(generator, max_count):
    return "".join(generator.choices("0001234567899", k=generator.randint(1, max_count)))


def draw_number(generator):
    max_count = generator.choice([6, 6, 20, 45])
    fraction = generator.choice(["", "." + draw_digits(generator, max_count)])
    exponent = generator.choice(["", "", "", "e2", "E-2"])
    return generator.choice(["", "-", "+"]) + draw_digits(generator, max_count) + fraction + exponent


def draw_numeric_case(generator):
    expression = f"$1::numeric {generator.choice('+-*/%')} $2::numeric"
    target = generator.choice(["numeric", "numeric", "numeric(8, 3)", "numeric(4)", "numeric(60, 40)",
                               "int2", "int8", "varchar(5)"])
    return f"SELECT ({expression})::{target}", [draw_number(generator), draw_number(generator)]


def draw_float_case(generator):
    """The first parameter is declared as float4 or float8, in the text or the binary format."""
    number = generator.choice([
        20.5, 21.5, -0.5 - generator.randint(1, 4), 0.1, 0.0001, 5000000000000004.0, 2.0**53, 2.0**63, 16777217.0, 1e15,
        1e30, 1e-30, float("inf"), generator.uniform(0, 1000), float(draw_digits(generator, 6)),
    ])
    oid, layout = generator.choice([(FLOAT4_OID, ">f"), (FLOAT8_OID, ">d"), (FLOAT8_OID, ">d")])
    other = generator.choice([
        "5000000000000004", "5000000000000000", "9007199254740993", "16777217", "0.1", "20.5", "3", "'0.1'", "$1",
    ])
    expression = generator.choice([
        "$1", "-$1", f"$1 {generator.choice('+-*/%')} {other}", f"{other} {generator.choice('+*/')} $1",
        f"coalesce($1, {other})",
    ])
    if number == float("inf"):
        # numeric has no infinity.
        target = generator.choice(["", "::int8", "::text"])
    else:
        target = generator.choice(["", "", "::int2", "::int8", "::int8", "::numeric", "::numeric(8, 2)", "::text"])
    output = generator.choice([f"({expression}){target}"] * 3 + [f"{other} {generator.choice('=<>')} $1",
                                                                 f"{other} IN ($1, 7)"])
    return f"SELECT {output}", [generator.choice([repr(number), struct.pack(layout, number)])], [oid]


def draw_integer_case(generator):
    types = generator.choices(["int2", "int4", "int8"], k=2)
    edges = [0, 1, 7, 2**15, 2**31, 2**63]
    values = [str(generator.choice([-1, 1]) * generator.choice(edges) - generator.randint(0, 1)) for _ in types]
    return f"SELECT $1::{types[0]} {generator.choice('+-*/%')} $2::{types[1]}", values


def draw_datetime_case(generator):
    year = generator.choice([1, 99, 1582, 1900, 1937, 1999, 2000, 2024, 2024, 2100, 12345])
    month, day = generator.choice([1, 2, 3, 3, 10, 11, 12, 13]), generator.choice([1, 3, 10, 27, 29, 31])
    text = f"{year:04}-{month:02}-{day:02}"
    if generator.random() < 0.9:
        text += f"{generator.choice(' T')}{generator.choice([0, 1, 2, 12, 23, 24]):02}"
        text += f":{generator.choice([0, 30, 59]):02}"
        text += generator.choice(["", ":00", ":59." + draw_digits(generator, 8)])
        text += generator.choice(["", "", "", "Z", "+02", "-0330", " +05:45", "+16", " Europe/Berlin", " UTC"])
    text += generator.choice(["", "", "", "", " BC"])
    source, target = generator.choices(["date", "timestamp", "timestamptz", "timestamptz"], k=2)
    return f"SELECT $1::{source}::{generator.choice([target, target, 'timestamp(2)', 'text'])}", [text]


def draw_string_case(generator):
    source, pieces = generator.choice([
        ("text", ["a", " ", "\u00e9", "\U0001f600"]),
        ("char(3)", ["a", " ", "\u00e9"]),
        ("boolean", ["t", "o", "f", "N", " ", "1", "rue"]),
        ("bytea", ["\\x", "\\x", "0f", "A", " ", "\\\\", "\\001"]),
        ("uuid", ["a0eebc999c0b4ef8", "BB6D-6bb9-bd380a11", "-"]),
        ("int4", ["1", "-", "+", " ", "99999", "."]),
    ])
    text = "".join(generator.choices(pieces, k=generator.randint(0, 4)))
    return f"SELECT $1::{source}::{generator.choice([source, 'text', 'varchar(2)', 'char(4)'])}", [text]


def fetch_encodings(connection, query, values, types=None):
    """Sends the values that are bytes in the binary format."""
    parameters = [value if isinstance(value, bytes) else value.encode() for value in values]
    formats = [int(isinstance(value, bytes)) for value in values]
    encodings = []
    for result_format in psycopg.pq.Format:
        result = connection.pgconn.exec_params(query.encode(), parameters, types, formats, result_format)
        sql_state = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
        encodings.append(sql_state or (result.ftype(0), result.get_value(0, 0)))
    return encodings


@pytest.mark.parametrize(
    "draw_case", [draw_numeric_case, draw_float_case, draw_integer_case, draw_datetime_case, draw_string_case]
)
def test_values_match_postgres(cluster, postgres, draw_case):
    generator = random.Random(1)
    mismatches = []
    with cluster.open_connection() as hexad, psycopg.connect(postgres.dsn, autocommit=True) as reference:
        for time_zone in TIME_ZONES:
            for connection in (hexad, reference):
                connection.execute(f"SET TIME ZONE '{time_zone}'")
            for _ in range(CASE_COUNT // len(TIME_ZONES)):
                case = draw_case(generator)
                actual, expected = fetch_encodings(hexad, *case), fetch_encodings(reference, *case)
                if actual != expected:
                    mismatches.append(f"{case} in {time_zone}: {actual}, expected {expected}")
    assert not mismatches, "\n".join(mismatches)
