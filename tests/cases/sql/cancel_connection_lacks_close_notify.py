#!/usr/bin/python3
"""A server or proxy must end each TLS connection with close_notify (RFC 8446, 6.1).

Steps: end a connection in each way that the product can, and read to the end of the stream.
Expected: close_notify, as from PostgreSQL 15.
Got: a TCP FIN only. libpq 18 then reports a cancel request as failed, with "unexpected eof while reading".
"""
import socket
import ssl
import struct

from psycopg.conninfo import conninfo_to_dict

import harness

SSL_REQUEST_CODE, CANCEL_REQUEST_CODE, PROTOCOL_VERSION = 80877103, 80877102, 3 << 16


def create_strict_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # As sslmode=require.
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    return context


def open_tls_socket(options):
    plain_socket = socket.create_connection((options["host"], int(options["port"])), timeout=30)
    plain_socket.sendall(struct.pack("!ii", 8, SSL_REQUEST_CODE))
    if plain_socket.recv(1) != b"S":
        raise ConnectionError(f"port {options['port']} refused the SSLRequest")
    return create_strict_context().wrap_socket(plain_socket, suppress_ragged_eofs=False)


class StrictConnection(harness.Connection):
    """A session whose socket raises SSLError at an end of stream without close_notify."""

    def __init__(self, options):
        self.socket = open_tls_socket(options)
        self.input = self.socket.makefile("rb")
        startup = f"user\0{options['user']}\0database\0{options['dbname']}\0\0".encode()
        self.send_messages(harness.encode_message(b"", struct.pack("!i", PROTOCOL_VERSION) + startup))
        self.read_message()
        self.exchange_scram_messages(options["password"])


def open_session(options):
    connection = StrictConnection(options)
    connection.read_result()
    return connection


def send_first_packet(options, packet):
    tls_socket = open_tls_socket(options)
    tls_socket.sendall(packet)
    return tls_socket


def send_in_session(options, message):
    connection = open_session(options)
    connection.send_messages(message)
    return connection.socket


def terminate_from_other_session(options):
    connection = open_session(options)
    open_session(options).run_query(f"SELECT pg_terminate_backend({connection.get_value('SELECT pg_backend_pid()')})")
    return connection.socket


def stop_process(cluster, options, name):
    connection = open_session(options)
    cluster.run_command("local", "stop", name)
    return connection.socket


def read_to_end(tls_socket):
    while tls_socket.recv(4096):
        pass


def list_endings(options):
    return {
        "a cancel request": lambda: read_to_end(
            send_first_packet(options, struct.pack("!iiii", 16, CANCEL_REQUEST_CODE, 0, 0))),
        "a malformed startup packet": lambda: read_to_end(send_first_packet(options, struct.pack("!ii", 8, 1))),
        "a wrong password": lambda: read_to_end(StrictConnection({**options, "password": "wrong"}).socket),
        "Terminate": lambda: read_to_end(send_in_session(options, harness.encode_message(b"X"))),
        "an unknown message": lambda: read_to_end(send_in_session(options, harness.encode_message(b"!"))),
        "an idle timeout": lambda: read_to_end(send_in_session(
            options, harness.encode_query("SET idle_in_transaction_session_timeout = 1; BEGIN"))),
        "pg_terminate_backend": lambda: read_to_end(terminate_from_other_session(options)),
        "the client's close_notify": lambda: open_session(options).socket.unwrap(),
    }


def check_endings(cluster, _):
    direct, proxied = (conninfo_to_dict(cluster.format_dsn(*arguments))
                       for arguments in (["--server", harness.WRITER], ["--proxy"]))
    endings = {f"{name} on the {role}": ending for role, options in (("server", direct), ("proxy", proxied))
               for name, ending in list_endings(options).items()}
    endings["SIGTERM on the proxy"] = lambda: read_to_end(stop_process(cluster, proxied, "proxy"))
    endings["SIGTERM on the server"] = lambda: read_to_end(stop_process(cluster, direct, harness.WRITER))
    failed_names = []
    for name, ending in endings.items():
        try:
            ending()
        except (ssl.SSLError, ConnectionResetError):
            failed_names.append(name)
    if failed_names:
        raise harness.Fault("close_notify", f"none after {', '.join(failed_names)}")


if __name__ == "__main__":
    harness.run_case(check_endings, proxy_count=1)
