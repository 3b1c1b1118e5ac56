"""Private files that appear or are replaced after a service has started."""

import hashlib
import signal
import subprocess
import sys

import pytest

from harness.cluster import wait_until
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_local_access import SECRET, add_canary_service, requires_root, run_operation
from tests.system.test_proofs import SOURCE_DIRECTORY
from tests.system.test_proofs import start_hosts  # noqa: F401
from tests.system.test_tls import SERVICE_PATH, add_tls_service, create_identity

# flake8: noqa: F811
open_bug = pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")


@requires_root
@pytest.mark.parametrize("size_bytes, file_count", [(0, 0), (2 << 20, 0), (0, 300), (0, 2100)])
def test_replica_of_a_root_service_gets_no_late_private_file(
    start_hosts, tmp_path, size_bytes, file_count
):
    package_directory = tmp_path / "lib/reader"
    package_directory.mkdir(parents=True)
    (package_directory / "template").write_bytes(bytes(size_bytes))
    for index in range(file_count):
        (package_directory / f"page{index}").touch()
    (tmp_path / "bin").mkdir()
    flags = f'-DDATA_PATH="{package_directory}"'
    program_path = compile_toy(str(SOURCE_DIRECTORY / "package_reader.c"), tmp_path / "bin", flags)
    (host,) = start_hosts([program_path], replica={"probe_request": "READ\n"})
    (package_directory / "session.key").touch(0o600)
    (package_directory / "session.key").write_text(SECRET)
    assert SECRET not in host.query("service", "test", "toy")["reply"]


def test_service_cannot_read_a_replaced_configuration_in_a_shared_directory(create_cluster):
    (host,) = cluster = create_cluster(1)
    (host.directory / "notes.txt").touch()
    add_canary_service(host)
    cluster.start()
    content = f"# {SECRET}\n{host.config_path.read_text()}"
    for _ in range(100):
        host.config_path.unlink()
        host.config_path.write_text(content)
        assert SECRET not in run_operation(host, f"read {host.config_path}")
    path = host.directory / "added.txt"
    path.write_text("public")
    wait_until(lambda: run_operation(host, f"read {path}") == "ok public")
    path.rename(host.directory / "renamed.txt")
    wait_until(lambda: run_operation(host, f"stat {path}") == "failed")


def test_replica_lacks_a_replaced_tls_key_after_a_restart(create_cluster):
    (host,) = cluster = create_cluster(1)
    path = host.directory / "tls" / "copy.pem"
    replica = {"files": [path.parent], "probe_request": f"digest {path}\n"}
    key = add_tls_service(host, replica=replica)["key"].read_bytes()
    path.write_bytes(key)
    cluster.start()
    host.stop(signal.SIGTERM)
    create_identity(path.parent)
    cluster.start()
    assert hashlib.sha256(key).hexdigest() not in host.query("service", "test", "tls")["reply"]


# It loads a second certificate and key, as for another server name.
SECOND_IDENTITY_SOURCE = """
import ssl, sys
ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(*sys.argv[-2:])
"""


@pytest.mark.parametrize("is_renewed", [False, True])
def test_replica_starts_with_a_former_identity_that_the_service_still_loads(
    create_cluster, is_renewed
):
    (host,) = cluster = create_cluster(1)
    paths = create_identity(host.directory / "tls")
    copies = [path.with_suffix(".old") for path in paths.values()]
    for path, copy in zip(paths.values(), copies):
        copy.write_bytes(path.read_bytes())
    script_path = host.directory / "service.py"
    script_path.write_text(SERVICE_PATH.read_text())
    command = [sys.executable, script_path, "{port}", *paths.values(), *copies]
    replica = {"files": copies, "probe_request": f"digest {copies[1]}\n"}
    host.add_service(name="tls", listen=host.listen, command=command, tls=paths, replica=replica)
    cluster.start()
    host.stop(signal.SIGTERM)
    create_identity(host.directory / "tls")
    if is_renewed:
        renewal = ["openssl", "req", "-x509", "-subj", "/CN=depot.test", "-key", copies[1]]
        subprocess.run([*renewal, "-out", copies[0]], check=True)
    script_path.write_text(SECOND_IDENTITY_SOURCE + SERVICE_PATH.read_text())
    cluster.start()
    reply = host.query("service", "test", "tls")["reply"]
    assert "hello" in reply and hashlib.sha256(copies[1].read_bytes()).hexdigest() not in reply
