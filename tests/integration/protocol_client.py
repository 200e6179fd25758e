"""A protocol 3.0 client with named portals and row limits, which libpq does not expose. All values are text."""

import base64
import dataclasses
import hashlib
import hmac
import os
import socket
import struct

import psycopg

from harness import DEFAULT_TIMEOUT_S
from harness.sockets import open_socket, open_tls_session


@dataclasses.dataclass
class Reply:
    """What a server sends up to ReadyForQuery."""

    rows: list = dataclasses.field(default_factory=list)
    tags: list = dataclasses.field(default_factory=list)  # "SUSPENDED" stands for PortalSuspended.
    sql_state: str | None = None
    transaction_status: str = ""
    message: str | None = dataclasses.field(default=None, compare=False)


def encode_message(kind, payload=b""):
    return kind + struct.pack("!i", len(payload) + 4) + payload


def encode_query(text):
    return encode_message(b"Q", f"{text}\0".encode())


def encode_parse(statement, text):
    return encode_message(b"P", f"{statement}\0{text}\0\0\0".encode())


def encode_bind(portal, statement, parameters=()):
    values = b"".join(struct.pack("!i", len(value.encode())) + value.encode() for value in parameters)
    header = f"{portal}\0{statement}\0".encode() + struct.pack("!hh", 0, len(parameters))
    return encode_message(b"B", header + values + b"\0\0")


def encode_execute(portal, row_limit=0):
    return encode_message(b"E", f"{portal}\0".encode() + struct.pack("!i", row_limit))


def encode_close(portal):
    return encode_message(b"C", f"P{portal}\0".encode())


SYNC = encode_message(b"S")


def decode_row(payload):
    values, offset = [], 2
    while offset < len(payload):
        (size,) = struct.unpack_from("!i", payload, offset)
        values.append(None if size < 0 else payload[offset + 4:offset + 4 + size].decode())
        offset += 4 + max(size, 0)
    return tuple(values)


class ProtocolClient:
    def __init__(self, dsn):
        # libpq chooses the host.
        with psycopg.connect(dsn) as connection:
            address, uses_tls = (connection.info.host, connection.info.port), connection.pgconn.ssl_in_use
            user, database, password = connection.info.user, connection.info.dbname, connection.info.password
        self.socket = open_tls_session(address) if uses_tls else open_socket(address)
        self.socket.settimeout(DEFAULT_TIMEOUT_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        startup = f"user\0{user}\0database\0{database}\0\0".encode()
        self.send_bytes(encode_message(b"", struct.pack("!i", 3 << 16) + startup))
        if self.receive_message()[1][3] != 0:
            self.authenticate_with_scram(password)
        assert self.receive_reply().sql_state is None
        self.process_id = self.execute_checked("SELECT pg_backend_pid()")[0][0]

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.input.close()
        self.socket.close()

    def authenticate_with_scram(self, password):
        client_first = b"n=,r=" + os.urandom(12).hex().encode()
        initial = b"n,," + client_first
        self.send_bytes(encode_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(initial)) + initial))
        server_first = self.receive_message()[1][4:]
        fields = dict(field.split(b"=", 1) for field in server_first.split(b","))
        salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(fields[b"s"]), int(fields[b"i"]))
        key = hmac.digest(salted, b"Client Key", "sha256")
        final = b"c=biws,r=" + fields[b"r"]
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([client_first, server_first, final]), "sha256")
        proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
        self.send_bytes(encode_message(b"p", final + b",p=" + base64.b64encode(proof)))

    def send_bytes(self, data):
        self.socket.sendall(data)

    def receive_message(self):
        header = self.input.read(5)
        if len(header) < 5:
            raise ConnectionError("the server closed the connection")
        return header[:1], self.input.read(struct.unpack("!i", header[1:])[0] - 4)

    def receive_reply(self):
        reply = Reply()
        while True:
            kind, payload = self.receive_message()
            if kind == b"D":
                reply.rows.append(decode_row(payload))
            elif kind == b"d":
                reply.rows.append((payload.decode(),))
            elif kind in b"Cs":
                reply.tags.append(payload[:-1].decode() or "SUSPENDED")
            elif kind == b"E":
                fields = {field[:1]: field[1:] for field in payload.decode().split("\0")}
                reply.sql_state, reply.message = fields["C"], fields["M"]
            elif kind == b"Z":
                reply.transaction_status = payload.decode()
                return reply

    def execute_request(self, request):
        """`request` is a query string, or messages that end with one Sync."""
        self.send_request(request)
        return self.receive_reply()

    def send_request(self, request):
        self.send_bytes(encode_query(request) if isinstance(request, str) else request)

    def execute_checked(self, request):
        reply = self.execute_request(request)
        assert reply.sql_state is None, reply.message
        return reply.rows
