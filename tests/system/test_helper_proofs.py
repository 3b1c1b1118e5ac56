"""A helper that `replica.files` does not list decides a proof as it decides the live request."""

import socket
import struct

import pytest

from harness.cluster import wait_until
from tests.system.alerts import BUFFER_OVERFLOW, FUNCTION_ARGUMENT
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_check_accuracy import open_connection, run_session
from tests.system.test_proofs import PROGRAM, TRIGGERS, send_refused_sessions, submit_alert
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401

# flake8: noqa: F811
ALERT_TYPES = {"copy_label": BUFFER_OVERFLOW, "print_label": FUNCTION_ARGUMENT}


@pytest.fixture
def start_helper_user(start_toy):
    def start(action, script="", condition="run_script(line)", name_format="%s", **settings):
        flags = f"-DCONDITION={condition} -DACTION={action}"
        environment = [f"SCRIPT={script}", f"NAME_FORMAT={name_format}", "LANG=C.UTF-8"]
        return start_toy("helper_user.c", flags, environment=environment, **settings)

    return start


def test_client_named_program_is_proved_behind_a_helper(start_toy):
    (host,) = start_toy("program_runner.c", "-DCONDITION=has_spool_directory()")
    assert "verified" in submit_alert(host, PROGRAM)


def test_alert_that_a_constant_helper_refuses_is_refuted(start_toy):
    flags = "-DCONDITION=is_accepted_by_fixed_helper() -DACTION=copy_label(line)"
    (host,) = start_toy("program_runner.c", flags)
    assert "refuted" in submit_alert(host, TRIGGERS["copy_label"], BUFFER_OVERFLOW)


@pytest.mark.parametrize("action", TRIGGERS)
@pytest.mark.parametrize("script", ["sleep 60; false", "inertmissinghelper", "uname | grep -q BSD"])
def test_real_refusal_of_a_helper_refutes_an_alert(start_helper_user, script, action):
    (host,) = start_helper_user(action, script, 'run_script("")')
    assert "refuted" in submit_alert(host, TRIGGERS[action], ALERT_TYPES[action])


def test_reset_before_a_refusal_raises_no_alert(start_helper_user, data_path):
    marker_path = data_path.with_name("started")
    (host,) = start_helper_user(
        "copy_label",
        f": > {marker_path.name}; sleep 0.3; false",
        'run_script("")',
        shadow_share=1.0,
        working_directory=str(data_path.parent),
    )

    def has_replayed_enough():
        with open_connection(host.port) as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(TRIGGERS["copy_label"] + b"\n")
            wait_until(marker_path.exists)
        marker_path.unlink()
        return host.get_service_status()["detector"]["shadow_replay_count"] >= 4

    wait_until(lambda: host.read_events("alert_raised") or has_replayed_enough())
    assert host.read_events("alert_raised") == []


@pytest.mark.parametrize("action", TRIGGERS)
@pytest.mark.parametrize(
    "condition, script",
    [
        ("run_script(line)", "echo \"$LABEL\" | grep -qx '[A-Za-z; ]*'"),
        ("read_script_output()", "date"),
        ("read_open_pipe()", ""),
    ],
    ids=["validator", "output", "open_pipe"],
)
def test_exploit_that_needs_a_real_helper_is_proved(start_helper_user, condition, script, action):
    origin, receiver = start_helper_user(action, script, condition, host_count=2, shadow_share=0.0)
    with open_connection(origin.port) as connection:
        connection.sendall(TRIGGERS[action] + b"\n")
        wait_for_coverage(receiver)
    assert run_session(receiver.port, b"crate") == [b"RESULT 0"]


@pytest.mark.parametrize(
    "script, expected",
    [
        ("mkdir -p /tmp/spool", "verified"),
        (f'test "$LABEL" = {PROGRAM.decode()}', "unverifiable"),
        ('test "$IS_LOCAL" = 1', "loopback address"),
        ('! grep -qxF "$LABEL" {}', "unverifiable"),
        ("! test -e {}", "unverifiable"),
    ],
    ids=["constant", "allow_list", "address", "deny_list", "lock_file"],
)
def test_helper_decides_on_a_client_named_program(start_helper_user, data_path, script, expected):
    (host,) = start_helper_user("start_report", script.format(data_path), client_address="proxy-v1")
    assert expected in submit_alert(host, PROGRAM)


@pytest.mark.parametrize(
    "script",
    [
        "grep -q uname {}",
        'test -n "$(ls /usr/share | grep doc)"',
        "i=0; while [ $i -lt 9000000 ]; do i=$((i+1)); done",
    ],
    ids=["data", "directory", "cpu_limit"],
)
def test_helper_that_fails_only_in_replicas_refutes_nothing(start_helper_user, data_path, script):
    (host,) = start_helper_user("copy_label", script.format(data_path), 'run_script("")')
    assert "verified" in submit_alert(host, TRIGGERS["copy_label"], BUFFER_OVERFLOW)


@pytest.mark.parametrize(
    "script",
    [
        "mkdir installed",
        ": > installed",
        "mkdir -p state",
        "mkdir -p spool && mkdir installed 2>/dev/null",
        'test -n "$(mkdir -pv installed)"',
        "dd if=/dev/null of=state conv=excl status=none",
        '! grep -q " /sys " /proc/mounts',
    ],
)
def test_helper_that_succeeds_only_in_replicas_proves_nothing(start_helper_user, data_path, script):
    data_path.with_name("installed").mkdir()
    (host,) = start_helper_user("start_report", script, working_directory=str(data_path.parent))
    assert run_session(host.port, PROGRAM) == [b"REFUSED"]
    assert "unverifiable" in submit_alert(host, PROGRAM)


@pytest.mark.parametrize(
    "script",
    [
        'grep -q " /sys " /proc/mounts',
        "sed -n 1q /proc/filesystems",
        "test -d /usr/lib/x86_64-linux-gnu/perl-base",
        "test -d /usr/local/bin/",
        'test "$(ulimit -f)" = unlimited',
        "test -L /usr/bin/sh",
        "test /usr/bin/sh -ef /bin/sh",
        "test $(stat -c %a /usr/bin/grep) = 755",
    ],
)
def test_helper_that_inspects_the_host_refutes_nothing(start_helper_user, script):
    (host,) = start_helper_user("copy_label", script, 'run_script("")')
    assert run_session(host.port, b"crate") == [b"RESULT 0"]
    assert "verified" in submit_alert(host, TRIGGERS["copy_label"], BUFFER_OVERFLOW)


@pytest.mark.parametrize(
    "script", ["touch /tmp/stamp", "echo a | sed s/a/b/ | tr b c", "SHELL=sh bash -c uname"]
)
def test_startup_of_a_helper_leaves_its_result_known(start_helper_user, script):
    (host,) = start_helper_user("start_report", script)
    assert "verified" in submit_alert(host, PROGRAM)


@pytest.mark.parametrize("name_format", ["/%s.sh", "/%s/run"])
def test_path_between_the_root_and_a_fixed_suffix_is_proved(start_helper_user, name_format):
    (host,) = start_helper_user("start_report", "", "1", name_format)
    assert "verified" in submit_alert(host, b"tmp/inertmarker")


@pytest.mark.parametrize(
    "name_format, expected", [("./report-%s", "contained"), ("report-%s", "refuted")]
)
def test_long_name_of_an_absent_program_is_no_overflow(start_helper_user, name_format, expected):
    name = b"QuarterlyInventoryOfAllNorthernDepotsByCustomerAndDay"
    condition = "is_word(line)&&start_report(line)"
    (host,) = start_helper_user("copy_label", "", condition, name_format, shadow_share=1.0)
    send_refused_sessions(host, [name], [b"REFUSED"])
    assert host.read_events("alert_raised") == []
    assert expected in submit_alert(host, name, BUFFER_OVERFLOW)
    if expected == "contained":
        wait_for_coverage(host)
    assert run_session(host.port, name) == [b"REFUSED"]


@pytest.mark.parametrize("name_format", ["%s-report", "%s.cgi", "/usr/bin/%s-report"])
def test_word_before_a_fixed_suffix_is_no_violation(start_helper_user, name_format):
    (host,) = start_helper_user("start_report", "", "is_word(line)", name_format, shadow_share=1.0)
    assert "refuted" in submit_alert(host, b"inventory")
    send_refused_sessions(host, [b"inventory"], [b"RESULT 0"])
    assert host.read_events("alert_raised") == []


@pytest.mark.parametrize(
    "name_format, line", [("%s-report", b"/tmp/inert"), ("/usr/bin/%s-report", b"../../tmp/inert")]
)
def test_path_before_a_fixed_suffix_is_proved(start_helper_user, name_format, line):
    (host,) = start_helper_user("start_report", "", "1", name_format)
    assert "verified" in submit_alert(host, line)
