"""`tocsin selftest` must report what Wine does not enforce."""

import re
import subprocess

from harness.cluster import ROOT_DIRECTORY, wait_until
from tests.windows.wine import COMMAND_TIMEOUT_SECONDS, WINDOWS_DIRECTORY, run_wine
from tests.windows.test_installation import install_directory  # noqa: F401

# flake8: noqa: F811
NEEDS_SYSTEM = "not tried (the test does not run as SYSTEM"
# The start of each result that does not depend on the workers or on a console.
WINE_RESULTS = {
    "Keys": "FAILED (a worker has no administrator rights, but can open host.key",
    "Confinement": "FAILED (this system has no AppContainers)",
    "Unprivileged workers": "FAILED (the replica did not start",
    "NetworkService": NEEDS_SYSTEM,
    "Further ports, stubs": "not tried (only the unconfined control has run)",
    "DLLs named by absolute paths": "not tried (only the unconfined control has run)",
    "LocalService": NEEDS_SYSTEM,
    "Uploaded DLLs": f"{NEEDS_SYSTEM}, so a scan selects library_count=2",
    "Shutdown": "not tried",
    "Source address": "FAILED (a datagram left from address=127.0.0.1",
    "Urgent data": "passed",
    "Control Flow Guard": "passed",
    "Shadow stacks": "not tried (this system gives a process no shadow stack",
}


def list_documented_subjects():
    table = (ROOT_DIRECTORY / "docs/windows.md").read_text().partition("\n## Untested")[2]
    return re.findall(r"^\| (.+?) \|", table, re.MULTILINE)[1:]


def read_results(report_path):
    report = report_path.read_text()
    assert "on Wine" in report and report.endswith("CANNOT protect services on this host.\n")
    results = dict(re.findall(r"^([^:\n]+): ((?:passed|FAILED|not tried) \(.+\))$", report, re.M))
    assert list(results) == list_documented_subjects()
    for subject, expected_start in WINE_RESULTS.items():
        assert results[subject].startswith(expected_start), subject
    assert "the test ended before it" not in report
    return results


def test_shipped_programs_fail_and_leave_only_the_report(tmp_path, install_directory):
    users_directory = install_directory.parents[1] / "users"
    run_wine("cmd", "/c", "exit")
    initial_paths = set(users_directory.rglob("*"))
    report_path = tmp_path / "rapport à 東.txt"
    command = [WINDOWS_DIRECTORY / "tocsin.exe", "selftest", "-o", f"Z:{report_path}"]
    assert run_wine(*command, check=False).returncode == 1
    assert "It ran as a temporary service." in report_path.read_text()
    expected_error = r"the confinement self-test failed: a worker can open .*users\W+USER\W.*[.]key"
    results = read_results(report_path)
    assert re.match(f"FAILED .*{expected_error}", results["Main job"])
    assert results["Adopted services"].startswith("passed")
    assert set(users_directory.rglob("*")) == initial_paths
    query = ["reg", "query", r"HKLM\SYSTEM\CurrentControlSet\Services"]
    wait_until(lambda: "Tocsin" not in run_wine(*query).stdout)


def test_main_job_passes_with_replicas_in_linux_namespaces(tmp_path):
    report_path = tmp_path / "report.txt"
    command = [WINDOWS_DIRECTORY / "wine/run-wine.sh", "host", "tocsin.exe", "selftest"]
    subprocess.run([*command, "-o", f"Z:{report_path}"], timeout=COMMAND_TIMEOUT_SECONDS)
    assert read_results(report_path)["Main job"].startswith("passed")
