import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
fsync = off
max_connections = 200
timezone = 'UTC'
"""


@contextlib.contextmanager
def reserve_port() -> Iterator[int]:
    """Meanwhile the kernel gives the port to nobody but a listener that asks for it."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


class Postgres:
    """A private PostgreSQL 15 with the C locale, as a reference for Hexad's behaviour."""

    def __init__(self) -> None:
        # PostgreSQL refuses to run as root, and pytest's temporary directory is closed to other users.
        self.owner = "postgres" if os.geteuid() == 0 else None
        self.directory = Path(tempfile.mkdtemp(prefix="hexad-postgres-"))
        self.dsn = ""

    def run_program(self, name: str, *arguments: str | Path, check: bool = True) -> None:
        command: list[str | Path] = [BINARY_DIRECTORY / name, "-D", self.directory, *arguments]
        subprocess.run(command, user=self.owner, cwd="/", stdout=subprocess.DEVNULL, check=check)

    def start_server(self) -> None:
        if self.owner:
            shutil.chown(self.directory, self.owner)
        self.run_program("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "--encoding=UTF8")
        with (self.directory / "postgresql.conf").open("a") as config:
            config.write(SETTINGS)
        with reserve_port() as port:
            self.run_program("pg_ctl", "--wait", "--log", self.directory / "log", "--options", f"-p {port}", "start")
        self.dsn = f"host=127.0.0.1 port={port} user=postgres dbname=postgres"

    def destroy_server(self) -> None:
        self.run_program("pg_ctl", "--mode=immediate", "stop", check=False)
        shutil.rmtree(self.directory)
