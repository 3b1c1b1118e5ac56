"""The main job on Debian's unmodified Apache and PostgreSQL, each with a toy module loaded."""

import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import TOY_DIRECTORY
from toys.apache_module import daemon as apache
from toys.postgresql_module import daemon as postgresql
from toys.redis_module.commands import LABEL_CAPACITY


@pytest.fixture
def public_directory():
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        Path(name).chmod(0o755)
        yield Path(name)


def send_requests_until(stop_event, daemon, port):
    """The last request starts after stop_event is set."""
    is_last_request = False
    while not is_last_request:
        is_last_request = stop_event.wait(0.1)
        for text in [b"Hull", b"A" * LABEL_CAPACITY]:
            assert daemon.request_checksum(port, text) == str(sum(text))


@pytest.mark.parametrize("daemon", [apache, postgresql], ids=["apache", "postgresql"])
def test_one_trigger_protects_every_host(public_directory, create_cluster, daemon):
    origin, *other_hosts = cluster = create_cluster(3)
    for host in cluster:
        directory = public_directory / host.directory.name
        directory.mkdir()
        directory.chmod(0o777)
        host.add_service(listen=host.listen, **daemon.create_instance(directory, TOY_DIRECTORY))
    cluster.start()
    assert len({host.get_service_status()["build_id"] for host in cluster}) == 1

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        loads = [
            executor.submit(send_requests_until, stop_event, daemon, host.port)
            for host in other_hosts
        ]
        try:
            assert daemon.request_checksum(origin.port, b"A") == "65"
            daemon.send_trigger(origin.port)
            for seed, host in enumerate(other_hosts):
                host.wait_for_filter_count()
                daemon.send_variants(host.port, seed)
        finally:
            stop_event.set()
        for load in loads:
            load.result()

    for host in other_hosts:
        assert len(host.read_events("input_blocked")) >= 1
        assert host.get_service_status()["guard"]["blocked_count"] == 5
        assert not host.read_events("service_crashed")
    (alert,) = origin.query("alert", "list")
    assert "SCRAM" not in origin.run("alert", "show", alert["id"]).stdout
