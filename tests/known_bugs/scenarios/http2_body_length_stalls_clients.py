"""After an alert, HTTP/2 replies whose length differs in a replica stall clients (P8, G1, F10).

Ten pooled connections each send ten benign requests a second to Node. The JSON reply names one of
three states. No variant is sent. With --control the state is constant.
"""

import collections
import contextlib
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from guard_common import IS_CONTROL, TOY_DIRECTORY, create_cluster, receive_exactly, run_script

SOURCE = """
const addon = {exports: {}};
process.dlopen(addon, process.argv[2]);
require("http2").createServer((request, response) => request.on("data", (body) => {
  if (request.url == "/encode") addon.exports.encodeBarcode(body);
  response.sendDate = false;
  const state = ["idle", "loading", "in transit"][Math.floor(Math.random() * %d)];
  response.end(JSON.stringify({state, depot: "Hamburg"}));
})).listen(Number(process.argv[3]), "127.0.0.1");
""" % (1 if IS_CONTROL else 3)
TRIGGER = b"A" * 88 + b"B" * 8  # The return address is unmapped.
CLIENT_COUNT = 10
INTERVAL_SECONDS = 0.1
DATA, HEADERS, SETTINGS = 0, 1, 4
END_STREAM, ACK, END_HEADERS = 1, 1, 4


def encode_frame(kind, flags, stream_id=0, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + payload


class Client:
    def __init__(self, host):
        self.connection = socket.create_connection(("127.0.0.1", host.port), 10)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0))
        self.stream_id = -1

    def send_request(self, path=b"/health", body=b"x"):
        """Return "OK", or the name of the error."""
        self.stream_id += 2
        headers = b"\x83\x86\x04%c%b\x01\x01a" % (len(path), path)
        try:
            self.connection.sendall(
                encode_frame(HEADERS, END_HEADERS, self.stream_id, headers)
                + encode_frame(DATA, END_STREAM, self.stream_id, body)
            )
            while True:
                header = receive_exactly(self.connection, 9)
                receive_exactly(self.connection, int.from_bytes(header[:3], "big"))
                if header[3] == SETTINGS and not header[4] & ACK:
                    self.connection.sendall(encode_frame(SETTINGS, ACK))
                if header[3] in (DATA, HEADERS) and header[4] & END_STREAM:
                    return "OK"
        except (OSError, EOFError) as error:
            return type(error).__name__


def start_hosts(cluster):
    files = [cluster.directory / "server.js", TOY_DIRECTORY / "barcodes-node.so"]
    files[0].write_text(SOURCE)
    replica = {"files": [*files, "/usr/share/nodejs"]}
    for host in cluster:
        command = ["node", *files, "{port}"]
        host.add_service(name="api", listen=host.listen, command=command, replica=replica)
    cluster.start()
    return cluster.hosts


def raise_alert(origin, peer):
    client = Client(origin)
    with contextlib.closing(client.connection):
        client.send_request(b"/encode", TRIGGER)
    peer.wait_for_status(lambda status: status["services"][0]["covered_filter_count"])
    time.sleep(3)


def run_load(clients, duration):
    def run_client(client):
        results = []
        start_time = time.monotonic()
        while time.monotonic() < start_time + duration and set(results) <= {"OK"}:
            results.append(client.send_request())
            time.sleep(max(0, start_time + len(results) * INTERVAL_SECONDS - time.monotonic()))
        return results

    with ThreadPoolExecutor(len(clients)) as executor:
        return collections.Counter(sum(executor.map(run_client, clients), []))


def check_promise():
    with create_cluster(2) as cluster:
        origin, peer = start_hosts(cluster)
        clients = [Client(peer) for _ in range(CLIENT_COUNT)]
        assert set(run_load(clients, 10)) == {"OK"}
        raise_alert(origin, peer)
        results = run_load(clients, 15)
        print(peer.get_status()["warnings"])
        expected_count = round(CLIENT_COUNT * 15 / INTERVAL_SECONDS)
        has_bug = set(results) != {"OK"} or results["OK"] < 0.8 * expected_count
        return has_bug, f"expected_count={expected_count} results={dict(results)}"


run_script(check_promise)
