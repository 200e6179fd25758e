#!/usr/bin/python3
"""An etcd member must count as lost, and rejoin, if etcd refuses a frame header of its log.

Each kind of damage is one changed bit in the log of one member, which then restarts without a reboot.
"""
import fcntl
import os
from pathlib import Path

from harness import run_case

HEADER_BYTES = 8
PADDING_FLAG = 1 << 63


def list_frames(file):
    """Returns the offset and the header of each frame, and then those of the zero header that ends the log."""
    frames = [(0, int.from_bytes(file.read(HEADER_BYTES), "little"))]
    while header := frames[-1][1]:
        offset = file.seek(frames[-1][0] + HEADER_BYTES + (header & (1 << 56) - 1) + (header >> 56 & 7))
        frames.append((offset, int.from_bytes(file.read(HEADER_BYTES), "little")))
    return frames


def set_length_of_16_mib(frames):
    return frames[-1][0], 1 << 24


def clear_padding_flag(frames):
    offset, header = next(frame for frame in frames[len(frames) // 2:] if frame[1] & PADDING_FLAG)
    return offset, header ^ PADDING_FLAG


def damage_log(data_directory, choose_header):
    # The directory's lock is free once etcd has ended too.
    lock = os.open(data_directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with max(data_directory.glob("member/wal/*.wal")).open("r+b") as file:
        offset, header = choose_header(list_frames(file))
        file.seek(offset)
        file.write(header.to_bytes(HEADER_BYTES, "little"))
    os.close(lock)


def find_fault(cluster, is_control):
    cluster.create_cluster()
    for name, choose_header in (("etcd-b1", set_length_of_16_mib), ("etcd-c1", clear_padding_flag)):
        cluster.kill_processes(name)
        if not is_control:
            damage_log(Path(cluster.get_directory(name)) / "data", choose_header)
        cluster.start_process(name)
        if not cluster.is_healthy(40):
            return f"{name} has not rejoined after {choose_header.__name__}: {cluster.read_log_lines(name)[-1:]}"
    return None


if __name__ == "__main__":
    run_case(find_fault)
