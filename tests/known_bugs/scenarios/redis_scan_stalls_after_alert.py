"""After an alert, `redis-cli --scan` of 20,000 keys does not finish in 30 s (F10, G1, P8).

With --control no trigger is sent.
"""

import subprocess
import time

from guard_common import IS_CONTROL, TOY_DIRECTORY, create_cluster, run_script
from toys.redis_module import commands

KEY_COUNT = 20_000


def scan_keys(port):
    """Return the number of keys that redis-cli lists within 30 s, and the duration in seconds."""
    start_time = time.monotonic()
    command = ["timeout", "30", "redis-cli", "-p", str(port), "--scan"]
    output = subprocess.run(command, capture_output=True).stdout
    return len(set(output.split())), round(time.monotonic() - start_time, 1)


def check_promise():
    with create_cluster(2) as cluster:
        origin, peer = cluster
        for host in cluster:
            command = ["redis-server", "--port", "{port}", "--save", ""]
            command += ["--loadmodule", TOY_DIRECTORY / "redis-parcel.so"]
            host.add_service(name="redis", listen=host.listen, command=command)
        cluster.start()
        requests = b"".join(b"SET key:%d x\r\n" % index for index in range(KEY_COUNT))
        commands.exchange_messages(peer.port, [requests])
        baseline = scan_keys(peer.port)
        assert baseline[0] == KEY_COUNT
        if not IS_CONTROL:
            commands.exchange_messages(origin.port, [commands.TRIGGER])
            peer.wait_for_filter_count()
            time.sleep(2)
        commands.exchange_messages(peer.port, [requests])  # Now the replica has keys too.
        actual = scan_keys(peer.port)
        print(peer.get_service_status()["guard"])
        return actual[0] != KEY_COUNT, f"(key_count, seconds): baseline={baseline} actual={actual}"


run_script(check_promise)
