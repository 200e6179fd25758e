#!/usr/bin/python3
"""With the newest log objects missing, `backup verify` and a restore without a target succeed, and commits are absent.

Usage: restore_ignores_missing_newest_objects.py BINARY [control]. The control deletes no object.
The case passes if either command reports the loss. The source's archivers, which know the newest log number, run on.
"""
import shutil
from contextlib import ExitStack
from pathlib import Path

from cases.support.script import print_log, run_case
from integration.harness.cluster_directory import SetupError, create_data_directory
from small_cluster import create_cluster, wait_for_backup

COUNT_QUERY = "SELECT count(*) FROM payments"


def find_fault(is_control):
    with ExitStack() as stack:
        directory = Path(create_data_directory("hexad_store_"))
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        url = f"file://{directory}/store"
        source = stack.enter_context(create_cluster(backup=url))
        connection = source.open_connection()
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (0)")
        wait_for_backup(source)
        older_files = set(directory.glob("store/*/log/*"))
        connection.execute("INSERT INTO payments SELECT generate_series(1, 99)")
        wait_for_backup(source)
        source.run_local("kill", "server")
        source.run_local("pause", "controller")  # Keeps the archiver from writing between the listing and the deletion.
        newest_files = sorted(set(directory.glob("store/*/log/*")) - older_files)
        if not is_control:
            print_log("deleting", [file.name for file in newest_files])
            for file in newest_files:
                file.unlink()
        source.run_local("resume", "controller")
        verification = source.run_command("backup", "verify", check=False)
        print_log(verification.stdout, verification.stderr)
        try:
            restored = stack.enter_context(create_cluster(replicas=0, timeout=40, restore_from=url,
                                                          backup_key=source.directory / "admin/backup_key"))
        except SetupError as error:
            if is_control or "missing" not in str(error):
                raise
            return None
        row_count = restored.try_statement(COUNT_QUERY)
        if row_count != 100 and verification.returncode == 0:
            return f"expected row_count=100 or an error, got row_count={row_count}, and `backup verify` exited with 0"


run_case(find_fault)
