"""Sends random writes with foreign keys by every path of the protocol, and compares the replies with PostgreSQL's.

HEXAD_PATH_SEEDS=FIRST:COUNT chooses the seeds.
"""

import os
import random

import pytest

from harness.protocol_client import SYNC, ProtocolClient, encode_bind, encode_execute, encode_parse, encode_query
from schema_generator import ForeignKeyGenerator
from sql_client import create_reference_database

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("HEXAD_PATH_SEEDS", "0:6").split(":"))
TRANSACTIONS_PER_SEED = 120
TABLES = [f"t{number}" for number in range(ForeignKeyGenerator.TABLE_COUNT)]
READ_ALL = " UNION ALL ".join(f"SELECT '{table}', * FROM {table}" for table in TABLES) + " ORDER BY 1, 2"


def encode_queries(texts):
    return [encode_query(text) for text in texts]


def encode_pipeline(texts):
    parses = b"".join(encode_parse(f"s{index}", text) for index, text in enumerate(texts))
    executions = b"".join(encode_bind("", f"s{index}") + encode_execute("") for index in range(len(texts)))
    return [encode_query("DEALLOCATE ALL"), parses + SYNC, executions + SYNC]


def encode_portals(texts):
    """Bind and Execute arrive separately, and the first Execute has a row limit."""
    return [request for index, text in enumerate(texts) for request in (
        encode_parse("", text) + encode_bind(f"p{index}", "") + SYNC, encode_execute(f"p{index}", 1) + SYNC)]


def draw_write(foreign_keys, generator):
    while not (text := foreign_keys.generate_statement().get_text()).startswith(("INSERT", "UPDATE", "DELETE")):
        pass
    return generator.choice([text, text, f"WITH written AS ({text} RETURNING id) SELECT count(*) FROM written"])


def run_transaction(client, requests):
    """Returns the tags, the rows, the first error and the tables. Deferred locks may delay that error."""
    results = []
    for request in requests:
        client.send_messages(request)
        results.append(client.read_result(check=False))
    sql_state = next((result.sqlstate for result in results if result.sqlstate), None)
    replies = None if sql_state else [(result.completions, result.rows) for result in results]
    return sql_state, replies, client.run_query(READ_ALL).rows


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_every_path_matches_postgres(cluster, postgres, seed):
    foreign_keys, generator, sql_states = ForeignKeyGenerator(seed), random.Random(seed), set()
    connect = ProtocolClient.connect_to_dsn
    with connect(cluster.dsn) as hexad, connect(create_reference_database(postgres.dsn)) as reference:
        setup = "; ".join([f"DROP TABLE IF EXISTS {', '.join(TABLES)}", *foreign_keys.list_setup_statements()])
        for client in hexad, reference:
            client.run_query(setup)
        for _ in range(TRANSACTIONS_PER_SEED):
            texts = [draw_write(foreign_keys, generator) for _ in range(generator.randint(1, 3))]
            encode = generator.choice([encode_queries, encode_pipeline, encode_portals])
            begin = (f"BEGIN ISOLATION LEVEL {generator.choice(['READ COMMITTED'] * 2 + ['REPEATABLE READ'])}; "
                     f"SET LOCAL hexad.defer_locks = {generator.choice(['on', 'off'])}")
            requests = [encode_query(begin), *encode(texts), encode_query("COMMIT")]
            actual, expected = (run_transaction(client, requests) for client in (hexad, reference))
            assert actual == expected, f"{begin}; {encode.__name__}: {texts}"
            sql_states.add(expected[0])
        for client in hexad, reference:
            client.run_query(f"DROP TABLE {', '.join(TABLES)}")
    assert sql_states >= {None, "23503"}
