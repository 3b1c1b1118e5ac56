"""Class loading on the JVM, and script injection in Python and Node."""

import base64
import socket
from random import Random

import pytest

from harness.cluster import TIMEOUT_SECONDS, TOY_DIRECTORY, wait_until
from tests.system.alerts import CLASS_LOADING, SCRIPT_INJECTION
from tests.system.effect_toys import start_hosts
from tests.system.execution_filters import wait_for_coverage
from tests.system.runtime_toys import TOYS, compile_reports, send_line, serve_directory
from tests.system.test_effects import export_verified_alert, verify_alert
from toys import client
from toys.services.orders.traffic import encode_object, encode_order, encode_stream

ALERT_TYPES = {"class-loading": CLASS_LOADING, "script-injection": SCRIPT_INJECTION}
for_each_toy = pytest.mark.parametrize("toy", TOYS.values(), ids=TOYS)
for_each_data_path = pytest.mark.parametrize("data_path", ["proxy", "kernel"])


def start_toy(tmp_path, toy, data_path="proxy", host_count=1, is_patched=False, **settings):
    command = toy.get_command(TOY_DIRECTORY, is_patched)
    return start_hosts(tmp_path, data_path, command, host_count, shadow_share=0.0, **settings)


def is_verified(host, toy, messages):
    return '"verified"' in verify_alert(host, messages, ALERT_TYPES[toy.alert_type])


def assert_benign_sessions_pass(toy, host, count):
    for session in [
        *toy.build_near_miss_sessions(Random(count)),
        *toy.generate_benign_sessions(seed=count, count=count),
    ]:
        assert client.count_failed_requests(toy, host.port, session) == 0, session.description


def assert_variants_fail(toy, host, count):
    evidence = send_line(host, "STATUS")
    for variant in toy.generate_variants(seed=7, count=count):
        assert b"ERROR" in client.run_session(toy, host.port, variant)[-1], variant
    assert send_line(host, "STATUS") == evidence


def maps_hook_library(host):
    with open(f"/proc/{host.get_service_status()['pid']}/maps") as mappings:
        return "tocsin-runtime-hooks" in mappings.read()


@for_each_toy
@for_each_data_path
def test_filter_stops_variants_and_no_benign_request(tmp_path, toy, data_path):
    with start_toy(tmp_path, toy, data_path, host_count=2) as (origin, receiver):
        evidence = send_line(receiver, "STATUS")
        assert not maps_hook_library(receiver)
        with socket.create_connection(("127.0.0.1", receiver.port), TIMEOUT_SECONDS) as earlier:
            client.run_session(toy, origin.port, toy.build_trigger())
            wait_for_coverage(origin)
            wait_for_coverage(receiver)
            earlier.sendall(*toy.build_trigger().get_messages())
            assert earlier.makefile().readline().startswith("ERROR")
        (event,) = origin.read_events("alert_raised")
        assert (event["type"], event["detector"]) == (toy.alert_type, "effect_monitor")
        assert maps_hook_library(receiver)
        assert_variants_fail(toy, receiver, 1000)
        assert_benign_sessions_pass(toy, receiver, 200)
        assert send_line(receiver, "STATUS") == evidence


@pytest.mark.parametrize(
    "name, data_path", [("orders", "kernel"), ("quotes-python", "proxy"), ("quotes-node", "proxy")]
)
def test_check_outlives_a_restart_and_ends_with_its_filter(tmp_path, name, data_path):
    toy = TOYS[name]
    with start_toy(tmp_path, toy, data_path) as (host,):
        client.run_session(toy, host.port, toy.build_trigger())
        wait_for_coverage(host)
        evidence = client.read_bug_evidence(toy, host.port)
        if data_path == "kernel":
            host.service.kill()
        else:
            host.stop()
            host.start()
        wait_until(lambda: client.read_bug_evidence(toy, host.port) not in (None, evidence))
        assert_variants_fail(toy, host, 10)
        assert_benign_sessions_pass(toy, host, 5)

        (listed,) = host.query("filter", "list")
        trigger = toy.build_trigger().get_messages()[0].decode().rstrip()
        start = send_line(host, "STATUS").split()[1]
        for action, reply in [("disable", "OK"), ("enable", "ERROR"), ("disable", "OK")]:
            host.run("filter", action, listed["id"])
            wait_until(lambda: send_line(host, trigger).startswith(reply))
        assert send_line(host, "STATUS").split()[1] == start


@for_each_toy
@pytest.mark.parametrize("is_patched", [False, True])
def test_only_an_exploit_of_a_vulnerable_service_is_verified(tmp_path, toy, is_patched):
    with start_toy(tmp_path, toy, is_patched=is_patched) as (host,):
        assert is_verified(host, toy, toy.build_trigger().get_messages()) != is_patched
        for session in [] if is_patched else toy.build_near_miss_sessions(Random(1)):
            assert not is_verified(host, toy, session.get_messages()), session.description


@for_each_toy
def test_service_that_runs_code_by_design_gets_no_filter(tmp_path, toy):
    with start_toy(tmp_path, toy, allowed_effects=[toy.alert_type]) as (host,):
        assert not is_verified(host, toy, toy.build_trigger().get_messages())


@pytest.mark.parametrize(
    "name, attacks, benign_line, benign_reply",
    [
        (
            "quotes-python",
            ["NOTE ') + runMarker('a", "NOTE a' + str(addTax.__globals__['runMarker']('')) + '"],
            "NOTE runMarker(1)",
            "OK 12",
        ),
        (
            "quotes-python",
            ["RULE __import__('__main__').runMarker('a')", "RULE open('toy-marker.log', 'a')"],
            "RULE addTax(max(price, quantity))",
            "OK 120",
        ),
        (
            "quotes-node",
            ["NOTE ') + runMarker('a", "NOTE a' + globalThis['run' + 'Marker']('') + '"],
            "NOTE runMarker(1)",
            "OK 12",
        ),
        (
            "quotes-node",
            ["RULE runMarker('a')", "RULE (function () { return this; })().runMarker('')"],
            "RULE addTax(Math.max(price, quantity))",
            "OK 120",
        ),
        (
            "quotes-node",
            ["SCRIPT runMarker('a')", "SCRIPT this.runMarker('')"],
            "SCRIPT 6 * 7",
            "OK 42",
        ),
        (
            "orders",
            ["CREATE OrderServer$ExternalMarker", "CREATE java.lang.ProcessBuilder"],
            "CREATE OrderServer$StockReport",
            "OK stock",
        ),
    ],
)
def test_runtime_hooks_detect_other_bugs(tmp_path, name, attacks, benign_line, benign_reply):
    toy = TOYS[name]
    with start_toy(tmp_path, toy, runtime_hooks=[toy.alert_type]) as (host,):
        wait_until(lambda: maps_hook_library(host))
        send_line(host, attacks[0])
        wait_for_coverage(host)
        evidence = send_line(host, "STATUS")
        for attack in attacks:
            assert send_line(host, attack) in ("ERROR", "ERROR ClassNotFoundException"), attack
        assert send_line(host, benign_line) == benign_reply
        assert send_line(host, "STATUS") == evidence


@pytest.mark.parametrize("path", ["", "reports.jar"])
def test_classes_come_only_from_configured_origins(tmp_path, path):
    toy, reports = TOYS["orders"], compile_reports(tmp_path / "reports")
    with serve_directory(reports) as repository, serve_directory(reports) as other:
        java, *arguments = toy.get_command(TOY_DIRECTORY)
        command = [java, f"-Dorders.repository={repository}", *arguments]
        with start_hosts(tmp_path, "proxy", command, shadow_share=0.0) as (origin, receiver):
            assert not is_verified(receiver, toy, [f"FETCH {other}reports.jar\n".encode()])
            assert send_line(origin, f"LOAD {other}{path} RemoteMarker") == "OK RemoteMarker"
            wait_for_coverage(receiver)

            evidence = send_line(receiver, "STATUS")
            uploads = compile_reports(tmp_path / "uploads")
            uploads.joinpath("reports.jar").chmod(0o666)
            for url in [other, f"{other}reports.jar", f"file:{uploads}/reports.jar"]:
                reply = send_line(receiver, f"LOAD {url} RemoteMarker")
                assert reply == "ERROR ClassNotFoundException", url
            for url in [repository, f"{repository}reports.jar", f"file:{reports}/"]:
                assert send_line(receiver, f"LOAD {url} SalesReport") == "OK SalesReport", url
            assert send_line(receiver, f"FETCH {other}SalesReport.class").startswith("OK")
            assert send_line(receiver, "STATUS") == evidence


def test_loader_with_a_fixed_origin_gets_no_filter(tmp_path):
    toy, repository = TOYS["orders"], "http://repository.test:8081/"
    java, *arguments = toy.get_command(TOY_DIRECTORY, patched=True)
    command = [java, f"-Dorders.repository={repository}", *arguments]
    with start_hosts(tmp_path, "proxy", command, 1) as (host,):
        for url in [repository, "http://other.test:8081/"]:
            assert not is_verified(host, toy, [f"LOAD {url} SalesReport\n".encode()])


@pytest.mark.parametrize("verb", ["DEFINE", "DOWNLOAD", "LOAD"])
def test_class_that_a_client_supplies_is_refused(tmp_path, verb):
    reports = compile_reports(tmp_path / "reports")

    def encode_file(name):
        return base64.b64encode((reports / name).read_bytes()).decode()

    with serve_directory(reports) as url, start_toy(tmp_path, TOYS["orders"]) as (host,):
        attack, benign_line = (
            {
                "DEFINE": f"DEFINE {encode_file(f'{name}.class')}",
                "DOWNLOAD": f"DOWNLOAD {url}{name}.class",
                "LOAD": f"LOAD file:{f'{reports}/' if name == 'SalesReport' else 'a.jar'} {name}",
            }[verb]
            for name in ("RemoteMarker", "SalesReport")
        )
        if verb == "LOAD":
            assert send_line(host, f"UPLOAD a.jar {encode_file('reports.jar')}") == "OK a.jar"
        assert send_line(host, attack) == "OK RemoteMarker"
        wait_for_coverage(host)
        assert send_line(host, attack) == "ERROR ClassNotFoundException"
        assert send_line(host, benign_line) == "OK SalesReport"


def test_alert_omits_values_that_the_injection_does_not_need(tmp_path):
    with start_toy(tmp_path, TOYS["quotes-node"]) as (host,):
        send_line(host, "QUOTE price != 'alice7731' && 55296083*runMarker('token4417')")
        alert = export_verified_alert(host)
        assert b"alice" not in alert and b"4417" not in alert and b"55296083" not in alert


def test_alert_omits_the_strings_of_a_serialised_stream(tmp_path):
    with start_toy(tmp_path, TOYS["orders"]) as (host,):
        stream = encode_stream(encode_order(b"alice7731", encode_object(b"Marker", b"token4417")))
        send_line(host, "ORDER " + stream.decode())
        content = base64.b64decode(export_verified_alert(host).split(b"ORDER ")[1].split()[0])
        assert b"$Marker" in content and b"alice" not in content and b"4417" not in content
