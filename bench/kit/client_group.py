"""Keeps the `measure` commands of several client hosts in step. They exchange only figures."""

import contextlib
import json
import socket
from collections.abc import Iterator
from typing import Any, TextIO

from .host import START_TIMEOUT_S, wait_until
from .layout import Host, KitError, Layout


class ClientGroup:
    """The member with index 0 has a connection to each of the others."""

    def __init__(self, host: Host | None, index: int, size: int, peers: list[TextIO]):
        self.host = host
        self.index = index
        self.size = size
        self.peers = peers

    def gather_values(self, value: Any = None) -> list[Any]:
        """Returns the values of all members, in the same order on each, once all have called it."""
        if self.index > 0:
            self.send_value(value)
            return list(receive_value(self.peers[0]))
        values = [value, *map(receive_value, self.peers)]
        self.send_value(values)
        return values

    def send_value(self, value: Any) -> None:
        for peer in self.peers:
            print(json.dumps(value), file=peer, flush=True)

    def get_share(self, total: int) -> int:
        if 0 < total < self.size:
            raise KitError(f"cannot divide a rate or connection count of {total} among {self.size} client hosts")
        return (total + self.index) // self.size


def receive_value(peer: TextIO) -> Any:
    if not (line := peer.readline()):
        raise KitError("`measure` has ended on another client host")
    return json.loads(line)


def is_own_address(address: str) -> bool:
    with contextlib.suppress(OSError), socket.create_server((address, 0)):
        return True
    return False


def connect_to_first_member(address: str, port: int) -> socket.socket:
    connections = []

    def try_connect() -> bool:
        with contextlib.suppress(OSError):
            connections.append(socket.create_connection((address, port), timeout=1))
        return bool(connections)

    wait_until(try_connect, f"`measure` has started on {address}")
    return connections[0]


@contextlib.contextmanager
def join_client_group(layout: Layout, address: str | None, size: int) -> Iterator[ClientGroup]:
    """A group of several is the first `size` client hosts. A single `measure` may run anywhere."""
    clients = layout.list_hosts("client")
    own_hosts = [layout.get_host(address)] if address else [item for item in clients if is_own_address(item.address)]
    host = own_hosts[0] if own_hosts else None
    if size == 1:
        yield ClientGroup(host, 0, 1, [])
        return
    if size > len(clients) or host is None or host not in clients[:size]:
        raise KitError(f"--client-hosts={size}: run this on each of the first {size} client hosts; the bundle has "
                       f"{', '.join(client.address for client in clients) or 'none'}")
    with contextlib.ExitStack() as cleanup:
        if host == clients[0]:
            with socket.create_server((host.address, layout.group_port)) as listener:
                listener.settimeout(START_TIMEOUT_S)
                connections = [listener.accept()[0] for _ in range(size - 1)]
        else:
            connections = [connect_to_first_member(clients[0].address, layout.group_port)]
        peers: list[TextIO] = []
        for connection in connections:
            cleanup.enter_context(connection)
            connection.settimeout(None)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            peers.append(cleanup.enter_context(connection.makefile("rw")))
        yield ClientGroup(host, clients.index(host), size, peers)
