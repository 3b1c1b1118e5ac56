"""No replica runs where its crash could start the host's core_pattern program."""

import os
import subprocess

import pytest

from harness.cluster import TOCSIN
from tests.system.freight import FREIGHT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts over a file of /proc")

# Only this mount namespace sees the pattern. A replica's /proc needs another one that is uncovered.
SCRIPT = """mkdir "$1/proc"; mount -t proc proc "$1/proc"
mount --bind "$1/pattern" /proc/sys/kernel/core_pattern
exec prlimit --core="$2" setpriv --pdeathsig=KILL "$3" agent -c "$1/tocsin.toml"
"""


@pytest.mark.parametrize(
    "pattern, limit, can_verify",
    [("|/bin/false", 0, False), ("|/bin/false", 1, True), ("core", 0, True)],
)
def test_replicas_need_a_core_limit_beside_a_pipe(create_cluster, pattern, limit, can_verify):
    (host,) = create_cluster(1)
    host.add_toy(FREIGHT)
    (host.directory / "pattern").write_text(pattern)
    command = ["unshare", "--mount", "sh", "-ec", SCRIPT, "sh", host.directory, str(limit), TOCSIN]
    with host.log_path.open("ab") as log:
        host.process = subprocess.Popen(command, stderr=log)
    host.wait_for_status(
        lambda status: status["services"][0]["can_verify"] or "RLIMIT_CORE" in str(status)
    )
    assert host.get_service_status()["can_verify"] == can_verify
