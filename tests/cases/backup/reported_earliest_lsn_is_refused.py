"""Once retention applies, `hexad backup status` reports a range of LSNs whose start cannot be restored."""
# xfail: known issue
import time

from backup_support import create_cluster, create_store_directory, get_backup_status, query_restore, wait_for_backup
from cases.support.script import print_log, run_case


def find_fault(is_control):
    with create_store_directory() as directory:
        url = f"file://{directory}/store"
        with create_cluster([f"backup.retention={'1h' if is_control else '10s'}"], backup=url, replicas=0) as source:
            source.open_connection().execute("CREATE TABLE items (id int)")
            time.sleep(20)
            wait_for_backup(source)
            source.run_local("down")
            print_log(source.run_command("backup", "status").stdout)
            lsn = get_backup_status(source)["earliest_lsn"]
            result = query_restore(source, url, "SELECT 1", to_lsn=lsn)
    if result != 1:
        return f"expected a restore to earliest_lsn={lsn}, got {result}"


run_case(find_fault)
