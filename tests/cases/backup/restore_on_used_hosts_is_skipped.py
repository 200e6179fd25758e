"""A restore that is deployed to hosts with data directories is skipped silently, and the cluster is healthy."""
# xfail: known issue
import os
import shutil

import psycopg

from backup_support import create_store_directory, wait_for_backup
from cases.support.deployed_cluster import DeployedCluster
from cases.support.script import check_setup, print_log, run_case

SETTINGS = ('[defaults.storage]\nredo_memory = "32MiB"\n[defaults.server]\ncache_size = "64MiB"\n'
            "session_thread_count = 2\nnetwork_thread_count = 1\nread_thread_count = 1\n")


def find_fault(is_control):
    with create_store_directory() as directory, DeployedCluster() as cluster:
        url = f"file://{directory}/store"
        cluster.settings = f'[backup]\nurl = "{url}"\n{SETTINGS}'
        cluster.define_processes()
        cluster.start_cluster()
        password = cluster.check_command("user", "create", "payments").strip()
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        wait_for_backup(cluster)
        connection.execute("INSERT INTO orders VALUES (1), (2), (3)")
        lsn = connection.execute("SELECT hexad_last_commit_lsn()").fetchone()[0]
        connection.execute("DELETE FROM orders")
        wait_for_backup(cluster)
        for kind in ("server", "controller", "storage", "etcd"):
            cluster.stop_processes(*cluster.list_names(kind))

        # The restore gets a new directory, with the same cluster file.
        source_directory = directory / "source"
        shutil.move(cluster.admin_directory, source_directory)
        os.mkdir(cluster.admin_directory)
        shutil.copy(source_directory / "cluster.toml", cluster.admin_directory)
        output = cluster.check_command("init", "--restore-from", url, "--to-lsn", lsn,
                                       "--backup-key", source_directory / "admin/backup_key")
        print_log(output.splitlines()[0])
        if is_control:
            for name in cluster.tables:
                shutil.rmtree(cluster.get_directory(name))
        cluster.deploy_processes(*cluster.tables)
        is_healthy = cluster.is_healthy(45)
        print_log(cluster.get_status_text())
        check_setup(is_healthy or not is_control, "expected the restore on empty hosts to finish")
        if not is_healthy:
            return None
        with psycopg.connect(cluster.format_dsn(), user="payments", password=password) as connection:
            row_count = connection.execute("SELECT count(*) FROM orders").fetchone()[0]
    if row_count != 3:
        return f"expected row_count=3 at LSN {lsn} or a refusal, got a healthy cluster with row_count={row_count}"


run_case(find_fault)
