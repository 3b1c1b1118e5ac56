import json
import subprocess
import sys

import pytest

from harness.cluster import ROOT_DIRECTORY
from tests.promises.plan import FAULT_KINDS, INBOUND_PARTITION

EXPECTED_FAULT_KINDS = {"short": FAULT_KINDS, "services": (INBOUND_PARTITION, "congestion")}


@pytest.mark.parametrize("form", EXPECTED_FAULT_KINDS)
def test_every_promise_holds_under_every_kind_of_fault(tmp_path, form):
    command = [sys.executable, "-m", "tests.promises", form, "--directory", tmp_path]
    process = subprocess.run(command, cwd=ROOT_DIRECTORY, stdout=subprocess.PIPE, timeout=600)
    assert process.returncode == 0, process.stdout.decode()
    check_counts = json.loads(process.stdout)["evidence"]["check_counts"]
    kinds = (*EXPECTED_FAULT_KINDS[form], "clock_step")
    assert {f"fault={kind}" for kind in kinds} <= set(check_counts)
