"""A protocol 3.0 client with named portals and row limits, which libpq does not expose. All values are text."""

import base64
import dataclasses
import hashlib
import hmac
import os
import socket
import struct

import psycopg

from .sockets import open_socket, open_tls_session
from .waiting import DEFAULT_TIMEOUT_S

SUSPENDED = "SUSPENDED"


@dataclasses.dataclass
class Result:
    """What a server sends up to ReadyForQuery."""

    rows: list = dataclasses.field(default_factory=list)
    completions: list = dataclasses.field(default_factory=list)  # Command tags, and SUSPENDED for PortalSuspended.
    sqlstate: str | None = None
    transaction_status: str = ""
    message: str | None = dataclasses.field(default=None, compare=False)

    @property
    def tags(self):
        return [tag for tag in self.completions if tag != SUSPENDED]


def encode_message(kind, payload=b""):
    return kind + struct.pack("!i", len(payload) + 4) + payload


def encode_query(text):
    return encode_message(b"Q", f"{text}\0".encode())


def encode_parse(statement, text):
    return encode_message(b"P", f"{statement}\0{text}\0\0\0".encode())


def encode_parameter(value):
    return struct.pack("!i", -1) if value is None else struct.pack("!i", len(value.encode())) + value.encode()


def encode_bind(portal, statement, parameters=()):
    values = b"".join(map(encode_parameter, parameters))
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
    def __init__(self, options):
        """`options` are libpq's, as a dictionary with a single host, and further `startup_parameters`."""
        self.address = (options["host"], int(options["port"]))
        self.socket = (open_socket if options.get("sslmode") == "disable" else open_tls_session)(self.address)
        self.socket.settimeout(options.get("socket_timeout_s", 60))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        parameters = {"user": options["user"], "database": options["dbname"], **options.get("startup_parameters", {})}
        startup = "".join(f"{name}\0{value}\0" for name, value in parameters.items()).encode() + b"\0"
        self.send_messages(encode_message(b"", struct.pack("!i", 3 << 16) + startup))
        while True:
            kind, payload = self.read_message()
            if kind == b"E":
                raise ConnectionError(f"login failed: {payload!r}")
            if kind == b"R" and payload[3] == 10:
                self.exchange_scram_messages(options["password"])
            if kind == b"K":
                self.cancel_key = payload
            if kind == b"Z":
                break
        self.pid = int(self.get_value("SELECT pg_backend_pid()"))

    @classmethod
    def connect_to_dsn(cls, dsn):
        """Lets libpq choose the host."""
        with psycopg.connect(dsn) as connection:
            options = {key: getattr(connection.info, key) for key in ("host", "port", "user", "dbname", "password")}
            sslmode = "require" if connection.pgconn.ssl_in_use else "disable"
        return cls(options | {"sslmode": sslmode, "socket_timeout_s": DEFAULT_TIMEOUT_S})

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.input.close()
        self.socket.close()

    def exchange_scram_messages(self, password):
        client_first = b"n=,r=" + os.urandom(12).hex().encode()
        initial = b"n,," + client_first
        self.send_messages(encode_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(initial)) + initial))
        server_first = self.read_message()[1][4:]
        fields = dict(field.split(b"=", 1) for field in server_first.split(b","))
        salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(fields[b"s"]), int(fields[b"i"]))
        key = hmac.digest(salted, b"Client Key", "sha256")
        final = b"c=biws,r=" + fields[b"r"]
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([client_first, server_first, final]), "sha256")
        proof = bytes(left ^ right for left, right in zip(key, signature))
        self.send_messages(encode_message(b"p", final + b",p=" + base64.b64encode(proof)))

    def send_messages(self, *messages):
        self.socket.sendall(b"".join(messages))

    def read_message(self):
        header = self.input.read(5)
        if len(header) < 5:
            raise ConnectionError("the server closed the connection")
        return header[:1], self.input.read(struct.unpack("!i", header[1:])[0] - 4)

    def read_result(self, check=True):
        """Reads up to ReadyForQuery. If `check` is true, an ErrorResponse raises RuntimeError."""
        result = Result()
        while True:
            kind, payload = self.read_message()
            if kind == b"D":
                result.rows.append(decode_row(payload))
            elif kind == b"d":
                result.rows.append((payload.decode(),))
            elif kind in b"Cs":
                result.completions.append(payload[:-1].decode() or SUSPENDED)
            elif kind == b"E":
                fields = {field[:1]: field[1:] for field in payload.decode(errors="replace").split("\0")}
                result.sqlstate, result.message = fields["C"], fields["M"]
            elif kind == b"Z":
                if check and result.sqlstate:
                    raise RuntimeError(f"SQLSTATE {result.sqlstate}: {result.message}")
                result.transaction_status = payload.decode()
                return result

    def run_query(self, text, check=True):
        self.send_messages(encode_query(text))
        return self.read_result(check)

    def run_messages(self, *messages, check=True):
        self.send_messages(*messages, SYNC)
        return self.read_result(check)

    def get_value(self, text):
        return self.run_query(text).rows[0][0]

    def open_portal(self, portal, text):
        self.run_messages(encode_parse("", text), encode_bind(portal, ""))

    def fetch_rows(self, portal, row_limit=0, check=True):
        return self.run_messages(encode_execute(portal, row_limit), check=check)

    def send_cancel_request(self):
        """Returns once the server has closed the cancel connection."""
        with socket.create_connection(self.address, timeout=10) as cancel_socket:
            cancel_socket.sendall(struct.pack("!ii", 16, 80877102) + self.cancel_key)
            cancel_socket.recv(1)

    def is_open(self):
        try:
            self.run_query("SELECT 1", check=False)
            return True
        except OSError:
            return False
