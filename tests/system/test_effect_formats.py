"""Paths and libraries inside the formats of HTTP services. The toy is data/effects/portal.py."""

import base64
import gzip
import hmac
import io
import json
import socket
import subprocess
import tarfile
import zipfile

import pytest

from harness.cluster import TIMEOUT_SECONDS
from tests.system.alerts import FILE_WRITE, LIBRARY_LOAD
from tests.system.effect_toys import SOURCE_DIRECTORY
from tests.system.effect_toys import start_hosts_without_shadow_replay as start_hosts
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_effects import verify_alert
from toys.services.documents.traffic import build_library

COMMAND = ["/usr/bin/python3", SOURCE_DIRECTORY / "portal.py", "{port}"]


def encode_request(target, body=b"text", content_type="text/plain"):
    head = f"PUT {target} HTTP/1.1\r\nHost: depot\r\nContent-Type: {content_type}\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


def is_accepted(host, request):
    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(request)
        return int(connection.makefile("rb").readline().split()[1]) == 204


def build_write_requests(name):
    """Return a request of each format that writes `name`, relative to uploads/."""
    zip_file, tar_file = io.BytesIO(), io.BytesIO()
    with zipfile.ZipFile(zip_file, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("first.txt", "first")
        archive.writestr(name, "second")
    with tarfile.open(fileobj=tar_file, mode="w") as archive:
        archive.addfile(tarfile.TarInfo(name))
    part = f'--b\r\nContent-Disposition: form-data; name="f"; filename="{name}"\r\n\r\nx\r\n--b--'
    directory, _, file_name = name.rpartition("/")
    fields = json.dumps({"directory": directory, "name": file_name})
    return {
        "url": encode_request("/uploads/" + name),
        "escaped url": encode_request("/uploads/" + name.replace("/", "%2F")),
        "form": encode_request("/form", part.encode(), "multipart/form-data; boundary=b"),
        "json": encode_request("/json", fields.replace("/", "\\/").encode()),
        "zip": encode_request("/zip", zip_file.getvalue()),
        "tar": encode_request("/tar", tar_file.getvalue()),
    }


@pytest.fixture
def library(tmp_path):
    """An ordinary library, of about 15 KB, whose constructor does nothing."""
    source = b"__attribute__((constructor)) void run_marker(void) {}"
    path = tmp_path / "marker.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", path], input=source, check=True)
    return path.read_bytes()


def build_library_requests(library):
    fields = json.dumps({"library": base64.b64encode(library).decode()})
    signature = hmac.digest(b"test key", library, "sha256").hex()
    return {
        "extension": encode_request("/extension", fields.encode()),
        "memory": encode_request("/memory", library),
        "signed": encode_request("/signed/" + signature, library),
    }


def test_each_format_has_a_proof_and_no_correct_route_has_one(tmp_path, library):
    with start_hosts(tmp_path, "proxy", COMMAND, 1) as (host,):

        def is_proven(request, alert_type=FILE_WRITE):
            return '"verified"' in verify_alert(host, [request], alert_type)

        for name in ["../outside/m", "../" * 9 + "var/tmp/toy-marker.txt"]:
            requests = build_write_requests(name)
            assert [kind for kind in requests if not is_proven(requests[kind])] == []
        requests = build_write_requests("drafts/../inside.txt")
        for target in ["/checked/../exports/a", "/prefixed/../../a", "/prefixed/a/../../../a"]:
            requests[target] = encode_request(target)
        assert [kind for kind in requests if is_proven(requests[kind])] == []
        requests = build_library_requests(library) | {"codec": encode_request("/codec", library)}
        proven_kinds = [kind for kind in requests if is_proven(requests[kind], LIBRARY_LOAD)]
        assert proven_kinds == ["extension", "memory"]


def test_one_alert_stops_the_other_formats_and_no_correct_route(tmp_path, library):
    with start_hosts(tmp_path, "kernel", COMMAND, 1) as (host,):
        assert is_accepted(host, build_write_requests("../outside/first")["zip"])
        wait_for_coverage(host)
        for kind, request in build_write_requests("../outside/second").items():
            assert not is_accepted(host, request), kind
        assert not is_accepted(host, encode_request("/gzip", gzip.compress(b"../outside/third")))
        assert [path.name for path in (host.root / "outside").iterdir()] == ["first"]
        for kind, request in build_write_requests("drafts/../inside.txt").items():
            assert is_accepted(host, request), kind
        assert is_accepted(host, encode_request("/checked/../exports/a"))

        assert is_accepted(host, build_library_requests(library)["extension"])
        wait_for_coverage(host, 2)
        for kind in ["extension", "memory"]:
            assert not is_accepted(host, build_library_requests(build_library(kind.encode()))[kind])
        signed_request = build_library_requests(build_library(b"signed"))["signed"]
        assert is_accepted(host, signed_request)
        assert is_accepted(host, encode_request("/codec"))
