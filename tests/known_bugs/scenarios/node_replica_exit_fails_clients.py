"""After an alert, 5 benign requests a second time out if they end a Node replica (F35, G1, P8).

/get reads a field of a stored item. A replica has no item, so it exits with an uncaught exception.
No variant is sent. With --control the item is stored at start-up, so that replicas have it.
"""

import collections
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from guard_common import IS_CONTROL, TOY_DIRECTORY, create_cluster, run_script

SOURCE = """
const addon = {exports: {}};
process.dlopen(addon, process.argv[2]);
let item = %s;
require("http").createServer((request, response) => request.on("data", (body) => {
  if (request.url == "/encode") addon.exports.encodeBarcode(body);
  if (request.url == "/put") item = {name: String(body)};
  response.end(request.url == "/get" ? item.name : "OK");
})).listen(Number(process.argv[3]), "127.0.0.1");
""" % ('{name: "Hull"}' if IS_CONTROL else "null")
REQUEST_COUNT = 75


def send_request(host, path, body="Hull"):
    connection = http.client.HTTPConnection("127.0.0.1", host.port, 10)
    try:
        connection.request("POST", path, body)
        return connection.getresponse().read().decode()
    except OSError as error:
        return f"{path}: {type(error).__name__}"
    finally:
        connection.close()


def check_promise():
    with create_cluster(2) as cluster:
        origin, peer = cluster
        files = [cluster.directory / "server.js", TOY_DIRECTORY / "barcodes-node.so"]
        files[0].write_text(SOURCE)
        settings = {"framing": "http", "replica": {"files": [*files, "/usr/share/nodejs"]}}
        for host in cluster:
            command = ["node", *files, "{port}"]
            host.add_service(name="items", listen=host.listen, command=command, **settings)
        cluster.start()
        assert send_request(peer, "/put") == "OK"
        send_request(origin, "/encode", "A" * 88 + "B" * 8)
        peer.wait_for_status(lambda status: status["services"][0]["covered_filter_count"])
        time.sleep(3)
        futures = []
        with ThreadPoolExecutor(2 * REQUEST_COUNT) as executor:
            for path in ["/get", "/health"] * REQUEST_COUNT:
                futures.append(executor.submit(send_request, peer, path))
                time.sleep(0.1)
        replies = collections.Counter(future.result() for future in futures)
        print(peer.get_status()["warnings"])
        return set(replies) != {"Hull", "OK"}, f"replies={dict(replies)}"


run_script(check_promise)
