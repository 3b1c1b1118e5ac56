"""An adopted UDP service acknowledges records, but what it forwards from its socket is lost.

Its sendto to a remote collector succeeds.
--control omits the adoption.
"""

import time

from operator_common import IS_CONTROL, run_reproduction, start_systemd_host, wait_until, wrap_unit

RELAY = """
import socket
relay = socket.socket(type=socket.SOCK_DGRAM)
relay.bind(("0.0.0.0", 7000))
while True:
    record, client = relay.recvfrom(1024)
    relay.sendto(record, ("192.0.2.2", 7001))
    relay.sendto(b"forwarded", client)
"""
# Prints the counts of acknowledged and collected records.
CLIENT = """
import select, socket
client, collector = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
collector.bind(("192.0.2.2", 7001))
counts = {client: 0, collector: 0}
for index in range(10):
    client.sendto(b"record %d" % index, ("192.0.2.1", 7000))
while ready := select.select(list(counts), [], [], 1)[0]:
    counts[ready[0]] += bool(ready[0].recv(1024))
print(*counts.values())
"""


def count_records(host):
    output = host.run_shell("ip netns exec client python3 /opt/client.py").stdout
    return dict(zip(["acknowledged", "collected"], map(int, output.split())))


def check_records(directory, exit_stack):
    host = start_systemd_host(directory, exit_stack)
    host.write_file("/opt/relay.py", RELAY)
    host.write_file("/opt/client.py", CLIENT)
    unit = "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/relay.py\n"
    host.write_file("/etc/systemd/system/relay.service", unit)
    host.start_unit("relay")
    wait_until(lambda: count_records(host)["collected"] == 10, 10)
    if not IS_CONTROL:
        wrap_unit(host, "relay")
        time.sleep(2)
        print(f"warnings={host.get_status().get('warnings')}")
    return {"acknowledged": 10, "collected": 10}, count_records(host)


run_reproduction(check_records)
