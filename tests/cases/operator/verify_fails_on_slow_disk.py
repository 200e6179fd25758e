#!/usr/bin/python3
"""`hexad verify` fails if one node reads its disk at a few MiB/s, although each request would finish within 30 s.

Usage: NAME.py BINARY [control]. The control's disk is not limited. READ_KIB_PER_S sets the limit. Needs gcc.
"""
import os
import subprocess
import time
from pathlib import Path

from harness import Cluster, insert_rows, run_case

NODE = "storage-c2"
# While LIMIT_FILE exists, all preadv calls of the process share READ_KIB_PER_S.
SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
ssize_t preadv(int descriptor, const struct iovec* vector, int count, off_t offset) {
  ssize_t (*read_vector)(int, const struct iovec*, int, off_t) = dlsym(RTLD_NEXT, "preadv");
  if (access(getenv("LIMIT_FILE"), F_OK) == 0) {
    pthread_mutex_lock(&mutex);
    usleep(vector->iov_len * 1000000 / 1024 / atoi(getenv("READ_KIB_PER_S")));
    pthread_mutex_unlock(&mutex);
  }
  return read_vector(descriptor, vector, count, offset);
}
ssize_t preadv64(int, const struct iovec*, int, off64_t) __attribute__((alias("preadv")));
"""


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    library, limit_file = Path(cluster.root_directory, "slow_read.so"), Path(cluster.root_directory, "limit")
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE, text=True, check=True)
    cluster.create_cluster(storage_settings='use_io_uring = false\nmax_redo_age = "2s"')
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, 100_000)
    time.sleep(10)
    cluster.stop_processes(NODE)
    os.environ.setdefault("READ_KIB_PER_S", "4500")
    os.environ.update(LD_PRELOAD=str(library), LIMIT_FILE=str(limit_file))
    cluster.start_process(NODE)
    del os.environ["LD_PRELOAD"]
    cluster.check_command("status", "--wait", "60")
    if not is_control:
        limit_file.touch()
    start_time = time.monotonic()
    result = cluster.run_command("verify", timeout=400)
    print(f"verify took {time.monotonic() - start_time:.1f} s: {result.stdout}")
    return None if result.returncode == 0 else result.stderr[-700:]


if __name__ == "__main__":
    run_case(find_fault)
