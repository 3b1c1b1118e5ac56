"""A password in a file at the top of /etc gets a placeholder, whatever the program's name."""

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_adopt import host, pytestmark  # noqa: F401
from tests.system.test_alert_secrets import PASSWORD, TRIGGER
from tests.system.test_check_accuracy import compile_toy, run_session
from tests.system.test_proofs import SOURCE_DIRECTORY

# flake8: noqa: F811


def test_alert_is_verifiable_without_the_password(host):
    flags = '-DDATA_PATH="/etc/depot.conf"'
    compile_toy(str(SOURCE_DIRECTORY / "password_login.c"), host.root / "opt", flags)
    host.write_file("/etc/depot.conf", f"password {PASSWORD.decode()}\n")
    unit = "[Service]\nExecStart=/opt/password_login 7000\n"
    host.write_file("/etc/systemd/system/labels.service", unit)
    host.start_unit("labels")
    host.run("service", "adopt", "labels", "--apply", "--mode", "enforce")
    with host.enter_network():
        run_session(7000, b"LOGIN " + PASSWORD, TRIGGER)
    wait_for_coverage(host)
    (alert,) = wait_until(lambda: host.query("alert", "list"))
    assert PASSWORD.hex() not in "".join(host.query("alert", "show", alert["id"])["messages"])
    assert host.run("alert", "verify", alert["id"], check=False).returncode == 0
