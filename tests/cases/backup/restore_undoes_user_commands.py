"""The end of a restore must not undo a `hexad user password` that has succeeded."""
import json
import re
from datetime import datetime, timezone

from cases.support.local_cluster import LocalCluster, format_up_arguments
from cases.support.script import check_setup, print_log, require_condition, run_case

SETTINGS = ["storage.redo_memory=32MiB", "storage.page_cache_size=8MiB"]
FLAGS = {"nodes_per_site": 2, "replicas": 0, "proxies": 0, "etcd_members": 3, "cache_size": "64MiB"}
COUNT_QUERY = "SELECT count(*) FROM payments"


def is_restorable(cluster, target_time):
    latest_time = json.loads(cluster.run_command("backup", "status", "--json").stdout)["latest_time"]
    return latest_time is not None and datetime.fromisoformat(latest_time) > target_time


def read_password(cluster):
    return (cluster.directory / "admin/password").read_text().strip()


def has_writer(cluster):
    return cluster.get_status_text().split()[:2] == ["Writes", "accepted"]


def check_restore(source, url, restored, is_control):
    cluster_file = (source.directory / "cluster.toml").read_text()
    (restored.directory / "cluster.toml").write_text(re.sub(r"\[backup\][^\[]*", "", cluster_file))
    restored.run_command("init", "--restore-from", url, "--backup-key", source.directory / "admin/backup_key")
    # Without storage nodes the restore stays unfinished, as a large one does for hours.
    restored.run_local("start", "etcd", "controller")
    is_changed = False
    if not is_control:
        result = None

        def has_outcome():
            nonlocal result
            result = restored.run_command("user", "password", "hexad", check=False)
            return result.returncode == 0 or "etcd has no volume" in result.stderr

        require_condition("a changed password or a refusal", has_outcome)
        is_changed = result.returncode == 0
    restored.run_local("start", "all")
    require_condition("an open volume", lambda: has_writer(restored))
    if not is_changed:
        restored.run_command("user", "password", "hexad")
    restored.run_local("down")
    restored.run_local("start", "all")
    require_condition("an open volume", lambda: has_writer(restored))

    restored.dsn = restored.format_dsn()
    new_result = restored.try_statement(COUNT_QUERY)
    old_result = restored.try_statement(COUNT_QUERY, password=read_password(source))
    print_log(f"new password: {new_result}; the source's password: {old_result}")
    check_setup(1 in (new_result, old_result), "expected one password to read row_count=1")
    if new_result != 1 or old_result == 1:
        return "after `hexad user password hexad`, the source's password logs in, or the new one does not"


def find_fault(is_control):
    source = LocalCluster()
    url = f"file://{source.directory}/store"
    source.up_arguments = format_up_arguments(SETTINGS, backup=url, **FLAGS)
    with source:
        source.open_connection().execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
        commit_time = datetime.now(timezone.utc)
        require_condition("a current backup", lambda: is_restorable(source, commit_time))
        source.run_local("down")
        restored = LocalCluster()
        try:
            return check_restore(source, url, restored, is_control)
        finally:
            restored.destroy_cluster()


run_case(find_fault)
