"""After `hexad local up --backup NEW_URL`, the new backup is reported as restorable but lacks snapshots."""
# xfail: known issue
from backup_support import create_cluster, create_store_directory, get_backup_status, query_restore, wait_for_backup
from cases.support.script import print_log, run_case

ROW_COUNT = 20_000


def find_fault(is_control):
    with create_store_directory() as directory:
        old_url, new_url = f"file://{directory}/old", f"file://{directory}/new"
        with create_cluster(backup=old_url, segment_size="1MiB", segments=12) as source:
            source.open_connection().execute(
                f"CREATE TABLE items (id int PRIMARY KEY, note text);"
                f"INSERT INTO items SELECT n, repeat(md5(n::text), 8) FROM generate_series(1, {ROW_COUNT}) n")
            wait_for_backup(source)
            if is_control:
                source.run_local("down")
            source.run_local("up", "--backup", new_url)
            wait_for_backup(source)
            status = get_backup_status(source)
            print_log("backup status:", status["ranges"], "problem:", repr(status["problem"]))
            verification = source.run_command("backup", "verify", check=False)
            print_log("backup verify:", (verification.stdout + verification.stderr)[:600])
            source.run_local("down")
            result = query_restore(source, new_url, "SELECT count(*) FROM items")
    if result != ROW_COUNT:
        return f"expected row_count={ROW_COUNT} from the backup that `hexad backup status` reported, got {result}"


run_case(find_fault)
