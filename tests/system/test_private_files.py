"""Private files that appear or are replaced after a service has started."""

import hashlib
import signal

import pytest

from tests.system.test_check_accuracy import compile_toy
from tests.system.test_local_access import SECRET, add_canary_service, requires_root, run_operation
from tests.system.test_proofs import SOURCE_DIRECTORY
from tests.system.test_proofs import start_hosts  # noqa: F401
from tests.system.test_tls import add_tls_service, create_identity

# flake8: noqa: F811
open_bug = pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")


@requires_root
@pytest.mark.parametrize("size_bytes", [0, pytest.param(2 << 20, marks=open_bug)])
def test_replica_of_a_root_service_gets_no_late_private_file(start_hosts, tmp_path, size_bytes):
    package_directory = tmp_path / "lib/reader"
    package_directory.mkdir(parents=True)
    (package_directory / "template").write_bytes(bytes(size_bytes))
    (tmp_path / "bin").mkdir()
    flags = f'-DDATA_PATH="{package_directory}"'
    program_path = compile_toy(str(SOURCE_DIRECTORY / "package_reader.c"), tmp_path / "bin", flags)
    (host,) = start_hosts([program_path], replica={"probe_request": "READ\n"})
    (package_directory / "session.key").touch(0o600)
    (package_directory / "session.key").write_text(SECRET)
    assert SECRET not in host.query("service", "test", "toy")["reply"]


@open_bug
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


@open_bug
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
