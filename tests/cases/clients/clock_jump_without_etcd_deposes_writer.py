#!/usr/bin/python3
"""While etcd and a site are down, a jump of the writer's clocks by 3 s makes it step down, although four copies answer.

Needs `cc`, for a library that offsets clock_gettime. The control leaves out the jumps.
"""
import contextlib
import os
import struct
import subprocess
import threading
import time

import psycopg

import harness

JUMP_S = 3
JUMP_COUNT = 90
CLIENT_COUNT = 4
LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* offset_s;
__attribute__((constructor)) static void MapOffset(void) {
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* result) {
  int status = syscall(SYS_clock_gettime, clock, result);
  if (offset_s && (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME)) result->tv_sec += *offset_s;
  return status;
}
"""


def try_commit(dsn: str) -> bool:
    try:
        with psycopg.connect(dsn, autocommit=True) as connection:
            connection.execute("INSERT INTO payments VALUES (1)")
        return True
    except psycopg.Error:
        return False


def insert_until_disconnected(connection: psycopg.Connection) -> None:
    while not connection.closed:
        with contextlib.suppress(psycopg.Error):
            connection.execute("INSERT INTO payments VALUES (2)")


def restart_writer_with_clock_offset(cluster: harness.Cluster) -> int:
    """Returns the descriptor of the file that holds the clock offset of server-a1."""
    library_path, offset_path = cluster.directory / "clock_offset.so", cluster.directory / "clock_offset"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=LIBRARY_SOURCE, text=True,
                   check=True)
    offset_path.write_bytes(struct.pack("q", 0))
    cluster.run_command("local", "kill", "server-a1")
    subprocess.run([cluster.binary, "local", "start", "server-a1", "--dir", cluster.directory], check=True,
                   env=os.environ | {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_FILE": str(offset_path)})
    cluster.run_command("status", "--wait", "60")
    cluster.run_command("switchover", "--to", "server-a1")
    return os.open(offset_path, os.O_WRONLY)


def find_fault(binary: str, is_control: bool) -> str | None:
    with harness.start_cluster(binary, replica_count=2) as cluster:
        dsn = cluster.format_dsn()
        offset_descriptor = restart_writer_with_clock_offset(cluster)
        cluster.open_connection().execute("CREATE TABLE payments (amount int)")
        for _ in range(CLIENT_COUNT):
            threading.Thread(target=insert_until_disconnected, args=[cluster.open_connection()], daemon=True).start()
        cluster.run_command("local", "kill", "etcd", "storage-c1", "storage-c2")
        time.sleep(3)
        if not try_commit(dsn):
            raise harness.SetupError("expected server-a1 to commit without etcd")
        for jump_number in range(1, JUMP_COUNT + 1):
            os.pwrite(offset_descriptor, struct.pack("q", 0 if is_control else jump_number * JUMP_S), 0)
            if jump_number % 3 == 2:  # The next jump follows while the append streams reconnect.
                time.sleep(0.02)
                continue
            time.sleep(0.5)
            if not harness.wait_until(lambda: try_commit(dsn), 31, 0.5):
                print(*(line for line in cluster.read_log("server-a1").splitlines() if "restarting" in line))
                return f"expected a commit within 30 s of clock jump {jump_number}, got none"
    return None


harness.run_case(find_fault)
