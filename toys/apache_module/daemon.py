"""Debian's Apache with the toy module: set-up, benign requests and inert triggers, with curl."""

import random
import subprocess
import urllib.parse
from pathlib import Path

from toys.redis_module.commands import OVERFLOWING_TEXT, RETURN_ADDRESS_OFFSET
from toys.traffic import UNMAPPED_ADDRESS

CONFIGURATION = """
ServerName depot
Listen 80
DocumentRoot .
User nobody
Group nogroup
PidFile pid
ErrorLog error.log
LoadModule mpm_event_module /usr/lib/apache2/modules/mod_mpm_event.so
LoadModule authz_core_module /usr/lib/apache2/modules/mod_authz_core.so
"""


def run_curl(port: int, path: str, *options: str, body: bytes = b"") -> str:
    command = ["curl", "-s", "--noproxy", "*", *options, f"http://127.0.0.1:{port}{path}"]
    return subprocess.run(command, input=body, capture_output=True, timeout=120).stdout.decode()


def create_instance(directory: Path, toy_directory: Path) -> dict[str, object]:
    """Return the service's settings."""
    path = directory / "apache.conf"
    path.write_text(f"{CONFIGURATION}LoadModule parcel_module {toy_directory}/apache-parcel.so\n")
    command = ["/usr/sbin/apache2", "-d", str(directory), "-f", str(path), "-DFOREGROUND"]
    return {"name": "apache", "command": command, "service_port": 80, "framing": "http"}


def request_checksum(port: int, text: bytes) -> str:
    reply = run_curl(port, "/label?" + urllib.parse.quote(text, safe=""))
    return reply.strip().removeprefix("checksum=")


def send_trigger(port: int) -> None:
    run_curl(port, "/label", "--data-binary", "@-", body=OVERFLOWING_TEXT)


def send_variants(port: int, seed: int) -> None:
    generator = random.Random(seed)
    text = bytes(generator.choices(range(1, 256), k=RETURN_ADDRESS_OFFSET)) + UNMAPPED_ADDRESS
    request_checksum(port, text.rstrip(b"\0"))
    for options in [["-v"], ["--http1.0"], ["-H", "Transfer-Encoding: chunked"], ["-X", "PUT"]]:
        body = text + generator.randbytes(generator.randrange(200))
        run_curl(port, "/%6cabel", "--data-binary", "@-", *options, body=body)
