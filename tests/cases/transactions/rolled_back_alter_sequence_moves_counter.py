#!/usr/bin/python3
"""After the rollback of an ALTER SEQUENCE, the counter keeps a value that only the discarded options allow.

Usage: rolled_back_alter_sequence_moves_counter.py BINARY [control]. The control draws no value in the transaction.
"""
from cases.support.sql_sessions import run_case, run_statement, start_cluster


def find_fault(binary, is_control):
    with start_cluster(binary) as cluster:
        connection = cluster.open_connection()

        def draw_values(name, count):
            return [connection.execute("SELECT nextval(%s)", [name]).fetchone()[0] for _ in range(count)]

        def roll_back_change(name, options):
            with connection.transaction(force_rollback=True):
                connection.execute(f"ALTER SEQUENCE {name} {options}")
                draw_values(name, 0 if is_control else 3)

        connection.execute("CREATE SEQUENCE unbounded; CREATE SEQUENCE bounded MAXVALUE 6")
        faults = []
        used_values = draw_values("unbounded", 5)
        roll_back_change("unbounded", "MAXVALUE 6 CYCLE")
        if (value := draw_values("unbounded", 1)[0]) in used_values:
            faults.append(f"a sequence without CYCLE returned {value} again")
        draw_values("bounded", 5)
        roll_back_change("bounded", "MAXVALUE 100")
        # The second statement is the one that pg_dump writes.
        for statement in ("ALTER SEQUENCE bounded CYCLE", "SELECT setval('bounded', last_value, true) FROM bounded"):
            if str(result := run_statement(connection, statement)).startswith("22"):
                faults.append(f"{statement}: expected success, got {result}")
        return "\n".join(faults)


run_case(find_fault)
