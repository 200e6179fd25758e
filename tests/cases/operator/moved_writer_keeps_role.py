#!/usr/bin/python3
"""The writer's name moves to another host while its former process still runs, and later moves back.

Expected: each time the former process exits with status 0, and the new one can become the writer, with every row.
"""
import shutil

from harness import check_result, insert_rows, run_case, wait_until

ROWS_PER_HOST = 100


def find_fault(cluster, is_control):
    cluster.create_cluster()
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, ROWS_PER_HOST)
    name = former_name = "server-a1"
    original_table = cluster.tables[name]
    cluster.define_process(name)
    for move_number, table in enumerate([cluster.tables[name], original_table], 1):
        cluster.tables[name] = table
        check_result(cluster.write_cluster_file())
        if is_control:
            cluster.stop_processes(former_name)
        successor_name = f"{name}_move{move_number}"
        shutil.copytree(f"{cluster.admin_directory}/{name}", cluster.get_directory(successor_name))
        cluster.start_process(successor_name)
        if not wait_until(lambda: cluster.processes[former_name].poll() == 0, 40):
            exit_status = cluster.processes[former_name].poll()
            return f"expected exit status 0 of {former_name}, got {exit_status}:\n{cluster.check_command('status')}"
        if not cluster.is_healthy(90):
            return f"expected a healthy cluster after move {move_number}:\n{cluster.check_command('status')}"
        cluster.check_command("switchover", "--to", name)
        cluster.check_command("status", "--wait", "90")
        with cluster.open_connection() as connection:
            row_count = connection.execute("SELECT count(*) FROM ledger").fetchone()[0]
            if row_count != move_number * ROWS_PER_HOST:
                return f"expected {move_number * ROWS_PER_HOST} rows, got {row_count}"
            insert_rows(connection, row_count, ROWS_PER_HOST)
        former_name = successor_name
    return None


if __name__ == "__main__":
    run_case(find_fault)
