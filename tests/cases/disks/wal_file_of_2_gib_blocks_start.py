#!/usr/bin/python3
"""A node that cannot create files grows one WAL file to 2 GiB and exits. It then exits at every start,
also on a sound disk.

Usage: wal_file_of_2_gib_blocks_start.py BINARY [control] (as root, for tmpfs mounts; needs about 10 GiB of memory)
Another program takes every free inode of one node's file system during 2.3 GB of redo. In the control it takes none.
"""
import contextlib
import os
import shutil
import time

from harness import NODES, Fault, print_log, run_case

FAULTY_NODE = "storage-c2"
INODE_COUNT = 1000
EXIT_MESSAGE = "storage node stops"


def exhaust_inodes(directory):
    with contextlib.suppress(OSError):
        for index in range(INODE_COUNT):
            os.mknod(f"{directory}/{index}")


def check_case(cluster, is_control):
    cluster.start(redo_memory="4GiB", disk_reserve="64MiB", max_redo_age="1s")
    cluster.mount_disks(NODES, f"size=8g,nr_inodes={INODE_COUNT}")
    filler_directory = f"{cluster.get_data_directory(FAULTY_NODE)}/other_program"
    os.mkdir(filler_directory)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE documents (id bigint PRIMARY KEY, body bytea)")
        connection.execute("INSERT INTO documents VALUES (1, NULL)")
        time.sleep(3)
        if not is_control:
            exhaust_inodes(filler_directory)
        for _ in range(2300):
            connection.execute("UPDATE documents SET body = %b WHERE id = 1", [os.urandom(1_000_000)])
    time.sleep(3)
    largest_wal_bytes = max(map(os.path.getsize, cluster.list_files(FAULTY_NODE, "wal-*")))
    print_log(f"largest_wal_bytes={largest_wal_bytes} exit_count={cluster.read_log(FAULTY_NODE).count(EXIT_MESSAGE)}")
    shutil.rmtree(filler_directory)

    for _ in range(2):
        cluster.run_command("local", "kill", FAULTY_NODE, check=False)
        cluster.run_command("local", "start", FAULTY_NODE, check=False)
        if cluster.is_healthy(25):
            return
    exit_lines = [line for line in cluster.read_log(FAULTY_NODE).splitlines() if EXIT_MESSAGE in line]
    cluster.print_disks("\n".join(exit_lines), [FAULTY_NODE])
    raise Fault(
        f"expected {FAULTY_NODE} to start once inodes are free, got two failed starts with "
        f"largest_wal_bytes={largest_wal_bytes}: {exit_lines[-1:]}"
    )


run_case(check_case, needs_mounts=True)
