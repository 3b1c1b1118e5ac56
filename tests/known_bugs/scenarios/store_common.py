"""Shared set-up for the storage and restart scripts. Run them from a checkout's root."""

import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.getcwd())

IS_CONTROL = "--control" in sys.argv
MARKER_ADDRESS = 0x10000000
UNMAPPED_ADDRESS = 0x424242424242

# A request is a 4-byte big-endian length, an opcode and data. 'P' is answered with PONG. Other
# opcodes go to handle_request, which each script supplies. The marker only replies with MARKER.
SERVER_SOURCE = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static int current_connection;
const char* handle_request(char opcode, const char* data, size_t length);
void initialize_service(int argument_count, char** arguments) __attribute__((weak));

__attribute__((section(".marker"), used, force_align_arg_pointer)) void run_marker(void) {
  send(current_connection, "MARKER\n", 7, MSG_NOSIGNAL);
  _exit(0);
}

static int serve_request(int connection) {
  static char request[4096];
  unsigned length;
  if (recv(connection, &length, 4, MSG_WAITALL) != 4) return 0;
  length = ntohl(length);
  if (length == 0 || length > sizeof request) return 0;
  if (recv(connection, request, length, MSG_WAITALL) != length) return 0;
  current_connection = connection;
  const char* reply =
      request[0] == 'P' ? "PONG\n" : handle_request(request[0], request + 1, length - 1);
  return send(connection, reply, strlen(reply), MSG_NOSIGNAL) > 0;
}

int main(int argument_count, char** arguments) {
  if (initialize_service) initialize_service(argument_count, arguments);
  int listener = socket(AF_INET, SOCK_STREAM, 0), is_enabled = 1, poller = epoll_create1(0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  if (bind(listener, (void*)&address, sizeof address) != 0 || listen(listener, 128) != 0) return 1;
  struct epoll_event event = {EPOLLIN, {.fd = listener}};
  epoll_ctl(poller, EPOLL_CTL_ADD, listener, &event);
  for (;;) {
    if (epoll_wait(poller, &event, 1, -1) != 1) continue;
    if (event.data.fd == listener) {
      event = (struct epoll_event){EPOLLIN, {.fd = accept(listener, NULL, NULL)}};
      epoll_ctl(poller, EPOLL_CTL_ADD, event.data.fd, &event);
    } else if (!serve_request(event.data.fd)) {
      close(event.data.fd);
    }
  }
}
"""

# The planted bug: more than 72 bytes of data overwrite the return address.
COPY_SOURCE = r"""
#include <string.h>
#ifndef BUFFER_BYTES
#define BUFFER_BYTES 64
#endif
__attribute__((noipa)) void copy_label(const char* data, size_t length) {
  char buffer[BUFFER_BYTES];
  memcpy(buffer, data, length);
  __asm__ volatile("" : : "r"(buffer) : "memory");
}
"""

LABEL_SOURCE = (
    SERVER_SOURCE
    + COPY_SOURCE
    + r"""
#ifndef VERSION
#define VERSION "1"
#endif
const char* handle_request(char opcode, const char* data, size_t length) {
  if (opcode == 'L') copy_label(data, length);
  return opcode == 'V' ? VERSION "\n" : "OK\n";
}
"""
)


class SetupError(Exception):
    pass


def compile_source(source, output_path, *flags):
    """Replace output_path atomically, as a package manager does."""
    temporary_path = Path(f"{output_path}.new")
    command = ["gcc", "-x", "c", "-", "-O1", "-w", "-fno-stack-protector", "-U_FORTIFY_SOURCE"]
    command += ["-fcf-protection=none", *flags, "-o", str(temporary_path)]
    subprocess.run(command, input=source, text=True, check=True)
    temporary_path.replace(output_path)
    return output_path


def compile_service(source, output_path, *flags):
    marker_flag = f"-Wl,--section-start=.marker={MARKER_ADDRESS:#x}"
    return compile_source(source, output_path, "-fno-pie", "-no-pie", marker_flag, *flags)


def build_overflow(address, length=80, opcode=b"L", offset=72, filler=b"A"):
    data = filler * offset + struct.pack("<Q", address)
    return opcode + data.ljust(length, filler)


def encode_frame(payload):
    return struct.pack(">I", len(payload)) + payload


def send_requests(port, *payloads, timeout=10.0):
    """Return the last reply line, or CLOSED, REFUSED or TIMEOUT."""
    reply = b""
    try:
        with socket.create_connection(("127.0.0.1", port), timeout) as connection:
            for payload in payloads:
                connection.sendall(encode_frame(payload))
                if not (reply := connection.recv(4096)):
                    break
    except ConnectionRefusedError:
        return "REFUSED"
    except TimeoutError:
        return "TIMEOUT"
    except OSError:
        return "CLOSED"
    return reply.decode(errors="replace").strip() or "CLOSED"


def send_marker_variant(port, length=88, **options):
    return send_requests(port, build_overflow(MARKER_ADDRESS, length, filler=b"Z", **options))


def add_label_service(host, program_path, *arguments, **settings):
    command = [str(program_path), "{port}", *map(str, arguments)]
    defaults = {"name": "label", "listen": host.listen, "framing": "length-prefixed"}
    host.add_service(**{**defaults, "command": command, **settings})


def wait_until_protected(host, filter_count=1):
    host.wait_for_status(
        lambda status: status["serving"]
        and status["filter_count"] == filter_count
        and status["services"][0]["covered_filter_count"] == filter_count
    )


def wait_until_rechecked(host, previous_build_id=None, timeout=15):
    """Return the service's status once it has no demoted filter, or after `timeout` seconds."""
    host.wait_for_status(
        lambda status: status["serving"] and status["services"][0]["build_id"] != previous_build_id
    )
    deadline = time.monotonic() + timeout
    while True:
        service = host.get_service_status()
        is_settled = service["demoted_filter_count"] == service["unsaved_filter_count"] == 0
        if is_settled or time.monotonic() > deadline:
            return service
        time.sleep(0.05)


def restart_agent(host, signal_number=signal.SIGTERM):
    host.stop(signal_number)
    host.start()
    host.wait_until_serving()


def start_with_environment(host, **environment):
    from harness.cluster import TOCSIN

    assignments = [f"{name}={value}" for name, value in environment.items()]
    command = ["setpriv", "--pdeathsig=KILL", "env", *assignments, TOCSIN, "agent"]
    with host.log_path.open("ab") as log:
        host.process = subprocess.Popen([*command, "-c", host.config_path], stdout=log, stderr=log)


def set_host_setting(host, key, value):
    lines = host.config_path.read_text().splitlines()
    lines = [f'{key} = "{value}"', *(line for line in lines if not line.startswith(f"{key} "))]
    host.config_path.write_text("\n".join(lines) + "\n")


def mount_tmpfs(stack, path, size="8m"):
    path.mkdir(exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", path], check=True
    )
    stack.callback(subprocess.run, ["umount", "--lazy", path])


def fill_disk(directory):
    """Return the path of a file that takes all free space."""
    path = directory / "filler"
    with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
        for _ in range(1 << 16):
            file.write(bytes(4096))
    return path


def create_cluster(stack, directory, host_count=1):
    from harness.cluster import Cluster

    cluster = Cluster(directory / "fleet", host_count)
    stack.callback(cluster.close)
    return cluster


def require(condition, description):
    if not condition:
        raise SetupError(description)


def run_scenario(scenario):
    """scenario(stack, directory) returns (expected, actual). Exits with 0, 1 or 2."""
    if "TOCSIN_SCRIPT_NAMESPACE" not in os.environ:
        options = ["--net", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
        os.environ["TOCSIN_SCRIPT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    directory = Path(tempfile.mkdtemp(prefix="tocsin-"))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with contextlib.ExitStack() as stack:
            expected, actual = scenario(stack, directory)
        exit_status = int(expected != actual)
        result = f"expected: {expected}; actual: {actual}"
    except Exception as error:
        traceback.print_exc()
        exit_status, result = 2, f"set-up failed: {error!r}"[:500]
    if exit_status == 2 or "--verbose" in sys.argv:
        for path in sorted(directory.glob("fleet/*/agent.log")):
            print(f"{path.parent.name}:\n{path.read_text(errors='replace')[-3000:]}")
    time.sleep(0.3)  # A supervisor outlives its agent until the service has stopped.
    shutil.rmtree(directory, ignore_errors=True)
    print(result)
    sys.exit(exit_status)
