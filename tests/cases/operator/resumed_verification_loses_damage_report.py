#!/usr/bin/python3
"""Damage that a verification finds just after the command's interruption is lost at a switchover.

The control omits the switchover, and `verify --resume` then reports the damage.
"""
import os
import pathlib
import signal
import subprocess
import time

from harness import insert_rows, run_case, wait_until

NODE = "storage-a1"
BLOCK_BYTES = 4096


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))
        file.flush()
        os.fsync(file.fileno())


def find_fault(cluster, is_control, restarts_node=False):
    # With a short scrub_period, the scrubber may find and repair the page before the verification reads it.
    cluster.create_cluster(volume_settings="initial_segment_count = 1",
                           storage_settings='max_redo_age = "1s"\nscrub_period = "30s"')
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, 2000)
    time.sleep(6)
    cluster.check_command("verify")
    checkpoint_file = pathlib.Path(cluster.admin_directory, "admin", "verify_checkpoint")
    # The pause keeps the verification of this small volume running until its interruption.
    cluster.processes[NODE].send_signal(signal.SIGSTOP)
    page_files = pathlib.Path(cluster.get_directory(NODE), "data").glob("pages-*")
    invert_byte(max(page_files, key=lambda path: path.stat().st_size), BLOCK_BYTES)
    with subprocess.Popen([cluster.binary, "verify", "--dir", cluster.admin_directory]) as verification:
        has_begun = wait_until(lambda: checkpoint_file.exists() and checkpoint_file.stat().st_size > 12, 10)
        verification.send_signal(signal.SIGINT)
    cluster.processes[NODE].send_signal(signal.SIGCONT)
    if not has_begun:
        raise RuntimeError("expected a checkpoint within 10 s")
    for text, timeout in (("is damaged", 5), ("repaired 1 pages", 70)):
        if not wait_until(lambda: any(text in line for line in cluster.read_log_lines(NODE)), timeout):
            raise RuntimeError(f"expected {text!r} in the log of {NODE} within {timeout} s")
    if restarts_node:
        cluster.stop_processes(NODE)
        cluster.start_process(NODE)
        cluster.check_command("status", "--wait", "60")
    if not is_control:
        successor = "server-b1" if cluster.get_status()["writer"] != "server-b1" else "server-a1"
        cluster.check_command("switchover", "--to", successor)
    cluster.check_command("status", "--wait", "30")
    result = cluster.run_command("verify", "--resume")
    print(result.stdout, result.stderr)
    if result.returncode == 0:
        return f"expected verify --resume to fail and name {NODE}, got exit status 0"
    if NODE not in result.stderr:
        raise RuntimeError("verify --resume failed for another reason")
    return None


if __name__ == "__main__":
    run_case(find_fault)
