"""Unmodified PostgreSQL clients, directly and through the proxy."""

import datetime
import re
import select
import subprocess
import threading
import uuid
from decimal import Decimal
from pathlib import Path

import psycopg
import psycopg2
import psycopg2.extras
import pytest
from psycopg.conninfo import conninfo_to_dict

from harness import DEFAULT_TIMEOUT_S, wait_until

pytestmark = pytest.mark.usefixtures("route")

JDBC_DRIVER = "/usr/share/java/postgresql.jar"
ALL_TYPES_COLUMNS = """(k int PRIMARY KEY, small smallint, large bigint, amount numeric(20, 4), flag boolean, note text,
    code char(3), name varchar(20), data bytea, id uuid, day date, local_time timestamp, instant timestamptz)"""
ALL_TYPES_ROW = (
    1, -7, 2**62, Decimal("-12345.6700"), True, "back\\slash 'quote' \u20ac\n", "ab ", "name", b"\x00\xff\\",
    uuid.UUID(int=2**100 + 1), datetime.date(1999, 12, 31), datetime.datetime(2024, 2, 29, 23, 59, 59, 123456),
    datetime.datetime(2024, 7, 1, 12, tzinfo=datetime.timezone(datetime.timedelta(hours=5, minutes=30))),
)


def run_client(*command, input_text=""):
    result = subprocess.run(list(map(str, command)), input=input_text, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as new_connection:
        new_connection.execute("DROP TABLE IF EXISTS t")
        yield new_connection


def test_psql_copies_files_in_and_out(cluster, connection, tmp_path):
    rows = 'k,v\n1,"comma, ""quote""\nand newline"\n2,\n3,""\n4,tab\t\\N \u00e9\n'
    (tmp_path / "in.csv").write_text(rows)
    script = rf"""
        CREATE TABLE t (k int PRIMARY KEY, v text);
        \copy t FROM '{tmp_path}/in.csv' CSV HEADER
        \copy t TO '{tmp_path}/out.txt'
        TRUNCATE t;
        \copy t FROM '{tmp_path}/out.txt'
        \copy (SELECT * FROM t ORDER BY k) TO '{tmp_path}/out.csv' CSV HEADER
        SELECT count(*), count(v) FROM t;
    """
    assert run_client("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", cluster.dsn, input_text=script) == "4|3\n"
    assert (tmp_path / "out.csv").read_text() == rows


def test_psql_survives_its_catalog_queries(cluster):
    assert run_client("psql", "-XAtq", cluster.dsn, input_text="\\dt\n\\d t\nSELECT 42;").endswith("42\n")


def test_libpq_uses_tls_with_channel_binding(cluster):
    with cluster.open_connection(channel_binding="require") as bound_connection:
        assert bound_connection.pgconn.ssl_in_use
    with cluster.open_connection(channel_binding="disable") as unbound_connection:
        assert fetch_value(unbound_connection, "SELECT 1") == 1
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        cluster.open_connection(sslmode="disable", channel_binding="disable")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.open_connection(password="wrong")


def test_asynchronous_libpq_receives_large_results(cluster, connection):
    """A client that waits on the socket hangs if libpq leaves the end of a TLS record inside OpenSSL."""
    connection.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
    connection.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [(key, "x" * 7000) for key in range(40)])
    dsn = cluster.dsn
    for row_count in range(1, 41):
        # A new connection has a small input buffer.
        with psycopg.connect(dsn) as client:
            libpq = client.pgconn
            libpq.send_query(f"SELECT * FROM t WHERE k < {row_count}".encode())
            row_counts = []
            while libpq.transaction_status == psycopg.pq.TransactionStatus.ACTIVE:
                if libpq.is_busy():
                    assert select.select([libpq.socket], [], [], DEFAULT_TIMEOUT_S)[0], f"{row_count} rows hang"
                    libpq.consume_input()
                elif result := libpq.get_result():
                    row_counts.append(result.ntuples)
            assert row_counts == [row_count]


@pytest.mark.parametrize("statement", [
    "SET LOCAL lock_timeout = 1000", "SET LOCAL lock_timeout TO DEFAULT", "SET TRANSACTION READ ONLY"])
def test_transaction_scoped_set_warns_only_outside_a_block(connection, statement):
    """As in PostgreSQL, a query string of several statements counts as a block."""
    sqlstates = []
    connection.add_notice_handler(lambda notice: sqlstates.append(notice.sqlstate))
    for query in (f"{statement}; SELECT 1", f"BEGIN; {statement}; COMMIT", f"BEGIN; COMMIT; {statement}"):
        connection.execute(query)
        assert sqlstates == [], query
    connection.execute(statement)
    assert sqlstates == ["25P01"]


def test_libpq_routes_by_role(cluster, connection):
    cluster.wait_until_healthy()
    assert fetch_value(connection, "SELECT pg_is_in_recovery()") is False
    with cluster.open_connection(target_session_attrs="standby") as replica_connection:
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            replica_connection.execute("CREATE TABLE t (k int)")


@pytest.fixture(scope="module")
def pgbench_tables(cluster):
    run_client("pgbench", "-i", cluster.dsn)


@pytest.mark.parametrize("mode", ["simple", "extended", "prepared"])
@pytest.mark.parametrize("script", ["tpcb-like", "simple-update", "select-only"])
def test_pgbench_runs_its_builtin_scripts(cluster, connection, pgbench_tables, script, mode):
    balance_query = "SELECT sum(abalance) FROM pgbench_accounts"
    initial_balance = fetch_value(connection, balance_query)
    output = run_client("pgbench", "-b", script, "-M", mode, "-c", 4, "-t", 50, cluster.dsn)
    assert "processed: 200/200" in output
    row_count, delta = connection.execute("SELECT count(*), coalesce(sum(delta), 0) FROM pgbench_history").fetchone()
    assert row_count == (0 if script == "select-only" else 200)
    assert fetch_value(connection, balance_query) == initial_balance + delta


@pytest.mark.parametrize("workload", ["oltp_write_only", "oltp_read_write"])
def test_sysbench_runs(cluster, connection, workload):
    parameters = conninfo_to_dict(cluster.get_writer_dsn())
    command = ["sysbench", workload, "--db-driver=pgsql", "--auto_inc=off", "--table-size=2000", "--threads=4"]
    command += [f"--pgsql-{name}={parameters[name]}" for name in ("host", "port", "user", "password")]
    command += [f"--pgsql-db={parameters['dbname']}"]
    run_client(*command, "prepare")
    assert re.search(r"transactions: +300 ", run_client(*command, "--events=300", "--time=0", "run"))
    assert fetch_value(connection, "SELECT count(*) FROM sbtest1") == 2000
    run_client(*command, "cleanup")


@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
def test_psycopg_round_trips_every_type(connection, placeholder):
    connection.execute(f"CREATE TABLE t {ALL_TYPES_COLUMNS}")
    null_row = (2,) + (None,) * (len(ALL_TYPES_ROW) - 1)
    for row in (ALL_TYPES_ROW, null_row):
        connection.execute(f"INSERT INTO t VALUES ({', '.join([placeholder] * len(row))})", row)
    connection.execute("SET TIME ZONE 'America/New_York'")
    for is_binary in (False, True):
        rows = connection.execute("SELECT * FROM t ORDER BY k", binary=is_binary).fetchall()
        assert rows == [ALL_TYPES_ROW, null_row]
    query = f"UPDATE t SET amount = {placeholder} WHERE k = 1 RETURNING amount"
    assert connection.execute(query, [0.1 + 0.2]).fetchone() == (Decimal("0.3000"),)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_a_float_parameter_finds_its_own_row_and_rounds_half_to_even(connection, placeholder):
    connection.execute("CREATE TABLE t (k bigint PRIMARY KEY, v bigint)")
    connection.execute("INSERT INTO t VALUES (5000000000000000, 0), (5000000000000004, 0)")
    connection.execute(f"UPDATE t SET v = {placeholder} WHERE k = {placeholder}", [20.5, 5000000000000004.0])
    connection.execute(f"INSERT INTO t VALUES ({placeholder}, {placeholder})", [5000000000000007.0, -3.5])
    rows = connection.execute("SELECT k % 10, v FROM t").fetchall()
    assert rows == [(0, 0), (4, 20), (7, -4)]


@pytest.mark.parametrize("name", ["staging", "postgres", "HEXAD"])
def test_an_unknown_database_is_refused(cluster, name):
    with pytest.raises(psycopg.OperationalError, match=f'database "{name}" does not exist'):
        psycopg.connect(cluster.dsn, dbname=name)


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-be", "latin-1"])
@pytest.mark.parametrize("text", ["k,gr\u00f6\u00dfe\r\n1,a\r\n", "k,gr\u00f6\u00dfe"])
def test_copy_validates_a_skipped_header(connection, encoding, text):
    connection.execute("CREATE TABLE t (k int, v text)")
    with pytest.raises(psycopg.errors.CharacterNotInRepertoire, match="to UTF-8"):
        with connection.cursor().copy("COPY t FROM STDIN CSV HEADER") as copy:
            copy.write(text.encode(encoding))


@pytest.mark.parametrize("text", ["id,v\r\n1,a\r\n2,b\r\n", '"id","v"\n1,a\n'])
@pytest.mark.parametrize("encoding, header, expected_error", [
    ("utf-16-le", "true", "Convert it to UTF-8"),
    ("utf-32-le", "true", "Convert it to UTF-8"),
    ("utf-16-be", "match", "the input is empty"),
])
def test_psql_copy_without_byte_order_mark_is_refused(cluster, connection, tmp_path, text, encoding, header,
                                                      expected_error):
    connection.execute("CREATE TABLE t (id int, v text)")
    (tmp_path / "in.csv").write_bytes(text.encode(encoding))
    command = ["psql", "-X", cluster.dsn, "-c", rf"\copy t FROM '{tmp_path}/in.csv' (FORMAT csv, HEADER {header})"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT_S)
    assert result.returncode == 1 and expected_error in result.stderr


@pytest.mark.parametrize("text", ["", "k\n", "k,v"])
def test_copy_accepts_a_file_without_rows(connection, text):
    connection.execute("CREATE TABLE t (k int, v text)")
    cursor = connection.cursor()
    with cursor.copy("COPY t FROM STDIN CSV HEADER") as copy:
        copy.write(text)
    assert cursor.rowcount == 0


def test_psycopg_pipelines_and_nests_transactions(connection):
    connection.execute("CREATE TABLE t (k int PRIMARY KEY)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.cursor().executemany("INSERT INTO t VALUES (%s)", [(k % 50,) for k in range(100)])
    with connection.transaction():
        connection.cursor().executemany("INSERT INTO t VALUES (%s)", [(k,) for k in range(5000)])
        with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
            connection.execute("DELETE FROM t WHERE k > 0")
            connection.execute("INSERT INTO t VALUES (0)")
    connection.autocommit = False
    connection.execute("DELETE FROM t", prepare=True)
    connection.rollback()
    assert fetch_value(connection, "SELECT count(*) FROM t") == 5000


def test_psycopg_copies_and_aborts_a_copy(connection):
    connection.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
    rows = [(k, f"tab\t{k}") for k in range(20_000)]
    with pytest.raises(psycopg.errors.QueryCanceled), connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row(rows[0])
        raise ValueError("abort")
    with connection.cursor().copy("COPY t FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    with connection.cursor().copy("COPY t TO STDOUT") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == rows


def test_psycopg_cancels_a_lock_wait(cluster, connection):
    connection.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    finished = threading.Event()
    with cluster.open_connection() as holder, holder.transaction():
        holder.execute("DELETE FROM t")
        canceller = threading.Thread(target=wait_until, args=(lambda: connection.cancel() or finished.is_set(), "done"))
        canceller.start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("DELETE FROM t")
        finished.set()
        canceller.join()
    assert fetch_value(connection, "SELECT count(*) FROM t") == 0


def test_psycopg2_runs(cluster, connection, tmp_path):
    connection.execute(f"CREATE TABLE t {ALL_TYPES_COLUMNS}")
    old_connection = psycopg2.connect(cluster.dsn)
    psycopg2.extras.register_uuid(conn_or_curs=old_connection)
    with old_connection, old_connection.cursor() as cursor:
        psycopg2.extras.execute_values(cursor, "INSERT INTO t VALUES %s", [ALL_TYPES_ROW])
        psycopg2.extras.execute_batch(cursor, "INSERT INTO t (k) VALUES (%s)", [(2,), (3,)])
        with (tmp_path / "rows").open("w+") as file:
            cursor.copy_to(file, "t")
            cursor.execute("DELETE FROM t")
            file.seek(0)
            cursor.copy_from(file, "t")

    old_connection.set_session(isolation_level="REPEATABLE READ", readonly=True)
    with pytest.raises(psycopg2.errors.ReadOnlySqlTransaction), old_connection, old_connection.cursor() as cursor:
        cursor.execute("SELECT * FROM t ORDER BY k")
        assert cursor.rowcount == 3
        row = tuple(bytes(item) if isinstance(item, memoryview) else item for item in cursor.fetchone())
        assert row == ALL_TYPES_ROW
        cursor.execute("DELETE FROM t")
    old_connection.reset()
    old_connection.close()


def test_jdbc_runs(cluster, connection):
    cluster.wait_until_healthy()
    parameters = conninfo_to_dict(cluster.dsn)
    # In reverse, so that the driver must skip the replicas.
    hosts, ports = parameters["host"].split(","), parameters["port"].split(",")
    addresses = reversed([f"{host}:{port}" for host, port in zip(hosts, ports)])
    url = f"jdbc:postgresql://{','.join(addresses)}/{parameters['dbname']}?targetServerType=primary"
    program = Path(__file__).with_name("JdbcClient.java")
    run_client("java", "-ea", "-cp", JDBC_DRIVER, program, url, parameters["user"], parameters["password"])
    assert fetch_value(connection, "SELECT count(*) FROM t") == 101
