"""A service gets replicas whatever its launcher does before it executes the server."""

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.execution_filters import wait_for_service
from tests.system.freight import FREIGHT, assert_serves_benign_sessions, send_trigger
from tests.system.test_local_access import requires_root
from tests.system.test_supervision import read_process_name

PROBING_LAUNCHER = """import os, socket, sys, time
socket.create_server(("127.0.0.1", int(sys.argv[3]))).close()
time.sleep(float(sys.argv[1]))
os.execv(sys.argv[2], sys.argv[2:])
"""


@pytest.mark.parametrize("delay_seconds", ["0.2", "1"])
def test_host_whose_launcher_probes_the_port_gets_a_filter(create_cluster, delay_seconds):
    origin, peer = cluster = create_cluster(2)
    origin.add_toy(FREIGHT)
    launcher = ["/usr/bin/python3", "-c", PROBING_LAUNCHER, delay_seconds]
    peer.add_toy(FREIGHT, command=[*launcher, str(TOY_DIRECTORY / "freightd"), "{port}"])
    cluster.start()
    wait_until(lambda: read_process_name(peer.get_service_status().get("pid")) == "freightd")
    assert_serves_benign_sessions(peer)
    send_trigger(origin)
    peer.wait_for_filter_count()


@requires_root
def test_service_behind_setpriv_gets_a_replica(create_cluster):
    (host,) = cluster = create_cluster(1)
    wrapper = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
    command = [*wrapper, "/usr/bin/python3", "-m", "http.server", "-b", "127.0.0.1", "{port}"]
    host.add_service(
        name="web", listen=host.listen, command=command, working_directory="/usr/share"
    )
    cluster.start()
    status = wait_for_service(
        host, lambda status: status["can_verify"] or status["verification_error"]
    )
    assert status["can_verify"]
