#!/usr/bin/python3
"""`verify --resume` reaches a writer that ignores the checkpoint's damage reports, as one of release 0.2.0 does.

A writer that still has the paused run ignores them too, so the script adds a report to that run's checkpoint.
Expected: the command fails and names the node. The control adds no report, and the command passes.
"""
import pathlib
import signal
import subprocess
import time

from harness import Cluster, insert_rows, run_case, wait_until

NODE = "storage-a1"
CHECKPOINT_FIELD = 2
DAMAGE_REPORTS_FIELD = 10


def encode_field(field_number: int, value: bytes) -> bytes:
    """Returns a length-delimited protobuf field. `field_number` is below 16, and `value` has under 128 bytes."""
    return bytes([field_number << 3 | 2, len(value)]) + value


def find_fault(cluster: Cluster, is_control: bool) -> str | None:
    cluster.create_cluster(volume_settings="initial_segment_count = 1")
    with cluster.open_connection() as connection:
        insert_rows(connection, 0, 2000)
    checkpoint_file = pathlib.Path(cluster.admin_directory, "admin", "verify_checkpoint")
    # The pause keeps the verification of this small volume running until its interruption.
    cluster.processes[NODE].send_signal(signal.SIGSTOP)
    with subprocess.Popen([cluster.binary, "verify", "--dir", cluster.admin_directory]) as verification:
        has_begun = wait_until(lambda: checkpoint_file.exists() and checkpoint_file.stat().st_size > 12, 10)
        verification.send_signal(signal.SIGINT)
    # The writer discards a run that ends while the interrupted command's last request is pending.
    time.sleep(1.5)
    cluster.processes[NODE].send_signal(signal.SIGCONT)
    if not has_begun:
        raise RuntimeError("expected a checkpoint within 10 s")
    if not is_control:
        report = encode_field(1, NODE.encode()) + encode_field(2, b"a page is damaged")
        with open(checkpoint_file, "ab") as file:
            file.write(encode_field(CHECKPOINT_FIELD, encode_field(DAMAGE_REPORTS_FIELD, report)))
    result = cluster.run_command("verify", "--resume")
    if result.returncode == 0:
        return None if is_control else f"expected verify --resume to fail and name {NODE}, got exit status 0"
    if f"{NODE}: a page is damaged" not in result.stderr:
        raise RuntimeError(f"verify --resume failed for another reason: {result.stderr}")
    return None


if __name__ == "__main__":
    run_case(find_fault)
