"""The limit of a repair: a file copy over several mutual TLS streams on loopback."""

import mmap
import multiprocessing
import os
import socket
import ssl
import statistics
import tempfile
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from .context import BenchmarkError

MIB = 1 << 20
STREAM_COUNT = min(8, len(os.sched_getaffinity(0)))
START_TIMEOUT_S = 30


def prefault_free_space(directory: Path, byte_count: float) -> None:
    """Writes and deletes a file, so that a virtual machine's tmpfs next allocates memory that the host has mapped."""
    with tempfile.TemporaryFile(dir=directory) as file:
        os.posix_fallocate(file.fileno(), 0, int(byte_count))
        for offset in range(0, int(byte_count), MIB):
            os.pwrite(file.fileno(), b"1", offset)


def create_tls_context(process_directory: Path, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(process_directory / "ca.crt")
    context.load_cert_chain(process_directory / "credentials.pem")
    return context


def send_file(process_directory: Path, port: int, path: Path, barrier: Barrier) -> None:
    context = create_tls_context(process_directory, is_server=False)
    buffer = bytearray(MIB)
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port))) as stream, open(path, "rb", 0) as file:
        barrier.wait(START_TIMEOUT_S)
        while size := file.readinto(buffer):
            stream.sendall(memoryview(buffer)[:size])
        stream.recv(1)


def receive_file(process_directory: Path, listener: socket.socket, path: Path, size_mib: int, barrier: Barrier) -> None:
    context = create_tls_context(process_directory, is_server=True)
    buffer = memoryview(mmap.mmap(-1, MIB))  # Page-aligned, as O_DIRECT requires.
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    with context.wrap_socket(listener.accept()[0], server_side=True) as stream:
        barrier.wait(START_TIMEOUT_S)
        for _ in range(size_mib):
            offset = 0
            while offset < MIB:
                if not (size := stream.recv_into(buffer[offset:], MIB - offset)):
                    raise ConnectionError(f"the stream for {path} ended early")
                offset += size
            os.write(descriptor, buffer)
        os.fdatasync(descriptor)
        stream.sendall(b"1")
    os.close(descriptor)


def measure_copy_rate(process_directory: Path, total_bytes: int) -> float:
    """Returns the median bytes/s of three copies, with the credentials and on the disk of `process_directory`."""
    size_mib = max(1, total_bytes // STREAM_COUNT // MIB)
    rates = []
    with tempfile.TemporaryDirectory(dir=process_directory.parent) as name:
        directory = Path(name)
        with (directory / "source").open("wb") as file:
            file.write(os.urandom(MIB) * size_mib)
            os.fsync(file.fileno())
        for _ in range(3):
            prefault_free_space(directory, 1.2 * total_bytes)
            barrier = multiprocessing.Barrier(2 * STREAM_COUNT + 1)
            processes = []
            for index in range(STREAM_COUNT):
                with socket.create_server(("127.0.0.1", 0)) as listener:
                    arguments = (process_directory, listener, directory / f"target{index}", size_mib, barrier)
                    processes.append(multiprocessing.Process(target=receive_file, args=arguments))
                    processes.append(multiprocessing.Process(target=send_file, args=(
                        process_directory, listener.getsockname()[1], directory / "source", barrier)))
                    processes[-2].start()
                    processes[-1].start()
            barrier.wait(START_TIMEOUT_S)
            start_time = time.monotonic()
            for process in processes:
                process.join()
                if process.exitcode != 0:
                    raise BenchmarkError(f"a process of the TLS copy exited with {process.exitcode}")
            rates.append(STREAM_COUNT * size_mib * MIB / (time.monotonic() - start_time))
            for path in directory.glob("target*"):
                path.unlink()
    return statistics.median(rates)
