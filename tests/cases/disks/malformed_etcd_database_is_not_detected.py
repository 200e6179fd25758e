#!/usr/bin/python3
"""One flipped bit makes the B-tree in member/snap/db invalid, and the member exits at every start without being lost.

Usage: malformed_etcd_database_is_not_detected.py BINARY [control]
In etcd-a1 a page's overflow count covers another reachable page. In etcd-a2 the keys of the root bucket are out of
order. The control zeroes the same pages instead.
"""
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from damaged_older_etcd_log_blocks_start import CONNECTION_COUNT, DAMAGED_MEMBERS, find_socket_path, write_entries
from harness import BLOCK_BYTES, Cluster, Fault, check_setup, overwrite_bytes, print_log, run_case, wait_until


def list_page_ids(contents: bytes) -> list[int]:
    """Returns the IDs of the reachable pages, with the root page first."""
    meta_offset = max(0, BLOCK_BYTES, key=lambda offset: struct.unpack_from("<Q", contents, offset + 64))
    page_ids = list(struct.unpack_from("<Q", contents, meta_offset + 32))
    for page_id in page_ids:
        flags, element_count = struct.unpack_from("<HH", contents, page_id * BLOCK_BYTES + 8)
        for index in range(element_count):
            offset = page_id * BLOCK_BYTES + 16 * (index + 1)
            is_bucket, key_offset, key_bytes = struct.unpack_from("<III", contents, offset)
            if flags == 1 or is_bucket:
                child_offset = offset + (8 if flags == 1 else key_offset + key_bytes)
                page_ids.extend(filter(None, struct.unpack_from("<Q", contents, child_offset)))
    return page_ids


def check_case(cluster: Cluster, is_control: bool) -> None:
    cluster.start()
    socket_path = find_socket_path(cluster, "etcd-b1")
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(lambda _: write_entries(socket_path, 80, 8), range(CONNECTION_COUNT)))
    for member in DAMAGED_MEMBERS:
        check_setup(wait_until(lambda: cluster.list_files(member, "member/snap/*.snap"), 20), f"{member}: no snapshot")
    time.sleep(1)
    cluster.run_command("local", "kill", *DAMAGED_MEMBERS)
    for member in DAMAGED_MEMBERS:
        path = Path(cluster.get_data_directory(member), "member/snap/db")
        contents = path.read_bytes()
        page_ids = list_page_ids(contents)
        if member == "etcd-a1":
            offset, mask = next(page_id for page_id in page_ids if page_id + 1 in page_ids) * BLOCK_BYTES + 12, 0x01
        else:
            offset, mask = contents.index(b"members_removed", page_ids[0] * BLOCK_BYTES), 0x80
        if is_control:
            overwrite_bytes(path, offset - offset % BLOCK_BYTES, bytes(BLOCK_BYTES))
        else:
            overwrite_bytes(path, offset, bytes([contents[offset] ^ mask]))
    for _ in range(8):
        cluster.run_command("local", "start", *DAMAGED_MEMBERS, check=False)
        if cluster.is_healthy(4):
            return
    for member in DAMAGED_MEMBERS:
        log = cluster.read_log(member)
        panics = [line for line in log.splitlines() if line.startswith("panic:")]
        print_log(f"{member}: exit_count={log.count('cannot run')} loss_count={log.count('as lost')}", *panics[-1:])
    raise Fault("the damaged members have not rejoined after 8 starts")


run_case(check_case)
