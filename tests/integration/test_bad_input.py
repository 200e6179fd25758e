"""Bad input gets a clear error or backpressure, in bounded memory, and loses nothing."""

import random
import ssl
import struct

import psycopg
import pytest

from harness.sockets import (SSL_REQUEST, STARTUP_PACKET, exchange_bytes, open_socket, open_tls_session,
                             start_tls_without_certificate)

MIB = 2**20


@pytest.fixture
def connection(cluster):
    """A connection to a database whose table `kept` must be unchanged, and writable, after the test."""
    with cluster.open_connection() as new_connection:
        new_connection.execute("DROP TABLE IF EXISTS kept, t")
        new_connection.execute("CREATE TABLE kept (k text PRIMARY KEY, v text); INSERT INTO kept VALUES ('k', 'v')")
        yield new_connection
        assert new_connection.execute("UPDATE kept SET v = v RETURNING *").fetchall() == [("k", "v")]
    cluster.check_processes()


def get_resident_bytes(cluster):
    return cluster.get_resident_bytes(cluster.wait_for_writer(), "VmRSS")


BAD_STATEMENTS = {
    "syntax": (b"DELETE FROM kept WHER k = 'k'", "42601"),
    "unterminated": (b"DELETE FROM kept; SELECT 'x", "42601"),
    "unsupported": (b"DELETE FROM kept; SELECT k FROM kept GROUP BY CUBE (k)", "0A000"),
    "nested_parentheses": (b"SELECT " + b"(" * 100_000 + b"1" + b")" * 100_000, "54001"),
    "operator_chain": (b"SELECT 1" + b" + 1" * 200_000, "54001"),
    "nested_not": (b"SELECT " + b"NOT " * 100_000 + b"true", "54001"),
    "cast_chain": (b"SELECT 1" + b"::int" * 100_000, "54001"),
    "invalid_utf8": (b"UPDATE kept SET v = '\xc3\x28'", "22021"),
    "escaped_invalid_utf8": (b"UPDATE kept SET v = E'\\xff'", "22021"),
    "large_value": (b"UPDATE kept SET v = '" + b"x" * (MIB + 1) + b"'", "54000"),
    "large_key": (b"INSERT INTO kept VALUES ('" + b"x" * 2049 + b"')", "54000"),
    "large_number": (b"SELECT 1e1000000000", "22003"),
}


@pytest.mark.parametrize("name", BAD_STATEMENTS)
def test_bad_statement_is_refused(connection, name):
    statement, expected_sql_state = BAD_STATEMENTS[name]
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(statement)
    assert raised.value.sqlstate == expected_sql_state, str(raised.value)[:200]


@pytest.mark.parametrize(
    "value, expected_sql_state", [(b"\xff", b"22021"), (b"a\0b", b"22021"), (b"x" * (MIB + 1), b"54000")],
    ids=["invalid_utf8", "zero_byte", "large"],
)
def test_bad_parameter_is_refused(connection, value, expected_sql_state):
    result = connection.pgconn.exec_params(b"UPDATE kept SET v = $1", [value], param_formats=[psycopg.pq.Format.BINARY])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == expected_sql_state


@pytest.mark.parametrize(
    "data, expected_sql_state",
    [(b"b\n", "22P04"), (b"b,1,2\n", "22P04"), (b'b,"1\n', "22P04"), (b"b,\xe9\n", "22021"), (b"k,1\n", "23505"),
     (b"\\.\nb,1\n", "22P04"), (b'b,"' + b"x" * 65 * MIB, "54000")],
    ids=["missing_field", "extra_field", "open_quote", "latin1", "duplicate", "data_after_marker", "large_row"],
)
def test_bad_copy_data_loads_nothing(connection, data, expected_sql_state):
    with pytest.raises(psycopg.Error) as raised, connection.cursor().copy("COPY kept FROM STDIN CSV") as copy:
        copy.write(b"a,1\n" + data)
    assert raised.value.sqlstate == expected_sql_state


@pytest.mark.parametrize("data, expected_detail", [
    (b"1,a\nx,b\n", 'In column "k". COPY t, line 2.'),
    (b"1;a\n", "Expected 2 fields separated by ',', got 1. COPY t, line 1."),
    (b"1,a,\n", "Expected 2 fields separated by ',', got 3. COPY t, line 1."),
    (b"1,a\n\n", "The line is empty. COPY t, line 2."),
], ids=["bad_value", "other_delimiter", "trailing_delimiter", "empty_line"])
def test_copy_error_names_its_cause(connection, data, expected_detail):
    connection.execute("CREATE TABLE t (k int, v text)")
    with pytest.raises(psycopg.DataError) as raised, connection.cursor().copy("COPY t FROM STDIN CSV") as copy:
        copy.write(data)
    assert raised.value.diag.message_detail == expected_detail


@pytest.mark.parametrize("data, expected_message", [
    (b"k;v\n1;a\n", "Expected 2 fields separated by ',', got 1. COPY t, line 1."),
    (b"", "the input is empty"),
], ids=["other_delimiter", "empty_input"])
def test_copy_header_error_names_its_cause(connection, data, expected_message):
    connection.execute("CREATE TABLE t (k int, v text)")
    with pytest.raises(psycopg.errors.BadCopyFileFormat) as raised:
        with connection.cursor().copy("COPY t FROM STDIN (FORMAT csv, HEADER MATCH)") as copy:
            copy.write(data)
    assert expected_message in str(raised.value)


@pytest.mark.parametrize("value_size", [1, 20_000, 100_000])
def test_copy_error_names_its_line_in_any_batch(connection, value_size):
    connection.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
    for line_number in (2, 32, 33, 70):
        keys = [*range(1, line_number), 1, 1000]
        with pytest.raises(psycopg.errors.UniqueViolation) as raised:
            with connection.cursor().copy("COPY t FROM STDIN CSV") as copy:
                copy.write("".join(f"{key},{'x' * value_size}\n" for key in keys))
        assert raised.value.diag.message_detail == f"Key (k)=(1) already exists. COPY t, line {line_number}."


def test_oversized_message_ends_only_its_connection(cluster, route, connection):
    with pytest.raises(psycopg.OperationalError):
        cluster.open_connection().execute("DELETE FROM kept WHERE k <> %s", ["x" * 65 * MIB])


def test_oversized_query_is_refused(cluster, route, connection):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute(b"DELETE FROM kept --" + b"x" * 130 * MIB)


def test_oversized_transaction_is_refused(connection):
    # The limit is half of the cache, which is 256 MiB.
    with pytest.raises(psycopg.errors.ProgramLimitExceeded), connection.transaction():
        for key in range(200):
            connection.execute("INSERT INTO kept VALUES (%s, %s)", [str(key), "x" * MIB])


def test_client_that_stops_reading_gets_backpressure(cluster, connection):
    row_count, query_count = 8, 128
    connection.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
    connection.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [(k, "x" * MIB) for k in range(row_count)])
    initial_bytes = get_resident_bytes(cluster)
    with cluster.open_connection() as slow_reader:
        # The results are 1 GiB. The insert at the end runs only once they have been read.
        slow_reader.pgconn.send_query(b"SELECT v FROM t;" * query_count + b"INSERT INTO t VALUES (-1)")
        for _ in range(query_count):
            assert connection.execute("SELECT count(v), min(k) FROM t").fetchone() == (row_count, 0)
        assert get_resident_bytes(cluster) < initial_bytes + 128 * MIB
        slow_reader.pgconn.nonblocking = 0
        row_counts = [result.ntuples for result in iter(slow_reader.pgconn.get_result, None)]
    assert row_counts == [row_count] * query_count + [0]
    assert connection.execute("SELECT min(k) FROM t").fetchone() == (-1,)


def list_addresses(cluster, kinds, port_names):
    processes = [cluster.get_process_config(name) for kind in kinds for name in cluster.list_names(kind, site="a")]
    return [(process["host"], process[name]) for process in processes for name in port_names if name in process]


def test_every_port_survives_malformed_traffic(cluster, connection):
    generator = random.Random(1)
    # Each is invalid or above every port's limit, so no server may wait for more.
    payloads = [
        generator.randbytes(MIB),
        b"\xff" * 4 * MIB,
        b"\0" * 4 * MIB,
        b"\x16\x03\x01\xff\xff" + generator.randbytes(MIB),
        b"POST / HTTP/1.1\r\nContent-Length: 99999999999999999999\r\n\r\n",
        b"GET / HTTP/1.1\r\nHeader: " + b"x" * 4 * MIB,
    ]
    port_names = ["port", "client_port", "read_port", "peer_port", "status_port", "metrics_port"]
    addresses = list_addresses(cluster, ["etcd", "storage", "controller", "server", "proxy"], port_names)
    for address in addresses:
        for payload in payloads:
            assert b"200 OK" not in exchange_bytes(open_socket(address), payload), address
        with open_socket(address) as abandoned:
            abandoned.sendall(b"\0\0")
    cluster.wait_until_healthy()


def test_internal_ports_refuse_a_peer_without_a_certificate(cluster, connection):
    for address in list_addresses(cluster, ["etcd", "storage", "controller", "server"], ["port"]):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            with start_tls_without_certificate(open_socket(address)) as stream:
                # In TLS 1.3 the client learns of the refusal only when it reads.
                if not stream.recv(1):
                    raise ConnectionResetError


def test_client_port_explains_each_refusal(cluster, connection):
    [address] = list_addresses(cluster, ["server"], ["client_port"])
    assert b"invalid message length" in exchange_bytes(open_socket(address), struct.pack("!I", 2**31))
    assert b"requires TLS" in exchange_bytes(open_socket(address), STARTUP_PACKET)
    assert b"unencrypted data" in exchange_bytes(open_socket(address), SSL_REQUEST + STARTUP_PACKET)
    query = b"Q" + struct.pack("!I", 21) + b"DELETE FROM kept\0"
    assert b"expected a SASL response" in exchange_bytes(open_tls_session(address), STARTUP_PACKET + query)
