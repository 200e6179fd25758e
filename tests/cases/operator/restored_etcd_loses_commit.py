#!/usr/bin/python3
"""etcd is restored while the servers keep running, and only the writer is restarted. The volume grows before etcd's
revision has reached the one that the replicas remember, so they never learn of the new segments. Once the cluster is
healthy, the controllers stop and the replicas pause briefly. A commit is the first to write to those segments, and the
writer is killed right after its acknowledgement.

Expected: the next writer has the commit. The control omits the restore.
"""
import os
import shutil
import signal
import time

from harness import Cluster, insert_rows, run_case, wait_until

FIRST_ROW_COUNT = 2500
LAST_ROW_COUNT = 3500


def restore_etcd(cluster: Cluster, backup_age: float, is_control: bool) -> None:
    """Backs etcd up, restores it `backup_age` seconds later, and restarts the controllers, of which none is active.

    The control restarts the same processes without the restore.
    """
    members = cluster.list_names("etcd")
    cluster.stop_processes(*members)
    for name in members:
        shutil.copytree(cluster.get_directory(name), cluster.get_directory(name) + ".backup")
        cluster.start_process(name)
    cluster.check_command("status", "--wait", "45")
    time.sleep(backup_age)
    cluster.stop_processes(*members)
    for name in members:
        if not is_control:
            shutil.rmtree(cluster.get_directory(name))
            os.rename(cluster.get_directory(name) + ".backup", cluster.get_directory(name))
        cluster.remove_marker(name)
        cluster.start_process(name)
    for name in cluster.list_names("controller"):
        cluster.stop_processes(name)
        cluster.start_process(name)
    cluster.check_command("init")


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(volume_settings='segment_size = "1MiB"\ninitial_segment_count = 2')
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, 10)
    time.sleep(3)
    restore_etcd(cluster, 20, is_control)
    cluster.check_command("status", "--wait", "60")
    old_segment_count = cluster.get_status()["segment_count"]
    cluster.kill_processes("server-a1")
    cluster.start_process("server-a1")
    wait_until(lambda: cluster.get_status()["is_writable"], 30)
    with cluster.open_connection() as connection:
        insert_rows(connection, 10, FIRST_ROW_COUNT - 10)
    cluster.check_command("status", "--wait", "90")
    status = cluster.get_status()
    print(f"healthy; the volume has grown from {old_segment_count} to {status['segment_count']} segments")
    # A further segment would crash the replicas, which then read every membership at their next start.
    cluster.stop_processes(*cluster.list_names("controller"))

    replicas = [cluster.processes[name] for name in cluster.list_names("server") if name != status["writer"]]
    with cluster.open_connection() as connection:
        for replica in replicas:
            replica.send_signal(signal.SIGSTOP)
        with connection.cursor().copy("COPY ledger FROM STDIN") as copy:
            for row_id in range(FIRST_ROW_COUNT, FIRST_ROW_COUNT + LAST_ROW_COUNT):
                copy.write_row((row_id, os.urandom(500).hex()))
        cluster.kill_processes(status["writer"])
    for replica in replicas:
        replica.send_signal(signal.SIGCONT)
    if not wait_until(lambda: cluster.get_status()["is_writable"], 60):
        return f"no writer within 60 s: {cluster.get_status()['wait']}"
    with cluster.open_connection() as connection:
        row_count = connection.execute("SELECT count(*) FROM ledger").fetchone()[0]
    expected_count = FIRST_ROW_COUNT + LAST_ROW_COUNT
    if row_count == expected_count:
        return None
    cluster.kill_processes(*cluster.list_names("server"))
    for name in cluster.list_names("server") + cluster.list_names("controller"):
        cluster.start_process(name)
    is_healthy = cluster.is_healthy(30)
    with cluster.open_connection() as connection:
        final_row_count = connection.execute("SELECT count(*) FROM ledger").fetchone()[0]
    return (
        f"{expected_count} rows were acknowledged, and {row_count} remain. After a restart of all servers: "
        f"{final_row_count} rows, healthy: {is_healthy}"
    )


if __name__ == "__main__":
    run_case(find_fault)
