#!/usr/bin/python3
"""acldefault must quote an owner's name as the items of relacl do. The control uses a name that needs no quotes."""
from cases.sql.harness import Fault, run_case


def check_case(cluster, is_control):
    owner = "ledger_owner" if is_control else "ledger-owner"
    connection = cluster.open_connection()
    connection.run_query(f'CREATE ROLE "{owner}"; CREATE TABLE entries (id int); '
                         f'ALTER TABLE entries OWNER TO "{owner}"')
    items = connection.get_value("SELECT acldefault('r', relowner)::text FROM pg_class WHERE relname = 'entries'")
    connection.run_query(f'DROP TABLE entries; DROP ROLE "{owner}"')
    expected_items = ("{ledger_owner=arwdDxt/ledger_owner}" if is_control
                      else r'{"\"ledger-owner\"=arwdDxt/\"ledger-owner\""}')
    if items != expected_items:
        raise Fault(expected_items, items)


run_case(check_case)
