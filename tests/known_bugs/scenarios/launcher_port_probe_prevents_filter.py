"""A host whose launcher tests the port in its own process gets no filter from a true alert.

A replica counts as started at the probe, and refuses the replay. Status has no warning.

--control omits the probe.
"""

import time

from operator_common import (
    FREIGHT,
    IS_CONTROL,
    TOY_DIRECTORY,
    create_cluster,
    is_served,
    run_reproduction,
    send_trigger,
    try_wait_until,
    wait_until,
)

LAUNCHER = f"""import os, socket, sys, time
{"" if IS_CONTROL else "socket.create_server(('127.0.0.1', int(sys.argv[2]))).close()"}
time.sleep(0.2)
os.execv(sys.argv[1], sys.argv[1:])
"""


def check_protection(directory, exit_stack):
    cluster = create_cluster(directory, exit_stack, 2, toy=None)
    origin, peer = cluster.hosts
    launcher_path = directory / "start.py"
    launcher_path.write_text(LAUNCHER)
    origin.add_toy(FREIGHT)
    command = ["/usr/bin/python3", str(launcher_path), str(TOY_DIRECTORY / "freightd"), "{port}"]
    peer.add_toy(FREIGHT, command=command)
    cluster.start()
    wait_until(lambda: is_served(peer))
    time.sleep(2)
    send_trigger(origin)
    origin.wait_for_filter_count()
    has_filter = try_wait_until(lambda: peer.get_status()["filter_count"] == 1, 15)
    keys = ["serving", "can_verify", "refuted_check_count", "inconclusive_check_count"]
    print({key: peer.get_service_status()[key] for key in keys}, peer.get_status()["warnings"])
    print(peer.run("service", "test", "freight", check=False).stderr)
    return True, has_filter


run_reproduction(check_protection)
