"""Raw connections to a cluster's ports."""

import contextlib
import socket
import ssl
import struct

SSL_REQUEST = struct.pack("!II", 8, 80877103)
STARTUP_PACKET = struct.pack("!II", 20, 3 << 16) + b"user\0hexad\0\0"
SOCKET_TIMEOUT_S = 120


def exchange_bytes(stream: socket.socket, data: bytes) -> bytes:
    """Sends `data`, and returns what arrives until the server closes the connection. A timeout fails the test."""
    received = b""
    with stream:
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            stream.sendall(data)
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            while piece := stream.recv(65536):
                received += piece
    return received


def open_socket(address: tuple[str, int]) -> socket.socket:
    return socket.create_connection(address, SOCKET_TIMEOUT_S)


def is_listening(address: tuple[str, int]) -> bool:
    try:
        open_socket(address).close()
    except ConnectionRefusedError:
        return False
    return True


def start_tls_without_certificate(stream: socket.socket) -> ssl.SSLSocket:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context.wrap_socket(stream)


def open_tls_session(address: tuple[str, int]) -> ssl.SSLSocket:
    """Returns a connection to a client port that awaits the startup packet."""
    stream = open_socket(address)
    stream.sendall(SSL_REQUEST)
    assert stream.recv(1) == b"S"
    return start_tls_without_certificate(stream)
