"""Shared set-up for the overlay regression scripts. Run them from the root of a checkout."""

import contextlib
import csv
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.getcwd())
from harness.cluster import TOY_DIRECTORY, Host, run_tocsin, wait_until  # noqa: E402,F401

IS_CONTROL = "--control" in sys.argv
PEER_PORT = 17400
NAMESPACE_VARIABLE = "TOCSIN_TEST_PARENT_NAMESPACE"
UNMAPPED_ADDRESS = b"BBBBBB\0\0"

# A toy with planted stack overflows. A request is a 4-byte big-endian length and a payload:
#   P              replies with the process's start time
#   B index data   copies data to a stack buffer of BUFFER_BYTES in function number index
#   D index data   the same, only if the file named by argv[2] starts with "on"
#   F index data   the same, only if the environment has PARCEL_FEATURE=on
#   S index data   the same as B, after SLOW_STEP_COUNT steps of computation
#   L index data   the same as B, for the last 96 bytes of at least 40,000 bytes of data
# PATCHED_COUNT is the number of leading functions that check the length.
SERVICE_SOURCE = r"""
#include <arpa/inet.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
#include <poll.h>
#ifndef BUFFER_BYTES
#define BUFFER_BYTES 64
#endif
#ifndef PATCHED_COUNT
#define PATCHED_COUNT 0
#endif
#ifndef SLOW_STEP_COUNT
#define SLOW_STEP_COUNT 0
#endif
volatile int checksum;
#define DEFINE_BUG(index) \
  __attribute__((noinline)) static void copy_##index(const char* data, size_t length) { \
    char buffer[BUFFER_BYTES]; \
    if (index < PATCHED_COUNT && length > sizeof(buffer)) return; \
    memcpy(buffer, data, length); \
    __asm__ volatile("" : : "r"(buffer) : "memory"); \
    checksum += index; \
  }
#define LIST_BUGS(X) X(0) X(1) X(2) X(3) X(4) X(5) X(6) X(7) X(8) X(9) X(10) X(11) X(12) X(13) X(14) X(15)
LIST_BUGS(DEFINE_BUG)
#define NAME_BUG(index) copy_##index,
static void (*const kFunctions[])(const char*, size_t) = {LIST_BUGS(NAME_BUG)};
static char payload[1 << 20];
static char start_time[64];

static int read_exactly(int descriptor, void* output, size_t length) {
  for (size_t offset = 0; offset < length;) {
    ssize_t count = read(descriptor, (char*)output + offset, length - offset);
    if (count <= 0) return 0;
    offset += count;
  }
  return 1;
}

static int is_enabled_by_file(const char* path) {
  char text[3] = "";
  FILE* file = path ? fopen(path, "r") : NULL;
  if (file) { if (!fgets(text, sizeof(text), file)) text[0] = 0; fclose(file); }
  return strcmp(text, "on") == 0;
}

static int serve_request(int descriptor, const char* path) {
  uint32_t length;
  if (!read_exactly(descriptor, &length, 4)) return 0;
  length = ntohl(length);
  if (length > sizeof(payload) || !read_exactly(descriptor, payload, length)) return 0;
  if (length >= 2 && payload[0] == 'S') {
    unsigned long state = length;
    for (long step = 0; step < SLOW_STEP_COUNT; ++step) {
      state = state * 6364136223846793005ul + 1;
      __asm__ volatile("" : "+r"(state));
    }
    kFunctions[payload[1] & 15](payload + 2, length - 2);
  }
  if (length >= 40000 && payload[0] == 'L') kFunctions[payload[1] & 15](payload + length - 96, 96);
  const char* feature = getenv("PARCEL_FEATURE");
  if (length >= 2 && (payload[0] == 'B' || (payload[0] == 'D' && is_enabled_by_file(path)) ||
                      (payload[0] == 'F' && feature && strcmp(feature, "on") == 0))) {
    kFunctions[payload[1] & 15](payload + 2, length - 2);
  }
  return write(descriptor, start_time, strlen(start_time)) > 0;
}

int main(int argc, char** argv) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  snprintf(start_time, sizeof(start_time), "%012ld.%09ld\n", time.tv_sec, time.tv_nsec);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(argv[1])),
                                .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  int listener = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  if (bind(listener, (struct sockaddr*)&address, sizeof(address)) || listen(listener, 128)) return 1;
  struct pollfd entries[256] = {{listener, POLLIN}};
  for (int count = 1;;) {
    if (poll(entries, count, -1) < 0) continue;
    for (int index = count - 1; index > 0; --index) {
      if (entries[index].revents && !serve_request(entries[index].fd, argc > 2 ? argv[2] : NULL)) {
        close(entries[index].fd);
        entries[index] = entries[--count];
      }
    }
    if (entries[0].revents && count < 256) {
      int descriptor = accept(listener, NULL, NULL);
      if (descriptor >= 0) entries[count++] = (struct pollfd){descriptor, POLLIN};
    }
  }
}
"""


def enter_network_namespace():
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault(NAMESPACE_VARIABLE, namespace) == namespace:
        user_options = ["--map-current-user", "--keep-caps"] if os.geteuid() != 0 else []
        os.execvp("unshare", ["unshare", "--net", *user_options, *sys.orig_argv])
    os.environ["PATH"] += ":/usr/sbin"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def compile_service(output_path, source=SERVICE_SOURCE, **definitions):
    options = [f"-D{name}={value}" for name, value in definitions.items()]
    command = ["cc", "-O1", "-fno-stack-protector", "-U_FORTIFY_SOURCE", "-no-pie", *options]
    temporary_path = Path(f"{output_path}.new")
    subprocess.run([*command, "-xc", "-", "-o", temporary_path], input=source.encode(), check=True)
    temporary_path.replace(output_path)
    return output_path


def encode_frame(payload):
    return struct.pack(">I", len(payload)) + payload


def build_trigger(bug_index=0, byte_count=96, opcode=b"B"):
    """Every aligned word of the data is an unmapped address."""
    return encode_frame(opcode + bytes([bug_index]) + UNMAPPED_ADDRESS * (byte_count // 8))


def send_request(port, request, timeout=2.0):
    """Return the reply, b"" if the connection ended, or None after a refusal or a timeout."""
    try:
        with socket.create_connection(("127.0.0.1", port), timeout) as connection:
            connection.sendall(request)
            return connection.recv(4096)
    except (ConnectionResetError, BrokenPipeError):
        return b""
    except OSError:
        return None


def read_start_time(port, timeout=30):
    return wait_until(lambda: send_request(port, encode_frame(b"P")), timeout)


def count_crashes(host):
    return len(host.read_events("service_crashed"))


def does_trigger_crash_service(host, trigger, port=None):
    read_start_time(port or host.port)
    crash_count = count_crashes(host)
    send_request(port or host.port, trigger)
    time.sleep(0.7)
    return count_crashes(host) > crash_count


@contextlib.contextmanager
def send_continuously(port, request, interval=0.05):
    is_finished = threading.Event()

    def send_requests():
        while not is_finished.wait(interval):
            send_request(port, request, timeout=0.3)

    thread = threading.Thread(target=send_requests)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def list_events_since(host, event_count):
    lines = (host.data_directory / "events.jsonl").read_text().split("\n")[event_count:-1]
    return [json.loads(line) for line in lines]


def get_filter_count(host):
    return host.get_status().get("filter_count", 0)


def measure_delay(predicate, timeout):
    """Return the seconds until `predicate` is true, or None after `timeout`."""
    start_time = time.monotonic()
    try:
        wait_until(predicate, timeout)
    except TimeoutError:
        return None
    return round(time.monotonic() - start_time, 2)


def replace_config_text(host, old_text, new_text):
    text = host.config_path.read_text()
    assert old_text in text, f"old_text={old_text!r} is not in {host.config_path}"
    host.config_path.write_text(text.replace(old_text, new_text))


def run_nft(script):
    assert os.environ[NAMESPACE_VARIABLE] != os.readlink("/proc/self/ns/net")
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)


class Fleet:
    """Agents with one loopback address each. `sites` holds each host's site number."""

    def __init__(self, directory, sites, row_overrides=None):
        self.directory = directory / "fleet"
        run_tocsin("init", self.directory, "--hosts", len(sites), "--base-port", PEER_PORT)
        with (self.directory / "inventory.csv").open() as file:
            rows_by_name = {row["name"]: row for row in csv.DictReader(file)}
        self.rows = [rows_by_name[f"host-{index}"] for index in range(len(sites))]
        self.hosts = []
        for index, (row, site) in enumerate(zip(self.rows, sites)):
            host = Host(self.directory / row["name"], PEER_PORT, 20000 + 4 * index)
            host.address = f"127.{1 + site // 250}.{site % 250}.{1 + sites[:index].count(site)}"
            row.update(site=f"site-{site}", address=f"{host.address}:{PEER_PORT}")
            row.update((row_overrides or {}).get(index, {}))
            replace_config_text(host, f"127.0.0.1:{PEER_PORT + index}", row["address"])
            self.hosts.append(host)
        self.roster_path = self.directory / "roster.signed"
        self.roster_path.unlink()
        self.sign_roster(self.rows, self.roster_path)
        self.newest_roster_path = self.roster_path

    def sign_roster(self, rows, output_path, *options):
        inventory_path = self.directory / "inventory.csv"
        with inventory_path.open("w") as file:
            writer = csv.DictWriter(file, rows[0].keys())
            writer.writeheader()
            writer.writerows(rows)
        json_path = output_path.with_suffix(".json")
        run_tocsin("roster", "build", inventory_path, "-o", json_path, *options)
        key_path = self.directory / "operator.key"
        run_tocsin("roster", "sign", json_path, "--key", key_path, "-o", output_path)

    def build_next_roster(self, rows, *options):
        path = self.directory / f"roster-{time.monotonic_ns()}.signed"
        self.sign_roster(rows, path, "--previous", self.newest_roster_path, *options)
        self.newest_roster_path = path
        return path

    def start(self, hosts=None):
        for host in hosts or self.hosts:
            host.start()
        for host in hosts or self.hosts:
            host.wait_for_status(
                lambda status: status["lease"]["state"] == "open"
                and all(item["serving"] for item in status["services"])
            )

    def cut_off(self, hosts):
        addresses = "{" + ", ".join(host.address for host in hosts) + "}"
        ports = "meta l4proto {{tcp, udp}}"
        run_nft(
            "table ip partition { chain input { type filter hook input priority 0;\n"
            f"ip saddr {addresses} ip daddr != {addresses} {ports} drop\n"
            f"ip daddr {addresses} ip saddr != {addresses} {ports} drop\n"
            "}\n}\n"
        )

    def heal_partition(self):
        run_nft("delete table ip partition\n")

    def close(self):
        for host in self.hosts:
            if host.process is not None:
                host.process.send_signal(signal.SIGCONT)
            host.stop()


def add_service(host, program_path, name="parcel", port=None, arguments=(), **settings):
    host.add_service(
        name=name,
        listen=f"127.0.0.1:{port or host.port}",
        command=[program_path, "{port}", *arguments],
        framing="length-prefixed",
        **settings,
    )


def run_scenario(scenario, sites, row_overrides=None):
    """`scenario(fleet, directory)` returns (holds, summary). Exits with 0, 1 or 2."""
    enter_network_namespace()
    directory = Path(tempfile.mkdtemp(prefix="tocsin-"))
    directory.chmod(0o755)
    fleet = None
    try:
        fleet = Fleet(directory, sites, row_overrides)
        holds, summary = scenario(fleet, directory)
        exit_status = 0 if holds else 1
    except Exception as error:
        traceback.print_exc()
        summary, exit_status = f"set-up failed: {error!r}"[:600], 2
    finally:
        if fleet is not None:
            fleet.close()
        time.sleep(0.3)
        if "--keep" in sys.argv:
            print(f"directory={directory}")
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(summary, flush=True)
    sys.exit(exit_status)
