"""A cluster that is put back to a cold copy of its directory continues the backup of the abandoned history."""
# xfail: known issue
import shutil
import subprocess

from backup_support import create_cluster, create_store_directory, get_backup_status, query_restore, wait_for_backup
from cases.support.script import print_log, run_case

KEPT_TABLES = [f"kept_{index}" for index in range(150)]
KEPT_ROW_COUNT = " + ".join(f"(SELECT count(*) FROM {table})" for table in KEPT_TABLES)
QUERY = f"SELECT ({KEPT_ROW_COUNT}) || ' kept rows, ' || (SELECT count(*) FROM abandoned) || ' abandoned rows'"


def insert_rows(cluster, tables):
    with cluster.open_connection(timeout=120) as connection:
        for row_id, table in enumerate(tables):
            connection.execute(f"INSERT INTO {table} VALUES (%s)", [row_id])


def find_fault(is_control):
    with create_store_directory() as directory:
        url, cold_copy = f"file://{directory}/store", directory / "cold_copy"
        with create_cluster(backup=url, replicas=0) as source:
            source.open_connection().execute(
                "".join(f"CREATE TABLE {table} (id int PRIMARY KEY);" for table in ["abandoned", *KEPT_TABLES]))
            source.run_local("down")
            subprocess.run(["cp", "-a", source.directory, cold_copy], check=True)
            if not is_control:
                source.run_local("up")
                insert_rows(source, ["abandoned"] * 60)
                source.run_local("down")
            # As after a reboot, the restart markers are gone.
            source.run_local("kill", "--power-loss", "all", check=False)
            shutil.rmtree(source.directory)
            subprocess.run(["cp", "-a", cold_copy, source.directory], check=True)
            source.run_local("start", "all")
            insert_rows(source, KEPT_TABLES)
            wait_for_backup(source)
            expected = source.try_statement(QUERY)
            status = get_backup_status(source)
            print_log("backup status: gap_count", status["gap_count"], "problem", repr(status["problem"]))
            verification = source.run_command("backup", "verify", check=False)
            print_log("backup verify:", (verification.stdout + verification.stderr)[:400])
            source.run_local("down")
            # A fix may begin a second archive directory.
            archive_directory = max((directory / "store").glob("*/log"), key=lambda path: path.stat().st_mtime).parent
            result = query_restore(source, f"{url}/{archive_directory.name}", QUERY)
    if result != expected:
        return f"expected {expected!r} as in the source, got {result!r}"


run_case(find_fault)
