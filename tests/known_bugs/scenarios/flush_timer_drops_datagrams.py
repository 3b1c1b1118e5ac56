"""After an alert, the guard drops most of one sender's 3,000 log datagrams a second (P8, G1).

The collector answers no record, and flushes 200 ms after the first unflushed one. No variant is
sent. With --control no alert precedes the load.
"""

import socket
import time

import engine_common as common

SOURCE = r"""
#include <poll.h>
#include <time.h>
__attribute__((noipa)) static void copy_label(const char *text, size_t length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" ::"r"(label) : "memory");
}
static long get_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}
int main(int argc, char **argv) {
  static char data[2048];
  struct pollfd entry = {socket(AF_INET, SOCK_DGRAM, 0), POLLIN};
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  if (bind(entry.fd, (void *)&address, sizeof address)) return 1;
  for (long record_count = 0, flush_time_ms = 0;;) {
    long delay_ms = flush_time_ms - get_time_ms();
    if (delay_ms <= 0) flush_time_ms = 0, fflush(stdout);
    if (poll(&entry, 1, flush_time_ms ? delay_ms : -1) <= 0) continue;
    socklen_t size = sizeof address;
    int length = recvfrom(entry.fd, data, sizeof data, 0, (void *)&address, &size);
    if (*data == 'A') copy_label(data, length);
    if (*data == '?')
      sendto(entry.fd, data, sprintf(data, "%ld", record_count), 0, (void *)&address, size);
    if (*data == '<' && ++record_count && !flush_time_ms) flush_time_ms = get_time_ms() + 200;
  }
}
"""
RATE = 3000
RECORD_COUNT = 20 * RATE


def open_socket(host):
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.settimeout(10)
    sender.connect(("127.0.0.1", host.port))
    return sender


def main(directory):
    program_path = common.compile_source(directory / "collectord", SOURCE)
    settings = {"protocol": "udp", "framing": "datagram"}
    with common.start_cluster(directory, program_path, 2, **settings) as (origin, peer):
        if not common.IS_CONTROL:
            open_socket(origin).send(b"A" * 120)
            common.wait_for_coverage(peer)
        time.sleep(2)
        sender = open_socket(peer)
        start_time = time.monotonic()
        for index in range(RECORD_COUNT):
            sender.send(b"<14>depot: scanned parcel %d" % index)
            time.sleep(max(0, start_time + index / RATE - time.monotonic()))
        time.sleep(2)
        query = open_socket(peer)
        query.send(b"?")
        received_count = int(query.recv(64))
        dropped_count = peer.get_service_status()["guard"]["dropped_datagram_count"]
        print(common.describe_host(peer))
        print(f"sent_count={RECORD_COUNT} {received_count=} {dropped_count=}")
        return int(dropped_count > RECORD_COUNT // 100)


common.run_script(main)
