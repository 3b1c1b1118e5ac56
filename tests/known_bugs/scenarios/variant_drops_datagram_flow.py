"""One variant among 4,000 datagrams makes the guard drop the rest of its flow (P8).

--control omits the variant.
"""

import socket
import time

import engine_common as common

# The service answers no datagram, and flushes 200 ms after the first unflushed one.
SOURCE = r"""
#include <poll.h>
#include <time.h>
__attribute__((noipa)) static void copy_label(const char* text, size_t length) {
  char label[64];
  memcpy(label, text, length); /* Planted bug: no length check. */
  __asm__ volatile("" ::"r"(label) : "memory");
}
static long get_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}
int main(int argc, char** argv) {
  static char data[2048];
  struct pollfd entry = {socket(AF_INET, SOCK_DGRAM, 0), POLLIN};
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  if (bind(entry.fd, (void*)&address, sizeof address)) return 1;
  for (long flush_time_ms = 0;;) {
    long delay_ms = flush_time_ms - get_time_ms();
    if (delay_ms <= 0) flush_time_ms = 0;
    if (poll(&entry, 1, flush_time_ms ? delay_ms : -1) <= 0) continue;
    int length = recv(entry.fd, data, sizeof data, 0);
    if (*data == 'A') copy_label(data, length);
    if (*data == 'R') copy_label(data + 1, length - 1);
    if (!flush_time_ms) flush_time_ms = get_time_ms() + 200;
  }
}
"""
VARIANT_INDEX = None if common.IS_CONTROL else 1500


def main(directory):
    program_path = common.compile_source(directory / "collector", SOURCE)
    settings = {"protocol": "udp", "framing": "datagram"}
    with common.start_cluster(directory, program_path, 2, **settings) as (origin, host):
        sender = socket.socket(type=socket.SOCK_DGRAM)
        sender.sendto(b"A" * 120, ("127.0.0.1", origin.port))
        common.wait_for_coverage(host)
        time.sleep(2)
        for index in range(4000):
            line = b"<14>depot: scanned parcel %d" % index
            datagram = b"R" + b"A" * 120 if index == VARIANT_INDEX else line
            sender.sendto(datagram, ("127.0.0.1", host.port))
            if index % 50 == 0:
                time.sleep(0.003)
        time.sleep(40)
        guard = host.get_service_status()["guard"]
        print({key: value for key, value in guard.items() if "frame" in key or "drop" in key})
        print(common.describe_host(host))
        return int(guard["frame_count"] < 3999)


common.run_script(main)
