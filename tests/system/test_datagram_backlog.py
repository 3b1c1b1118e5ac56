"""One UDP flow can overload screening."""

import socket

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_proofs import SOURCE_DIRECTORY

# It replaces the return address with an unmapped one.
TRIGGER = b"A" * 120


def test_held_datagrams_of_one_sender_count_as_an_overload(create_cluster, tmp_path):
    command = [str(compile_toy(str(SOURCE_DIRECTORY / "collector.c"), tmp_path, "")), "{port}"]
    settings = {"name": "toy", "protocol": "udp", "framing": "datagram", "command": command}
    origin, host = cluster = create_cluster(2)
    for member in cluster:
        member.add_service(listen=member.listen, **settings)
    cluster.start()
    wait_for_service(origin, lambda status: status["can_verify"])
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(TRIGGER, ("127.0.0.1", origin.port))
        wait_for_coverage(host)

        def has_skipped_after_burst():
            for index in range(1000):
                sender.sendto(b"<14>depot: scanned parcel %d" % index, ("127.0.0.1", host.port))
            return host.get_service_status()["guard"]["unscreened_frame_count"] > 4096

        wait_until(has_skipped_after_burst)
