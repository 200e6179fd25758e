#!/usr/bin/python3
"""The runbook's replacement of a lost site, after an attempt to give the site another name.

Expected: `init` refuses the other name and changes no file. Under the old name, every segment returns to six copies
with every row, and the new site's processes survive the loss of another site.
"""
import pathlib
import shutil

from harness import check_result, insert_rows, run_case, wait_until

ROW_COUNT = 3000


def read_generated_files(cluster):
    return {path: path.read_bytes() for path in pathlib.Path(cluster.admin_directory).glob("*/*")}


def find_fault(cluster, is_control):
    cluster.create_cluster(nodes_per_site=3, members_per_site=3)
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, ROW_COUNT)
    lost_names = [name for name in cluster.tables if "-c" in name]
    cluster.kill_processes(*lost_names)
    for name in lost_names:
        shutil.rmtree(cluster.get_directory(name))
        cluster.define_process(name)

    tables, files = cluster.tables, read_generated_files(cluster)
    cluster.tables = {name: table.replace('site = "c"', 'site = "d"') for name, table in tables.items()}
    results = [cluster.write_cluster_file(), cluster.run_command("member", "replace", "etcd-c1")]
    if any("sites a, b, d" not in result.stderr for result in results) or read_generated_files(cluster) != files:
        return f"expected a refusal of site d that changes no file, got {[result.stderr for result in results]}"

    cluster.tables = tables
    check_result(cluster.write_cluster_file())
    for name in cluster.list_names("etcd-c"):
        cluster.check_command("member", "replace", name)
    cluster.deploy_processes(*lost_names)
    if not wait_until(lambda: not cluster.get_status()["unhealthy_etcd_members"], 90):
        return "expected nine healthy etcd members within 90 s"
    for kind in ("etcd", "controller", "server"):
        for name in sorted(set(cluster.list_names(kind)) - set(lost_names), reverse=True):
            cluster.stop_processes(name)
            cluster.deploy_processes(name)
            if kind == "etcd" and not wait_until(lambda: not cluster.get_status()["unhealthy_etcd_members"], 60):
                return f"expected {name} to be healthy within 60 s of its restart"
    if not cluster.is_healthy(90):
        return f"expected a healthy cluster within 90 s, got {cluster.check_command('status', '--nodes')}"
    cluster.check_command("verify")

    cluster.kill_processes(*[name for name in cluster.tables if "-a" in name])
    if not wait_until(lambda: cluster.get_status()["is_writable"], 60):
        return "expected writes within 60 s of the loss of site a"
    with cluster.open_connection() as connection:
        insert_rows(connection, ROW_COUNT, 1)
        row_count = connection.execute("SELECT count(*) FROM ledger").fetchone()[0]
    return None if row_count == ROW_COUNT + 1 else f"expected {ROW_COUNT + 1} rows, got {row_count}"


if __name__ == "__main__":
    run_case(find_fault)
