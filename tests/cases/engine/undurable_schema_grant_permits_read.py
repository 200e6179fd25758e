#!/usr/bin/python3
"""A prepared statement must not reveal a table's contents through a GRANT on a schema that is not durable.

The session first runs the statement in a transaction that it rolls back. The control omits that transaction.
"""
import os
import signal
import threading
import time

from cases.sql.harness import SYNC, Fault, encode_bind, encode_execute, encode_parse, run_case
from cases.support.script import check_setup, pause_process

REPLY_TIMEOUT_SECONDS = 3


def check_read(cluster, is_control):
    administrator, app = cluster.open_connection(), cluster.open_connection()
    administrator.run_query("""CREATE SCHEMA vault; CREATE TABLE vault.cards (number text PRIMARY KEY);
                               INSERT INTO vault.cards VALUES ('4111');
                               CREATE ROLE app; GRANT ALL ON vault.cards TO app""")
    administrator.run_query("SELECT * FROM vault.cards")
    app.send_messages(encode_parse("probe", "DELETE FROM vault.cards WHERE number = $1"), SYNC)
    app.read_result()
    app.run_query("SET ROLE app")
    check_setup(app.run_query("TABLE vault.cards", check=False).sqlstate == "42501", "the role can already read")

    pids = [cluster.get_pid(node) for node in cluster.list_names("storage")]
    for pid in pids:
        pause_process(pid)
    results = []

    def delete_card(number):
        app.send_messages(encode_bind("", "probe", [number]), encode_execute(""), SYNC)
        return app.read_result(check=False)

    def probe_cards():
        if not is_control:
            app.run_query("BEGIN")
            delete_card("4111")
            app.run_query("ROLLBACK")
        results.append(delete_card("5500"))

    reader = threading.Thread(target=probe_cards, daemon=True)
    try:
        administrator.send_messages(encode_parse("", "GRANT USAGE ON SCHEMA vault TO app"), encode_bind("", "", []),
                                    encode_execute(""), SYNC)
        time.sleep(0.2)
        reader.start()
        reader.join(REPLY_TIMEOUT_SECONDS)
        early_results = [result for result in results if not result.sqlstate]
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    reader.join(30)
    if early_results:
        raise Fault("no result before the GRANT is durable", early_results)


run_case(check_read)
