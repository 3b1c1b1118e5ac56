"""Debian's daemons as toys. PostgreSQL has its extension, and the others toys/preload_module."""

import struct
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Any

from toys.postgresql_module import daemon as postgresql
from toys.redis_module.commands import LABEL_CAPACITY, RETURN_ADDRESS_OFFSET
from toys.services.overflow import OverflowToy
from toys.traffic import Exchange, Session, Variable, Variation

HEADERS = Variable(b"{{headers}}", b"\r\n\r\n")
PAGE = b"parcel is at the depot in hull\n"
READY = b"Z\0\0\0\5I"
STARTUP_REPLY = Variable(b"{{startup}}", READY)
ROWS = Variable(b"{{rows}}", b"C\0\0\0\x0dSELECT 1\0")
QUERIES_PER_SESSION = 10

NGINX_CONFIGURATION = """daemon off; worker_processes 2; pid nginx-%(port)d.pid; error_log stderr;
events { worker_connections 16384; }
http {
  access_log off; keepalive_requests 1000000;
  client_body_temp_path /tmp; proxy_temp_path /tmp; fastcgi_temp_path /tmp;
  uwsgi_temp_path /tmp; scgi_temp_path /tmp;
  server { listen 127.0.0.1:%(port)d backlog=4096; root %(directory)s; }
}
"""
LIGHTTPD_CONFIGURATION = """server.document-root = "%(directory)s"
server.bind = "127.0.0.1"
server.port = %(port)d
server.max-keep-alive-requests = 65535
server.max-keep-alive-idle = 120
"""
HAPROXY_CONFIGURATION = """global
  maxconn 8000
  nbthread 2
frontend parcels
  mode http
  timeout client 120s
  bind 127.0.0.1:%(port)d
  http-request return content-type text/plain file %(directory)s/page
"""


@dataclass(frozen=True, kw_only=True)
class DaemonToy(OverflowToy):
    """Its status text is constant, so only execution_hit_count shows a restart."""

    max_legal_bytes: int = LABEL_CAPACITY
    control_offset: int = RETURN_ADDRESS_OFFSET
    max_attack_bytes: int = 300
    configuration: str = ""
    directory: Path = Path()

    def install_files(self, directory: Path, toy_directory: Path) -> "DaemonToy":
        """Return the toy whose files are in `directory`."""
        (directory / "page").write_bytes(PAGE)
        return replace(self, directory=directory)

    def write_configuration(self, port: int) -> None:
        text = self.configuration % {"port": port, "directory": self.directory}
        (self.directory / f"{port}.conf").write_text(text)

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        library = toy_directory / f"preload-parcel{'-patched' * patched}.so"
        arguments = (word.replace("{directory}", str(self.directory)) for word in self.arguments)
        return ["env", f"LD_PRELOAD={library}", *arguments]

    def get_replica_settings(self, toy_directory: Path, patched: bool) -> dict[str, object]:
        return {"skip_wrappers": True, "files": [str(self.directory / "page")]}


@dataclass(frozen=True, kw_only=True)
class WebServerToy(DaemonToy):
    framing: str = "stream"
    status_request: bytes = b"GET /page HTTP/1.1\r\nHost: depot.test\r\n\r\n"
    status_pattern: bytes = b"200 OK"
    variables: tuple[Variable, ...] = (HEADERS,)

    def build_request(self, key: bytes, value: bytes) -> list[Exchange]:
        query = b"?%b=%b" % (key, value.hex().encode())
        request = self.status_request.replace(b" HTTP", query + b" HTTP")
        return [Exchange(request, b"HTTP/1.1 200 OK{{headers}}\r\n\r\n" + PAGE)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return self.build_request(b"parcel", value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return self.build_request(b"note", value)


@dataclass(frozen=True, kw_only=True)
class MemcachedToy(DaemonToy):
    framing: str = "stream"
    status_request: bytes = b"stats\r\n"
    status_pattern: bytes = rb"STAT pid \d+\r"

    def build_store(self, generator: Random, value: bytes) -> list[Exchange]:
        key = b"label:%d" % generator.randrange(10_000)
        return [Exchange(b"set %b 0 0 %d\r\n%b\r\n" % (key, len(value), value), b"STORED\r\n")]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return self.build_store(generator, b"parcel=" + value.hex().encode())

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        lookup = Exchange(b"get absent:%d\r\n" % generator.randrange(10_000), b"END\r\n")
        return [*self.build_store(generator, value.hex().encode()), lookup]


def encode_postgresql_message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack(">I", len(body) + 4) + body


STARTUP = encode_postgresql_message(b"", b"\0\3\0\0user\0clerk\0database\0postgres\0\0")


@dataclass(frozen=True, kw_only=True)
class PostgresqlToy(DaemonToy):
    """Each session is a connection without a password, so no connection is long-lived."""

    framing: str = "stream"
    status_request: bytes = STARTUP
    status_pattern: bytes = b"server_version"
    variables: tuple[Variable, ...] = (STARTUP_REPLY, ROWS)
    supports_pipelining: bool = False
    max_connection_count: int = 32
    instance: Any = None

    def install_files(self, directory: Path, toy_directory: Path) -> DaemonToy:
        directory.chmod(0o777)
        instance = postgresql.create_instance(directory, toy_directory)
        (directory / "data/pg_hba.conf").write_text("host all all 127.0.0.0/8 trust\n")
        return replace(self, directory=directory, instance=instance)

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        return list(self.instance["command"])

    def get_replica_settings(self, toy_directory: Path, patched: bool) -> dict[str, object]:
        return dict(self.instance["replica"])

    def can_run_marker(self) -> bool:
        return False

    def build_login(self, generator: Random) -> list[Exchange]:
        return [Exchange(STARTUP, b"R{{startup}}" + READY)]

    def build_query(self, function: bytes, value: bytes) -> list[Exchange]:
        text = b"SELECT %b('\\x%b'::bytea)\0" % (function, value.hex().encode())
        return [
            Exchange(encode_postgresql_message(b"Q", text), b"T{{rows}}" + ROWS.terminator + READY)
        ]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return self.build_query(b"parcel_label", value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return self.build_query(b"md5", value)

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        exchanges = self.build_login(generator)
        while len(exchanges) <= QUERIES_PER_SESSION:
            exchanges += super().build_benign_exchanges(generator)[1:]
        return exchanges

    def build_variant(self, generator: Random, variation: Variation) -> Session:
        return super().build_variant(generator, variation & ~Variation.EARLIER_REQUESTS)


CONFIG_PATH = "{directory}/{port}.conf"
DAEMON_TOYS: list[DaemonToy] = [
    WebServerToy(
        name="nginx",
        arguments=("/usr/sbin/nginx", "-e", "stderr", "-p", "{directory}", "-c", CONFIG_PATH),
        configuration=NGINX_CONFIGURATION,
    ),
    WebServerToy(
        name="lighttpd",
        arguments=("/usr/sbin/lighttpd", "-D", "-f", CONFIG_PATH),
        configuration=LIGHTTPD_CONFIGURATION,
    ),
    WebServerToy(
        name="haproxy",
        arguments=("/usr/sbin/haproxy", "-db", "-f", CONFIG_PATH),
        configuration=HAPROXY_CONFIGURATION,
    ),
    MemcachedToy(
        name="memcached",
        arguments=("memcached", "-u", "nobody", "-l", "127.0.0.1", "-p", "{port}", "-c", "8000"),
    ),
    PostgresqlToy(name="postgresql"),
]
