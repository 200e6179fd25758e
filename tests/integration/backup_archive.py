"""Backups as earlier builds wrote them. test_backup_upgrade.py restores each with the current build.

releases/backups/0.3.0.tar.xz was written by commit c19c3e76. Never write an archive again. To add that of a release:

    cd tests/integration; HEXAD_BINARY=PATH /usr/bin/python3 backup_archive.py releases/backups/VERSION.tar.xz

An archive holds a store with snapshots, a log and a gap, the key of that store, and what each target must yield.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from backups import get_backup_status, get_time, wait_for_backup
from harness import Cluster

EXPECTATIONS_FILE = "expectations.json"
QUERY = "SELECT count(*), sum(id), md5(string_agg(note, '' ORDER BY id)) FROM notes"


def read_state(cluster: Cluster) -> dict[str, object]:
    user_lines = cluster.run_command("user", "list").stdout.splitlines()
    with cluster.open_connection() as connection:
        return {"row": list(connection.execute(QUERY).fetchone()), "users": [line.split()[0] for line in user_lines]}


def insert_notes(cluster: Cluster, first_id: int) -> int:
    """Returns the commit's LSN."""
    with cluster.open_connection() as connection:
        series = f"generate_series({first_id}, {first_id + 199})"
        connection.execute(f"INSERT INTO notes SELECT n, 'note ' || n FROM {series} n")
        return connection.execute("SELECT hexad_last_commit_lsn()").fetchone()[0]


def write_backup(cluster: Cluster, url: str) -> dict[str, object]:
    cluster.bring_up()
    cluster.open_connection().execute("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    insert_notes(cluster, 0)
    cluster.bring_up("--backup", url)
    targets = [{"flags": {"to_lsn": insert_notes(cluster, 1000)}, "state": read_state(cluster)}]
    wait_for_backup(cluster)
    cluster.run_command("user", "create", "auditor")
    insert_notes(cluster, 2000)
    for _ in range(2):
        wait_for_backup(cluster)
    targets.append({"flags": {"to_time": get_time().isoformat()}, "state": read_state(cluster)})
    wait_for_backup(cluster)

    cluster.stop_processes("controller")
    insert_notes(cluster, 3000)
    gap_time = get_time()
    insert_notes(cluster, 4000)
    cluster.kill_processes("server")
    cluster.bring_up()
    wait_for_backup(cluster)
    cluster.open_connection().execute("DELETE FROM notes WHERE id % 3 = 0")
    targets.append({"flags": {}, "state": read_state(cluster)})
    wait_for_backup(cluster)
    cluster.bring_down()
    ranges = get_backup_status(cluster)["ranges"]
    assert len(ranges) == 2, ranges
    return {"targets": targets, "gap_time": gap_time.isoformat(), "ranges": ranges}


def write_archive(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        cluster = Cluster(directory / "cluster", nodes_per_site=2, replicas=0, proxies=0, etcd_members=3, segments=2)
        try:
            expectations = write_backup(cluster, f"file://{directory}/store")
            (directory / EXPECTATIONS_FILE).write_text(json.dumps(expectations, indent=1, default=int))
            with tarfile.open(archive, "x:xz") as output:
                output.add(cluster.directory / "admin/backup_key", "backup_key")
                for member in ("store", EXPECTATIONS_FILE):
                    output.add(directory / member, member)
        finally:
            cluster.destroy_cluster()


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]))
