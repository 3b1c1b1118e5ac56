"""An alert holds no password or other value that its proof can do without."""

import functools
import hashlib
import socket
import subprocess

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import compile_toy, run_session
from tests.system.test_proofs import SOURCE_DIRECTORY
from toys import load_all_toys
from toys.client import run_session as run_toy_session
from toys.redis_module import commands as redis

TRIGGER = b"A" * 120
PASSWORD = b"dummy7secret"


def make_hashed_account(password):
    return b"digest %d" % functools.reduce(lambda sum, byte: (sum * 31 + byte) % 2**32, password, 0)


@pytest.fixture
def start_hosts(create_cluster, tmp_path):
    """Start a host for each content of the toy's world-readable file of accounts."""

    def start(source_name, accounts, flags="", **replica):
        cluster = create_cluster(len(accounts))
        program = compile_toy(
            str(SOURCE_DIRECTORY / source_name), tmp_path, f'{flags} -DDATA_PATH=getenv("USERS")'
        )
        for index, (host, content) in enumerate(zip(cluster, accounts)):
            path = tmp_path / f"users-{index}.conf"
            path.write_bytes(content)
            host.add_service(
                name="toy",
                listen=host.listen,
                framing="line",
                command=[str(program), "{port}"],
                environment=[f"USERS={path}"],
                replica={"files": [str(path)], **replica},
            )
        cluster.start()
        for host in cluster:
            wait_for_service(host, lambda status: status["can_verify"])
        return cluster.hosts

    return start


def export_raised_alert(host):
    (event,) = wait_until(lambda: host.read_events("alert_raised"))
    wait_for_coverage(host)
    path = host.directory / "exported.alert"
    host.run("alert", "export", event["alert_id"], "-o", path)
    return path.read_bytes()


def list_credential_warnings(host):
    return [warning for warning in host.get_status()["warnings"] if "credential" in warning]


@pytest.mark.parametrize("password", [PASSWORD, b"zq7x", b"q7z", b"Dum#7=Zq9;Kv"])
def test_each_host_fills_in_its_own_password(start_hosts, password):
    accounts = [b"password " + value for value in (password, password, b"another7dummy7value")]
    origin, *receivers = start_hosts("password_login.c", accounts)
    run_session(origin.port, b"LOGIN " + password, TRIGGER)
    assert password not in export_raised_alert(origin)
    for host in receivers:
        wait_for_coverage(host)
    assert list_credential_warnings(origin) == []


@pytest.mark.parametrize("password", [PASSWORD, b"zq7x", b"dummy;7:x"])
def test_alert_omits_the_password_of_another_client(start_hosts, password):
    origin, receiver = start_hosts("shared_login.c", [b"admin " + password] * 2)
    assert run_session(origin.port, b"LOGIN admin " + password) == [b"OK"]
    run_session(origin.port, TRIGGER)
    assert password[:4] not in export_raised_alert(origin)
    wait_for_coverage(receiver)


def test_injection_through_a_form_gets_a_placeholder(start_hosts):
    accounts = [b"password " + PASSWORD, b"password another7dummy7value"]
    origin, receiver = start_hosts("password_login.c", accounts)
    run_session(origin.port, b"LOGIN " + PASSWORD, b"label=box%3B+inertmissingtool")
    assert PASSWORD not in export_raised_alert(origin)
    wait_for_coverage(receiver)


def test_alert_omits_every_value_that_the_proof_does_not_need(start_hosts):
    (origin,) = start_hosts("password_login.c", [b"password " + PASSWORD])
    values = [b"x-%d-y" % (number * 37 + 22) for number in range(40)]
    run_session(origin.port, b"LOGIN " + PASSWORD + b" " + b" ".join(values), TRIGGER)
    alert = export_raised_alert(origin)
    assert [value for value in values if value in alert] == []


def test_hashed_password_is_published_and_reported_if_the_operator_allows_it(start_hosts):
    accounts = [make_hashed_account(PASSWORD)] * 2
    origin, receiver = start_hosts(
        "password_login.c", accounts, "-DIS_HASHED", publish_credentials="when-needed"
    )
    run_session(origin.port, b"LOGIN " + PASSWORD, TRIGGER)
    assert PASSWORD in export_raised_alert(origin)
    wait_for_coverage(receiver)
    origin.stop()
    origin.start()
    origin.wait_until_serving()
    assert len(list_credential_warnings(origin)) == 1
    origin.run("alert", "acknowledge")
    assert list_credential_warnings(origin) == []


@pytest.mark.parametrize(
    "password",
    [PASSWORD, *("пароль".encode(encoding) for encoding in ("utf-8", "koi8-r"))],
    ids=["ascii", "utf-8", "koi8-r"],
)
def test_hashed_password_is_withheld_by_default(start_hosts, password):
    accounts = [make_hashed_account(password)] * 2
    origin, receiver = start_hosts("password_login.c", accounts, "-DIS_HASHED")
    run_session(origin.port, b"LOGIN " + password, TRIGGER)
    assert password not in export_raised_alert(origin)
    assert list_credential_warnings(origin) == []
    wait_for_service(receiver, lambda status: status["unverifiable_check_count"])
    assert receiver.get_service_status()["refuted_check_count"] == 0


@pytest.mark.parametrize(
    "password, part",
    [(b"Kq3mZt8Rw2=Xn", b"Kq3mZt8Rw2"), (b"8Rw:Kq3mZt;2Lp", b"8Rw"), (b"Kq3:mZt;8Rw", b"Kq3")],
    ids=["assigned", "delimited", "fragmented"],
)
def test_hashed_password_is_withheld_across_its_delimiters(start_hosts, password, part):
    (origin,) = start_hosts("password_login.c", [make_hashed_account(password)], "-DIS_HASHED")
    run_session(origin.port, b"LOGIN " + password, TRIGGER)
    assert b"LOGIN " + part not in export_raised_alert(origin)


def encode_mqtt_packet(packet_type, text, rest):
    body = len(text).to_bytes(2, "big") + text + rest
    return bytes([packet_type, len(body)]) + body


def test_mqtt_pipeline_discloses_neither_its_password_nor_its_data(create_cluster, tmp_path):
    password, card_number = b"Kq3mZt8Rw2Lp5=Xn", b"4539148803436467"
    password_path, config_path = tmp_path / "passwords", tmp_path / "mosquitto.conf"
    subprocess.run(["mosquitto_passwd", "-b", "-c", password_path, "sensor", password], check=True)
    config_path.write_text(
        f"listener 1883 127.0.0.1\nuser root\npassword_file {password_path}\n"
        f"plugin {TOY_DIRECTORY / 'mosquitto-parcel.so'}\n"
    )
    cluster = create_cluster(1)
    (host,) = cluster
    host.add_service(
        name="broker",
        listen=host.listen,
        command=["mosquitto", "-c", str(config_path)],
        service_port=1883,
        replica={"files": [str(config_path), str(password_path)]},
    )
    cluster.start()
    wait_for_service(host, lambda status: status["can_verify"])
    pipeline = encode_mqtt_packet(0x10, b"MQTT", b"\4\xc2\0\x3c\0\0\0\6sensor\0\x10" + password)
    for payload in (card_number, b"A" * 100):
        pipeline += encode_mqtt_packet(0x30, b"payments/cards/7", payload)
    with socket.create_connection(("127.0.0.1", host.port)) as connection:
        connection.sendall(pipeline)
        alert = export_raised_alert(host)
    assert [text for text in (password[:7], card_number[-7:], b"payments") if text in alert] == []


def test_alert_omits_the_unneeded_piece_of_an_earlier_request(start_hosts):
    origin, receiver = start_hosts("password_login.c", [b""] * 2, "-DACCEPTS_DATE")
    run_session(origin.port, b"SINCE 2026-10-23/4539148803436467", TRIGGER)
    assert b"8803436467" not in export_raised_alert(origin)
    wait_for_coverage(receiver)


@pytest.mark.parametrize(
    "password",
    [b"Kq3:mZt=8Rw 2Lp", hashlib.sha512().hexdigest().encode() * 2],
    ids=["short", "long"],
)
def test_redis_pipeline_discloses_neither_its_password_nor_its_data(create_cluster, password):
    cluster = create_cluster(1)
    (host,) = cluster
    settings = redis.get_service_settings(TOY_DIRECTORY, host.listen)
    digest = hashlib.sha256(password).hexdigest()
    settings["command"] += ["--user", "default", "on", f"#{digest}", "~*", "+@all"]
    host.add_service(**settings)
    cluster.start()
    wait_for_service(host, lambda status: status["can_verify"])
    requests = [(b"AUTH", password), (b"SET", b"customer", b'{"mokonkwo@example.com":"gold"}')]
    pipeline = b"".join(redis.encode_command(*words) for words in requests)
    with socket.create_connection(("127.0.0.1", host.port)) as connection:
        connection.sendall(pipeline + redis.TRIGGER)
        alert = export_raised_alert(host)
    assert [text for text in (password[:7], password[-7:], b"mokonkwo") if text in alert] == []
    assert list_credential_warnings(host) == []


@pytest.mark.xfail(raises=AssertionError, reason="see docs/known-issues.md")
def test_other_host_verifies_an_exploit_behind_a_hashed_password(start_hosts):
    accounts = [make_hashed_account(PASSWORD)] * 2
    origin, receiver = start_hosts("password_login.c", accounts, "-DIS_HASHED")
    run_session(origin.port, b"LOGIN " + PASSWORD, TRIGGER)
    wait_for_service(
        receiver, lambda status: status["unverifiable_check_count"] or status["filter_count"]
    )
    assert receiver.get_service_status()["filter_count"] == 1


@pytest.mark.parametrize(
    "account, flags, expected",
    [
        (b"password " + PASSWORD, "", "passed"),
        (make_hashed_account(PASSWORD), "-DIS_HASHED", "passed_until_login"),
    ],
    ids=["plain", "hashed"],
)
def test_status_shows_a_withheld_login_before_any_alert(start_hosts, account, flags, expected):
    (host,) = start_hosts("password_login.c", [account], flags)
    assert run_session(host.port, b"LOGIN " + PASSWORD, b"crate") == [b"OK", b"OK"]
    wait_until(lambda: host.run("service", "test", "toy", "--recent", check=False).returncode == 0)
    assert host.get_service_status()["replica_test"] == expected


@pytest.mark.parametrize(
    "replica",
    [
        {"publish_credentials": "never"},
        pytest.param({}, marks=pytest.mark.xfail(raises=AssertionError)),
    ],
    ids=["never", "default"],
)
def test_alert_omits_a_password_of_the_program(create_cluster, replica):
    toy = load_all_toys()["drivers"]
    (host,) = create_cluster(1, toy, replica=replica)
    run_toy_session(toy, host.port, toy.build_trigger())
    assert b"toy-password" not in export_raised_alert(host)


@pytest.mark.xfail(raises=AssertionError, reason="see docs/known-issues.md")
def test_alert_does_not_disclose_the_length_of_a_password(start_hosts):
    (origin,) = start_hosts("password_login.c", [b"password " + PASSWORD])
    run_session(origin.port, b"LOGIN " + PASSWORD, TRIGGER)
    assert b"LOGIN " + b"A" * len(PASSWORD) + b"\n" not in export_raised_alert(origin)


def test_date_that_the_exploit_needs_is_no_password(start_hosts):
    origin, receiver = start_hosts("password_login.c", [b""] * 2, "-DACCEPTS_DATE")
    run_session(origin.port, b"SINCE 2026-10-23", TRIGGER)
    wait_for_coverage(receiver)


def test_traced_proof_omits_the_earlier_requests(start_hosts):
    (origin,) = start_hosts("status_port.c", [b""])
    records = [b"STORE customer=Margarethe", b"STORE user=olaf password=" + PASSWORD]
    run_session(origin.port, *records, b"PRINT " + "box; inertmissingtool".encode("utf-16-le"))
    assert b"STORE" not in export_raised_alert(origin)
    assert list_credential_warnings(origin) == []


def test_password_stays_for_hosts_that_fill_no_placeholder(start_hosts):
    (origin,) = start_hosts(
        "password_login.c", [b"password " + PASSWORD], publish_credentials="always"
    )
    run_session(origin.port, b"LOGIN " + PASSWORD, TRIGGER)
    assert PASSWORD in export_raised_alert(origin)
    assert len(list_credential_warnings(origin)) == 1


@pytest.mark.parametrize("name", ["freight", "bookings", "docks", "seals"])
def test_alert_without_a_login_reports_no_credential(create_cluster, name):
    toy = load_all_toys()[name]
    (host,) = create_cluster(1, toy)
    run_toy_session(toy, host.port, toy.build_trigger())
    host.wait_for_filter_count()
    assert list_credential_warnings(host) == []


@pytest.mark.xfail(raises=AssertionError, reason="see docs/known-issues.md")
def test_alert_omits_a_hashed_password_of_short_words(start_hosts):
    password = b"cat:dog;owl"
    (origin,) = start_hosts("password_login.c", [make_hashed_account(password)], "-DIS_HASHED")
    run_session(origin.port, b"LOGIN " + password, TRIGGER)
    assert password not in export_raised_alert(origin)


@pytest.mark.xfail(raises=AssertionError, reason="see docs/known-issues.md")
def test_alert_omits_short_words_that_the_proof_does_not_need(start_hosts):
    (origin,) = start_hosts("password_login.c", [b"password " + PASSWORD])
    run_session(origin.port, b"LOGIN " + PASSWORD + b" Kim Roe", TRIGGER)
    assert b"Kim Roe" not in export_raised_alert(origin)
