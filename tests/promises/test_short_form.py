import json
import subprocess
import sys

from tests.promises.plan import FAULT_KINDS
from harness.cluster import ROOT_DIRECTORY


def test_every_promise_holds_under_every_kind_of_fault(tmp_path):
    command = [sys.executable, "-m", "tests.promises", "short", "--directory", tmp_path]
    process = subprocess.run(command, cwd=ROOT_DIRECTORY, stdout=subprocess.PIPE, timeout=600)
    assert process.returncode == 0, process.stdout.decode()
    check_counts = json.loads(process.stdout)["evidence"]["check_counts"]
    assert {f"fault={kind}" for kind in (*FAULT_KINDS, "clock_step")} <= set(check_counts)
