#!/usr/bin/python3
"""On a replica, a READ COMMITTED statement returns the rows of its Parse, after another session has read newer ones.

Usage: replica_statement_reads_snapshot_of_its_parse.py BINARY [control]. The control adds no column.
"""
from cases.support.script import check_setup, require_condition
from cases.support.sql_sessions import run_case, run_statement, start_cluster
from integration.harness.protocol_client import ProtocolClient, encode_bind, encode_execute, encode_parse


def find_fault(binary, is_control):
    with start_cluster(binary, replica_count=1) as cluster:
        writer = cluster.open_connection()
        writer.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
        servers = {name: cluster.open_connection(server=name) for name in ("server-a1", "server-b1")}
        replica_names = [name for name in servers if servers[name].execute("SELECT pg_is_in_recovery()").fetchone()[0]]
        check_setup(len(replica_names) == 1, f"expected one replica, got {replica_names}")
        observer = servers[replica_names[0]]

        def wait_for_rows(expected_rows):
            require_condition(f"{expected_rows} on the replica",
                              lambda: run_statement(observer, "SELECT * FROM accounts") == expected_rows)

        observer.prepare_threshold = None
        wait_for_rows([(1, 100)])
        with ProtocolClient.connect_to_dsn(cluster.format_dsn("--server", replica_names[0])) as reader:
            reader.run_query("BEGIN")
            reader.run_messages(encode_parse("read_accounts", "SELECT * FROM accounts"))
            writer.execute("UPDATE accounts SET balance = 0")
            wait_for_rows([(1, 0)])
            if not is_control:
                writer.execute("ALTER TABLE accounts ADD note text")
                wait_for_rows([(1, 0, None)])
            result = reader.run_messages(encode_bind("", "read_accounts"), encode_execute(""), check=False)
    if result.sqlstate is None and result.rows[0][1] != "0":
        return f"the replica had shown balance 0, and a later Bind and Execute on it returned {result.rows}"
    return None


run_case(find_fault)
