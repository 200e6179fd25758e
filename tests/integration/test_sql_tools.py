"""Runs ledger statements, psql, pg_dump, ORMs and JDBC's metadata calls with their defaults, and sqlsmith."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from sql_client import SqlClient, create_reference_database

DIRECTORY = Path(__file__).parent / "tool_checks"
JDBC_DRIVER = "/usr/share/java/postgresql.jar"


def list_failed_checks(*command):
    """Returns the line of each check that `command` does not report as passed."""
    result = subprocess.run(command, capture_output=True, text=True)
    assert re.search(r"^[1-9]\d* of \d+ pass$", result.stdout, re.MULTILINE), result.stdout + result.stderr
    return re.findall(r"^(?:FAIL|REFUSED|WRONG|ERROR) .*", result.stdout, re.MULTILINE)


def test_ledger_statements_pass(cluster):
    failures = list_failed_checks(sys.executable, DIRECTORY / "ledger_sql.py", cluster.dsn, "--max-tier", "2")
    assert not failures


def test_psql_and_pg_dump_pass(cluster, postgres):
    failures = list_failed_checks(sys.executable, DIRECTORY / "pg_dump_psql.py", cluster.dsn,
                                  "--reference-dsn", create_reference_database(postgres.dsn))
    assert not failures


@pytest.mark.parametrize("server", ["server-a1", "server-b1"])
def test_imported_snapshot_is_that_of_exporter(cluster, server):
    begin, table = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", server.replace("-", "_")
    dsn = cluster.get_server_dsn(server)
    with SqlClient(cluster.dsn) as writer, SqlClient(dsn) as exporter, SqlClient(dsn) as importer:
        def commit_change(text):
            writer.execute_checked(text)
            position = writer.execute_checked("SELECT hexad_last_commit_lsn()")[0][0]
            importer.execute_checked(f"SELECT hexad_wait_for_lsn({position})")

        commit_change(f"CREATE TABLE {table} (n int); INSERT INTO {table} VALUES (1)")
        identifier = exporter.execute_checked(f"{begin}; SELECT pg_export_snapshot()")[0][0]
        commit_change(f"UPDATE {table} SET n = 2")
        command = f"SET TRANSACTION SNAPSHOT '{identifier}'"
        for text, sql_state in ((f"{begin}; SELECT 1; {command}", "25001"), (f"BEGIN; {command}", "0A000"),
                                (f"{begin}; SET TRANSACTION SNAPSHOT '1'", "22023")):
            assert importer.execute_query(text).sql_state == sql_state
            importer.execute_checked("ROLLBACK")
        importer.execute_checked(f"{begin}; {command}")
        exporter.execute_checked("COMMIT")
        assert importer.execute_checked(f"SELECT n FROM {table}") == [("1",)]
        assert importer.execute_query("SET TRANSACTION READ WRITE").sql_state is not None


@pytest.mark.parametrize("name", ["sqlalchemy_alembic.py", "django_orm.py"])
def test_orm_passes(cluster, name):
    assert list_failed_checks(sys.executable, DIRECTORY / name, cluster.dsn) == []


def test_jdbc_metadata_passes(cluster):
    assert list_failed_checks("java", "-cp", JDBC_DRIVER, DIRECTORY / "JdbcMetadata.java", cluster.dsn) == []


def test_sqlsmith_crashes_no_process(cluster):
    with SqlClient(cluster.dsn) as client:
        client.execute_checked("CREATE TABLE smith (id int PRIMARY KEY, amount numeric, note text, posted date);"
                               "INSERT INTO smith SELECT n, n / 4.0, nullif(n % 3, 0), '2024-01-31' "
                               "FROM generate_series(1, 9) n")
    result = subprocess.run(["sqlsmith", f"--target={cluster.dsn}", "--seed=1", "--max-queries=1000", "--verbose"],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    # sqlsmith prints one character for each statement, which is a period for a success.
    assert re.search(r"^[eStC]*\.[.eStC]*$", result.stderr, re.MULTILINE), result.stderr
