"""The limit of a repair: plain TCP streams between the storage hosts, in the pattern of a repair's transfers."""

import argparse
import contextlib
import mmap
import os
import socket
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .layout import Host, KitError, Layout

BLOCK_BYTES = 1 << 20
# A sender reads this much of its file in a loop.
SOURCE_BLOCK_COUNT = 64
# Like a node, a receiver fetches two copies at a time.
TRANSFER_COUNT = 2


def add_link_command(commands: "argparse._SubParsersAction[argparse.ArgumentParser]") -> None:
    command = commands.add_parser("links", help="run on every live storage host: measures the limit of `repair`")
    command.add_argument("address", help="this host, as the hosts file names it")
    command.add_argument("--failed-host", required=True, help="the other hosts of its site receive")
    command.add_argument("--down-site", help="a site that takes no part")
    command.add_argument("--start-time", type=float, required=True, help="Unix time; the same on every host")
    command.add_argument("--duration", type=int, default=5, help="seconds")
    command.add_argument("--directory", type=Path, help="also read and write files here, with direct I/O")


def open_direct_file(directory: Path) -> int:
    descriptor, name = tempfile.mkstemp(dir=directory)
    try:
        return os.open(name, os.O_RDWR | os.O_DIRECT)
    finally:
        os.close(descriptor)
        os.unlink(name)


def send_blocks(stream: socket.socket, source_descriptor: int | None) -> None:
    block = mmap.mmap(-1, BLOCK_BYTES)
    block_index = 0
    with stream, contextlib.suppress(ConnectionError):
        while True:
            if source_descriptor is not None:
                block_index = (block_index + 1) % SOURCE_BLOCK_COUNT
                os.preadv(source_descriptor, [block], block_index * BLOCK_BYTES)
            stream.sendall(block)


def serve_blocks(listener: socket.socket, directory: Path | None) -> None:
    source_descriptor = open_direct_file(directory) if directory else None
    if source_descriptor is not None:
        os.write(source_descriptor, mmap.mmap(-1, SOURCE_BLOCK_COUNT * BLOCK_BYTES))
    while True:
        threading.Thread(target=send_blocks, args=(listener.accept()[0], source_descriptor), daemon=True).start()


def receive_blocks(address: tuple[str, int], end_time: float, directory: Path | None) -> int:
    """Returns the bytes that have arrived by `end_time`."""
    block = memoryview(mmap.mmap(-1, BLOCK_BYTES))
    descriptor = open_direct_file(directory) if directory else None
    total_bytes = 0
    with socket.create_connection(address) as stream:
        while stream.recv_into(block, BLOCK_BYTES, socket.MSG_WAITALL) == BLOCK_BYTES and time.time() < end_time:
            if descriptor is not None:
                os.write(descriptor, block)
            total_bytes += BLOCK_BYTES
    if descriptor is not None:
        os.close(descriptor)
    return total_bytes


def list_sources(hosts: list[Host], receiver: Host) -> list[Host]:
    """Each transfer has one source in the receiver's site, and two in each other one. They are spread evenly."""
    index = [host for host in hosts if host.site == receiver.site].index(receiver)
    sources = []
    for site in dict.fromkeys(host.site for host in hosts):
        site_hosts = [host for host in hosts if host.site == site]
        if site == receiver.site:
            site_hosts, count, first = site_hosts[index + 1:] + site_hosts[:index], TRANSFER_COUNT, 0
        else:
            count, first = 2 * TRANSFER_COUNT, 2 * TRANSFER_COUNT * index
        sources += [site_hosts[(first + offset) % len(site_hosts)] for offset in range(count) if site_hosts]
    return sources


def run_link_command(layout: Layout, arguments: argparse.Namespace) -> None:
    host, failed_host = layout.get_host(arguments.address), layout.get_host(arguments.failed_host)
    hosts = [other for other in layout.list_hosts("storage")
             if other != failed_host and other.site != arguments.down_site]
    if host not in hosts:
        return
    if time.time() > arguments.start_time:
        raise KitError(f"--start-time {arguments.start_time} has passed")
    listener = socket.create_server((host.address, layout.group_port))
    threading.Thread(target=serve_blocks, args=(listener, arguments.directory), daemon=True).start()
    end_time = arguments.start_time + arguments.duration
    time.sleep(max(0, arguments.start_time - time.time()))
    if host.site == failed_host.site:
        addresses = [(source.address, layout.group_port) for source in list_sources(hosts, host)]
        with ThreadPoolExecutor(len(addresses)) as executor:
            total_bytes = sum(executor.map(lambda address: receive_blocks(address, end_time, arguments.directory),
                                           addresses))
        print(f"{host.address} received {total_bytes / arguments.duration / 1e6:.0f} MB/s")
    time.sleep(max(0, end_time + 1 - time.time()))
