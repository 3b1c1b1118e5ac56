"""A scan whose cursors equal values of earlier replies is screened without replays."""

import shutil
import subprocess

import pytest

from harness.cluster import TOY_DIRECTORY
from tests.system.execution_filters import wait_for_coverage
from toys.redis_module import commands

KEY_COUNT = 40_000
TIMEOUT_SECONDS = 30


@pytest.mark.skipif(shutil.which("redis-server") is None, reason="redis-server is not installed")
def test_scan_of_keys_newer_than_the_alert_finishes(create_cluster):
    cluster = create_cluster(2)
    origin, peer = cluster
    command = ["redis-server", "--port", "{port}", "--save", ""]
    command += ["--loadmodule", TOY_DIRECTORY / "redis-parcel.so"]
    for host in cluster:
        host.add_service(name="redis", listen=host.listen, command=command)
    cluster.start()
    commands.exchange_messages(origin.port, [commands.TRIGGER])
    wait_for_coverage(peer)
    client = ["redis-cli", "-p", str(peer.port)]
    requests = b"".join(b"SET key:%d x\r\n" % index for index in range(KEY_COUNT))
    subprocess.check_output([*client, "--pipe"], input=requests, timeout=TIMEOUT_SECONDS)
    output = subprocess.check_output([*client, "--scan"], timeout=TIMEOUT_SECONDS)
    assert len(set(output.split())) == KEY_COUNT
