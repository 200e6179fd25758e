#!/usr/bin/python3
"""A process that cannot start a thread must keep working.

Steps: set RLIMIT_NPROC of every server, storage node, proxy and controller to 1, which acts like a full pids cgroup.
Then log in for the first time, write enough for page files, kill the writer, and finally kill etcd.
Expected: every login and commit succeeds, and no limited process exits.
Got: the first TLS login hung, a node exited when io_uring could start no worker, the promoted replica aborted, and so
did every process once etcd was down.
"""
import contextlib
import os
import pathlib
import resource
import shutil
import tempfile
import time

import psycopg

import harness

NOBODY = 65534
# A process reads its file again once it has failed to reach etcd for up to this long.
ETCD_OUTAGE_S = 17


def drop_root(binary, cleanup):
    """RLIMIT_NPROC does not apply to root, so this continues as nobody. Returns a readable copy of `binary`."""
    if os.getuid() != 0:
        return binary
    directory = tempfile.mkdtemp(prefix="hexad-case-", dir="/var/tmp")
    cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
    binary = shutil.copy(binary, directory)
    os.chown(directory, NOBODY, NOBODY)
    os.chdir(directory)
    os.environ["HOME"] = directory
    os.setgroups([])
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    return binary


def is_running(process_id):
    with contextlib.suppress(OSError):
        return pathlib.Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    return False


def insert_rows(dsn, first_id, row_count):
    with psycopg.connect(dsn, autocommit=True, connect_timeout=20) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS payments (id bigint PRIMARY KEY, memo text)")
        harness.copy_rows(connection, "payments", row_count,
                          lambda index: f"{first_id + index}\t{os.urandom(200).hex()}\n", 1000)


def run_steps(cluster, process_ids):
    direct_dsn, proxy_dsn = cluster.format_dsn(), cluster.format_dsn("--proxy")
    for process_id in process_ids.values():
        resource.prlimit(process_id, resource.RLIMIT_NPROC, (1, 1))
    insert_rows(direct_dsn, 0, 30_000)
    if not harness.wait_until(lambda: any(cluster.directory.glob("storage-*/data/pages-*")), 60):
        raise TimeoutError("no node has written a page file")
    writer_name = next(name for name in process_ids if name.startswith("server"))
    del process_ids[writer_name]
    cluster.run_command("local", "kill", writer_name)

    def try_insert():
        with contextlib.suppress(psycopg.OperationalError):
            insert_rows(proxy_dsn, time.time_ns(), 1)
            return True
        return False

    if not harness.wait_until(try_insert, 60, interval=0.2):
        raise TimeoutError("the replica has not become the writer")
    cluster.run_command("local", "kill", "etcd")
    time.sleep(ETCD_OUTAGE_S)
    insert_rows(direct_dsn, -1, 1)


def find_fault(binary, _):
    with contextlib.ExitStack() as cleanup:
        binary = drop_root(binary, cleanup)
        cluster = cleanup.enter_context(
            harness.start_cluster(binary, replica_count=1, settings={"storage.redo_memory": "8MiB"}))
        process_ids = {path.parent.name: int(path.read_text().split()[0])
                       for path in sorted(cluster.directory.glob("*/pid")) if not path.parent.name.startswith("etcd")}
        faults = []
        try:
            run_steps(cluster, process_ids)
        except (psycopg.Error, TimeoutError) as error:
            faults.append(str(error))
        faults += [f"{name} has exited: {cluster.read_log(name).splitlines()[-2:]}"
                   for name, process_id in process_ids.items() if not is_running(process_id)]
        return "\n".join(faults) or None


if __name__ == "__main__":
    harness.run_case(find_fault)
