"""In enforce mode a unit restarts after every kind of crash of its server, and after no stop."""

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import (  # noqa: F401
    STORE_SOURCE,
    adopt_store,
    host,
    pytestmark,
    send_request,
)
from tests.system.test_attached_units import RESUMING_SOURCE, STATE_SETTINGS

# flake8: noqa: F811
HANDLER_SOURCE = """
import ctypes, os, signal
handler = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda _: os._exit({status}))
ctypes.CDLL(None).signal(signal.SIGSEGV, handler)
"""
SERVER_COMMAND = "/usr/bin/python3 /opt/server.py"
DAEMON_SETTINGS = f"ExecStart=\nExecStart=/usr/bin/setsid --fork {SERVER_COMMAND}\n"
ONESHOT_SETTINGS = f"{DAEMON_SETTINGS}Type=oneshot\nRemainAfterExit=yes"
# The unit's settings, the start of its server's source, and the signal.
CRASHES = {
    "killed": ("", "", "KILL"),
    "oneshot": (ONESHOT_SETTINGS, "", "SEGV"),
    "killed-oneshot": (ONESHOT_SETTINGS, "", "KILL"),
    "no-main-process": (f"{DAEMON_SETTINGS}Type=forking\nGuessMainPID=no", "", "SEGV"),
    "wrapper": (f"ExecStart=\nExecStart=/bin/sh -c '{SERVER_COMMAND}; exit 1'", "", "SEGV"),
    "pipeline": (f"ExecStart=\nExecStart=/bin/sh -c '{SERVER_COMMAND} | cat'", "", "SEGV"),
    "status-0": ("ExecStopPost=/bin/sleep 0.3", HANDLER_SOURCE.format(status=0), "SEGV"),
    "status-1": ("", HANDLER_SOURCE.format(status=1), "SEGV"),
    "own-restart": ("Restart=on-failure", HANDLER_SOURCE.format(status=1), "SEGV"),
}
COUNTER_SETTINGS = STATE_SETTINGS + "ExecStartPre=/bin/sh -c 'echo start >>starts'\n"


def adopt_enabled_store(host, mode, settings, source=STORE_SOURCE):
    adopt_store(host, "--mode", mode, settings=COUNTER_SETTINGS + settings, source=source)
    host.run_shell("systemctl add-wants test.target store.service")


def count_starts(host):
    return len(host.run_shell("cat /var/lib/store/starts").stdout.split())


def end_server(host, signal_name):
    process_id = host.get_service_status()["pid"]
    host.run_shell(f"kill -{signal_name} {process_id}")
    wait_until(lambda: not (host.root / f"proc/{process_id}").exists())
    return process_id


def assert_stays_stopped(host):
    host.wait_for_status(lambda status: not status["services"][0]["running"])
    wait_until(lambda: host.run_shell("systemctl is-active store", check=False).returncode != 0)
    # Each of these takes the agent and the loader longer than one of their polls.
    for _ in range(3):
        host.run_shell("systemctl reload tocsin; sleep 0.1")
    assert count_starts(host) == 1


@pytest.mark.parametrize("name", CRASHES)
def test_client_waits_for_one_restart(host, name):
    settings, source, signal_name = CRASHES[name]
    adopt_enabled_store(host, "enforce", settings, source + STORE_SOURCE)
    for expected_count in (2, 3):
        process_id = end_server(host, signal_name)
        assert send_request(host, "ping") == "ok"
        wait_until(lambda: host.get_service_status().get("pid", process_id) != process_id)
        assert count_starts(host) == expected_count


@pytest.mark.parametrize(
    "settings", ["ExecStop=/bin/kill -SEGV $MAINPID", "KillSignal=SIGKILL"], ids=["crash", "kill"]
)
def test_failure_during_a_stop_is_final(host, settings):
    adopt_enabled_store(host, "enforce", settings, HANDLER_SOURCE.format(status=1) + STORE_SOURCE)
    host.run_shell("systemctl stop store")
    assert_stays_stopped(host)


def test_stop_of_a_wrapper_that_has_outlived_its_server_is_final(host):
    script = f'trap "exit 1" TERM; {SERVER_COMMAND}; sleep 1h & wait'
    adopt_enabled_store(host, "enforce", f"ExecStart=\nExecStart=/bin/sh -c '{script}'")
    end_server(host, "SEGV")
    host.run_shell("systemctl stop store")
    assert_stays_stopped(host)


def test_clean_exit_after_the_crash_of_a_helper_is_final(host):
    source = """
import os, signal
def crash_helper_and_exit(*_):
    os._exit(os.system("kill -SEGV $$") and 0)
signal.signal(signal.SIGINT, crash_helper_and_exit)
"""
    adopt_enabled_store(host, "enforce", "", source + STORE_SOURCE)
    end_server(host, "INT")
    assert_stays_stopped(host)


@pytest.mark.xfail(raises=TimeoutError, reason="systemd forgets why such a unit has stopped")
def test_unreferenced_unit_restarts_after_a_crash_with_status_0(host):
    adopt_store(host, "--mode", "enforce", source=HANDLER_SOURCE.format(status=0) + STORE_SOURCE)
    # The agent would otherwise race with systemd's garbage collection.
    process_id = host.get_main_pid("store")
    host.run_shell(f"systemctl kill --kill-who=main -s STOP tocsin; kill -SEGV {process_id}")
    host.run_shell("while systemctl list-units --all | grep -q store; do sleep 0.1; done")
    host.run_shell("systemctl kill --kill-who=main -s CONT tocsin")
    wait_until(lambda: host.get_main_pid("store"), timeout=3)


def test_observe_mode_restarts_nothing(host):
    adopt_enabled_store(host, "observe", CRASHES["no-main-process"][0])
    end_server(host, "SEGV")
    assert_stays_stopped(host)


@pytest.mark.parametrize("restart_mode", ["always", "no"])
def test_crash_handler_causes_no_start_without_the_stored_descriptors(host, restart_mode):
    settings = f"Type=notify\nFileDescriptorStoreMax=1\nRestart={restart_mode}"
    source = HANDLER_SOURCE.format(status=0) + RESUMING_SOURCE
    adopt_enabled_store(host, "enforce", settings, source)
    host.write_file("/var/lib/store/handover", "parcel")
    end_server(host, "SEGV")
    if restart_mode == "no":
        assert_stays_stopped(host)
    else:
        assert send_request(host, "ping") == "records=parcel"
