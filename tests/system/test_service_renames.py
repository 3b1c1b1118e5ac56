"""A renamed service keeps the filters and decisions of all its builds."""

import signal
import socket

import pytest

from tests.system import label
from tests.system.test_filter_lifetime import (  # noqa: F401
    get_filter_id,
    host,
    restart_agent,
    service,
    update_program,
)

# flake8: noqa: F811
GREETING_SOURCE = """
import socket, sys
greeting = open(%r, "rb").read()
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as connection:
        if connection.recv(100):
            connection.sendall(greeting)
"""


def edit_name(host, former_name, name):
    text = host.config_path.read_text()
    host.config_path.write_text(text.replace(f'name = "{former_name}"', f'name = "{name}"'))


def rename_service(host, former_name, name):
    edit_name(host, former_name, name)
    host.run("config", "reload")
    label.wait_for_service(host, lambda status: status["name"] == name)
    label.wait_for_recheck(host)


def test_start_under_the_first_name_loads_the_filters_of_the_second(host):
    rename_service(host, "label", "tags")
    label.wait_for_coverage(host)
    label.send_request(host, label.build_trigger(label.UNMAPPED_ADDRESS, 1104, b"Na"))
    label.wait_for_coverage(host, 2)
    edit_name(host, "tags", "label")
    restart_agent(host, signal.SIGTERM)
    label.wait_for_recheck(host)
    assert label.send_variant(host, 1112, b"Na") == "CLOSED"


def test_retained_check_outlasts_renames_and_a_restart(host, service):
    service.password_path.write_text("b")
    label.restart_service(host)
    label.wait_for_service(host, lambda status: status["retained_filter_ids"])
    rename_service(host, "label", "tags")
    rename_service(host, "tags", "stickers")
    assert label.send_variant(host, prefix=b"Lb") == "CLOSED"
    restart_agent(host)
    assert label.send_variant(host, prefix=b"Lb") == "CLOSED"


def test_enablement_after_a_rename_holds_for_an_earlier_build(host, service):
    host.run("filter", "disable", get_filter_id(host))
    update_program(host, service, PADDING_BYTES=64)
    rename_service(host, "label", "tags")
    assert label.list_filter_states(host) == ["disabled"]
    host.run("filter", "enable", get_filter_id(host))
    build_id = host.get_service_status()["build_id"]
    service.install_program()
    host.run("service", "restart", "tags")
    label.wait_for_service(host, lambda status: status["build_id"] != build_id)
    label.wait_for_recheck(host)
    assert label.send_variant(host) == "CLOSED"


def test_other_program_without_a_replica_is_served_on_the_same_port(host, tmp_path):
    data_path = tmp_path / "greeting"
    data_path.write_text("hello")
    data_path.chmod(0o600)
    host.config_path.write_text(host.config_path.read_text().partition("\n[[service]]")[0])
    command = ["/usr/bin/python3", "-c", GREETING_SOURCE % str(data_path), "{port}"]
    host.add_service(name="web", listen=host.listen, command=command)
    host.run("config", "reload")
    label.wait_for_service(host, lambda status: status["name"] == "web")
    with socket.create_connection(("127.0.0.1", host.port), 40) as connection:
        connection.sendall(b"GET")
        assert connection.recv(16) == b"hello"


def test_renamed_update_without_a_replica_holds_a_known_exploit(create_cluster, service):
    """The update keeps the bug, changes its function, and needs a file that replicas lack."""
    license_path = service.directory / "license"
    license_path.write_text("key")
    license_path.chmod(0o600)
    service.install_program()
    (host,) = service.start_cluster(create_cluster(1), f"{license_path}.link")
    service.submit_alert(host)
    label.wait_for_coverage(host)
    host.stop(signal.SIGTERM)
    service.install_program(VERSION=2, LABEL_BYTES=80)
    text = host.config_path.read_text()
    host.config_path.write_text(text.replace(f"{license_path}.link", str(license_path)))
    edit_name(host, "label", "tags")
    host.start()
    host.wait_for_status(lambda status: "replica of program" in " ".join(status["warnings"]))
    with socket.create_connection(("127.0.0.1", host.port), 2) as connection:
        with pytest.raises(TimeoutError):
            label.exchange_request(connection, label.build_trigger(label.MARKER_ADDRESS, 136))
    assert not host.get_status()["serving"]
