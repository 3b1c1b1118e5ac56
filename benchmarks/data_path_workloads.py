"""The services and loads of benchmarks.data_path."""

import base64
import http.client
import json
import re
import shutil
import ssl
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.guard.targets import ECHOD, send_trigger
from harness.cluster import BINARY_DIRECTORY, TOY_DIRECTORY
from toys.postgresql_module import daemon as postgresql
from toys.redis_module import commands

PORT = 7000
NGINX_CONFIGURATION = """daemon off;
master_process off;
pid /tmp/nginx.pid;
error_log stderr;
events {}
http {
  access_log off;
  keepalive_requests 1000000;
  client_body_temp_path /tmp;
  proxy_temp_path /tmp;
  fastcgi_temp_path /tmp;
  uwsgi_temp_path /tmp;
  scgi_temp_path /tmp;
  server {
    listen 127.0.0.1:%(port)d %(ssl)s;
    %(certificate)s
    root %(directory)s;
    location /parcel { auth_basic parcel; auth_basic_user_file %(directory)s/users; }
  }
}
"""
PGBENCH_SCRIPT = "\\set id random(1, 100000)\nSELECT weight FROM parcels WHERE id = :id;\n"
PGBENCH_SCHEMA = b"""CREATE TABLE parcels(id int PRIMARY KEY, weight int)
GRANT ALL ON parcels TO clerk
"""

Settings = dict[str, Any]


@dataclass(frozen=True)
class Workload:
    # Prepares a directory, and returns the keys of a [[service]] that listens on the port.
    create_service: Callable[[Path, int], Settings]
    run_load: Callable[[float], int]  # Runs for about that many seconds, and counts the requests.
    send_trigger: Callable[[], object]
    protocol: str = "tcp"


def replace_port(command: list[str], port: int) -> list[str]:
    return [word.replace("{port}", str(port)) for word in command]


def create_redis(_directory: Path, port: int) -> Settings:
    options = ["--port", str(port), "--save", "", "--loglevel", "warning"]
    module = str(TOY_DIRECTORY / "redis-parcel.so")
    return {"command": ["redis-server", *options, "--loadmodule", module]}


def run_redis_load(seconds: float) -> int:
    """redis-benchmark has no duration, so each batch is sized by the rate so far."""
    start_time, request_count, batch_count = time.monotonic(), 0, 10_000
    while True:
        commands.run_benchmark(PORT, "-n", batch_count, *"-c 50 -t set -r 100000".split())
        request_count += batch_count
        elapsed_seconds = time.monotonic() - start_time
        if elapsed_seconds > 0.9 * seconds:
            return request_count
        batch_count = int(request_count * (seconds / elapsed_seconds - 1))


def create_nginx(directory: Path, port: int, uses_tls: bool = False) -> Settings:
    (directory / "small").write_bytes(b"x" * 600)
    (directory / "large").write_bytes(b"x" * 60_000)
    (directory / "users").write_text("clerk:0\n")
    settings: Settings = {
        "command": ["/usr/sbin/nginx", "-e", "stderr", "-c", str(directory / "nginx.conf")],
        "environment": [f"LD_PRELOAD={TOY_DIRECTORY / 'nginx-parcel.so'}"],
        "replica": {"files": [str(directory / "users")]},
    }
    values = {"port": port, "directory": directory, "ssl": "", "certificate": ""}
    if uses_tls:
        certificate, key = directory / "certificate.pem", directory / "key.pem"
        options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        command = ["openssl", *options.split(), "-out", str(certificate), "-keyout", str(key)]
        subprocess.run(command, check=True, capture_output=True)
        values.update(
            ssl="ssl",
            certificate=f"ssl_certificate {certificate}; ssl_certificate_key {key};"
            " ssl_protocols TLSv1.3; ssl_ecdh_curve X25519;",
        )
        # Tocsin probes the service's library, so the service gets its own.
        shutil.copy("/usr/lib/x86_64-linux-gnu/libssl.so.3", directory)
        settings["environment"].append(f"LD_LIBRARY_PATH={directory}")
        settings["tls"] = {"certificate": str(certificate), "key": str(key)}
    (directory / "nginx.conf").write_text(NGINX_CONFIGURATION % values)
    return settings


def run_http_load(seconds: float, path: str, scheme: str = "http", header: str = "") -> int:
    options = ["-t2", "-c50", f"-d{round(seconds)}s", *([f"-H{header}"] if header else [])]
    output = subprocess.check_output(["wrk", *options, f"{scheme}://127.0.0.1:{PORT}/{path}"])
    if b"Non-2xx" in output or b"Socket errors" in output:
        raise RuntimeError(f"requests failed: {output.decode()}")
    return int(re.findall(rb"(\d+) requests in", output)[0])


def send_nginx_trigger(uses_tls: bool = False) -> None:
    connection = http.client.HTTPConnection("127.0.0.1", PORT, 60, ("127.3.0.1", 0))
    connection.connect()
    if uses_tls:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection.sock = context.wrap_socket(connection.sock)
    credentials = base64.b64encode(b"clerk:" + commands.OVERFLOWING_TEXT.rstrip(b"\0")).decode()
    with suppress(OSError):
        connection.request("GET", "/parcel", headers={"Authorization": f"Basic {credentials}"})
        connection.getresponse()
    connection.close()


def create_postgresql(directory: Path, port: int) -> Settings:
    settings: Settings = postgresql.create_instance(directory, TOY_DIRECTORY)
    server = [*postgresql.USER_PREFIX, f"{postgresql.PROGRAM_DIRECTORY}/postgres", "--single", "-F"]
    rows = b"INSERT INTO parcels SELECT id, id FROM generate_series(1, 100000) id\nVACUUM ANALYZE\n"
    for name, statements in [("seed", PGBENCH_SCHEMA), ("data", PGBENCH_SCHEMA + rows)]:
        subprocess.check_output([*server, "-D", name, "postgres"], cwd=directory, input=statements)
    return {**settings, "command": replace_port(settings["command"], port)}


def run_postgresql_load(seconds: float) -> int:
    options = f"--no-vacuum --client=16 --jobs=2 --time={round(seconds)} --file=-".split()
    address = f"postgresql://clerk:{postgresql.PASSWORD}@127.0.0.1:{PORT}/postgres"
    command = [f"{postgresql.PROGRAM_DIRECTORY}/pgbench", *options, address]
    output = subprocess.check_output(command, input=PGBENCH_SCRIPT, text=True)
    return int(re.findall(r"actually processed: (\d+)", output)[0])


def run_udp_load(seconds: float) -> int:
    options = f"--port {PORT} --seconds {seconds} --threads 2 --connections 32 --udp".split()
    result = json.loads(subprocess.check_output([BINARY_DIRECTORY / "guard-load", *options]))
    return int(result["request_count"])


WORKLOADS = {
    "redis": Workload(
        create_redis, run_redis_load, lambda: commands.exchange_messages(PORT, [commands.TRIGGER])
    ),
    "nginx": Workload(create_nginx, partial(run_http_load, path="small"), send_nginx_trigger),
    "nginx-60k": Workload(create_nginx, partial(run_http_load, path="large"), send_nginx_trigger),
    "nginx-close": Workload(
        create_nginx,
        partial(run_http_load, path="small", header="Connection: close"),
        send_nginx_trigger,
    ),
    "nginx-tls": Workload(
        partial(create_nginx, uses_tls=True),
        partial(run_http_load, path="small", scheme="https"),
        partial(send_nginx_trigger, uses_tls=True),
    ),
    "nginx-tls-close": Workload(
        partial(create_nginx, uses_tls=True),
        partial(run_http_load, path="small", scheme="https", header="Connection: close"),
        partial(send_nginx_trigger, uses_tls=True),
    ),
    "postgresql": Workload(
        create_postgresql, run_postgresql_load, lambda: postgresql.send_trigger(PORT)
    ),
    "udp": Workload(
        lambda _directory, port: {"command": [ECHOD, "udp", str(port)]},
        run_udp_load,
        lambda: send_trigger("udp", PORT, 0),
        "udp",
    ),
}
