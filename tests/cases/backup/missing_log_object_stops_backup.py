"""If the controllers restart after a log object has gone missing, the backup never continues."""
from backup_support import (create_cluster, create_store_directory, get_backup_status, get_time, is_restorable,
                            wait_for_backup)
from cases.support.script import print_log, run_case, wait_until

# Two collection periods, of 15 s each, make a missing object a gap.
RETENTION = "120s"
TIMEOUT_SECONDS = 60


def find_fault(is_control):
    with create_store_directory() as directory:
        with create_cluster([f"backup.retention={RETENTION}"], backup=f"file://{directory}/store") as cluster:
            cluster.open_connection().execute("CREATE TABLE items (id int PRIMARY KEY)")
            for _ in range(3):
                wait_for_backup(cluster)
            cluster.run_local("stop", "server")
            missing_file = sorted(directory.glob("store/*/log/*[0-9]"))[-2]
            print_log("deleting", missing_file.name, "with catalogs",
                      [p.name for p in directory.glob("store/*/catalogs/*")])
            missing_file.unlink()
            if not is_control:
                cluster.run_local("stop", "controller")
            cluster.run_local("start", "all")
            cluster.open_connection(timeout=60).execute("INSERT INTO items VALUES (1)")
            commit_time = get_time()
            if not wait_until(lambda: is_restorable(cluster, commit_time), TIMEOUT_SECONDS, 1):
                return (f"expected a gap and a new restorable point within {TIMEOUT_SECONDS} s, "
                        f"got {get_backup_status(cluster)}")


run_case(find_fault)
