"""Windows: after an alert, new subscribers of an event stream stall all clients (P8, G1).

"W" makes the service send a line every 100 ms until the client leaves. No attack is under way.
Twenty subscribers connect, and then five ordinary requests must succeed within 5 s in total. With
--control no subscriber connects.
"""

import socket
import time

import windows_common as common

STREAM_LOOP = r"""while (*request == 'W' && send(client, "event\n", 6, 0) > 0) Sleep(100);"""
SOURCE = common.SERVICE_PROLOGUE.replace("InterlockedIncrement(&request_count);", STREAM_LOOP)
SOURCE += r"""
static void initialize_service(int argument_count, char** arguments) {}
static long handle_request(char command, const char* data, size_t length) {
  if (command == 'R') copy_label(data, length);
  return 7;
}
"""
SUBSCRIBER_COUNT = 0 if common.IS_CONTROL else 20
REQUEST_COUNT = 5


def check_promise():
    with common.Fleet(1) as fleet:
        (host,) = fleet.hosts
        fleet.add_service([fleet.compile_program("service.exe", SOURCE), "{port}"])
        host.start()
        fleet.linux_host.start()
        host.wait_until_serving()
        common.exchange(host, common.make_overflow())
        host.wait_for_status(lambda status: status["services"][0]["covered_filter_count"])
        time.sleep(3)
        assert common.exchange(host, b"RHull\n") == b"7\n"
        address = ("127.0.0.1", host.port)
        subscribers = [socket.create_connection(address) for _ in range(SUBSCRIBER_COUNT)]
        for subscriber in subscribers:
            subscriber.sendall(b"W\n")
        time.sleep(0.5)
        reply_count = 0
        deadline = time.monotonic() + 5
        while reply_count < REQUEST_COUNT and (timeout := deadline - time.monotonic()) > 0:
            reply_count += common.exchange(host, b"RHull\n", timeout) == b"7\n"
        print(host.get_status()["warnings"])
        return {"reply_count": REQUEST_COUNT}, {"reply_count": reply_count}


common.run_check(check_promise)
