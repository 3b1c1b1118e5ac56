"""Shared code of the reproduction scripts. Run them from the root of a checkout."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, os.getcwd())
sys.dont_write_bytecode = True

from harness.cluster import Cluster, wait_until  # noqa: E402
from tests.system.alerts import FUNCTION_ARGUMENT, encode_alert  # noqa: E402

IS_CONTROL = "--control" in sys.argv
NAMESPACE_VARIABLE = "TOCSIN_REPRODUCTION_NAMESPACE"

# Helpers for the toy services.
C_PRELUDE = r"""
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
#define NOINLINE __attribute__((noinline))
__attribute__((unused)) static int open_listener(const char *port) {
  struct sockaddr_in address;
  memset(&address, 0, sizeof address);
  address.sin_family = AF_INET;
  address.sin_port = htons(atoi(port));
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 128)) exit(1);
  signal(SIGPIPE, SIG_IGN);
  return listener;
}
/* Returns the length of the line without its newline, or -1 at the end of the stream. */
__attribute__((unused)) NOINLINE static int read_line(int connection, char *line, int capacity) {
  int length = 0;
  while (length < capacity - 1) {
    ssize_t count = read(connection, line + length, capacity - 1 - length);
    if (count <= 0) return -1;
    length += count;
    if (line[length - 1] == '\n') break;
  }
  line[--length] = 0;
  return length;
}
"""
# Serves one connection at a time with handle_request(connection, line, length).
SERIAL_MAIN = r"""
int main(int argc, char **argv) {
  static char line[8192];
  int listener = open_listener(argv[1]);
  for (;;) {
    int connection = accept(listener, 0, 0), length;
    while ((length = read_line(connection, line, sizeof line)) >= 0)
      handle_request(connection, line, length);
    close(connection);
  }
}
"""


class SetupError(Exception):
    pass


def compile_source(output_path, source, flags="-O2", compiler="gcc", has_prelude=True):
    source_path = output_path.with_name(output_path.name + (".cpp" if "++" in compiler else ".c"))
    source_path.write_text((C_PRELUDE if has_prelude else "") + source)
    temporary_path = output_path.with_name(output_path.name + ".new")
    command = [compiler, "-w", "-fno-stack-protector", "-U_FORTIFY_SOURCE", "-pthread"]
    command += [str(source_path), "-o", str(temporary_path), *flags.split()]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise SetupError(result.stderr)
    temporary_path.rename(output_path)
    return output_path


def open_connection(port, source_address="127.0.0.1", timeout=10):
    return socket.create_connection(("127.0.0.1", port), timeout, (source_address, 0))


def exchange_line(connection, request):
    """Return the reply line without its newline, or a description of the failure."""
    reply = b""
    try:
        connection.sendall(request + b"\n")
        while not reply.endswith(b"\n"):
            data = connection.recv(65536)
            if not data:
                return "<closed>"
            reply += data
    except OSError as error:
        return f"<{type(error).__name__}>"
    return reply[:-1].decode("latin-1")


def run_session(port, *requests, source_address="127.0.0.1", timeout=10):
    """Send each request on one connection. Return the replies."""
    try:
        with open_connection(port, source_address, timeout) as connection:
            return [exchange_line(connection, request) for request in requests]
    except OSError as error:
        return [f"<{type(error).__name__}>"] * len(requests)


def try_wait_until(predicate, timeout):
    try:
        return wait_until(predicate, timeout)
    except TimeoutError:
        return None


def describe_host(host):
    status = host.get_status()
    service = status["services"][0]
    filters = [
        (entry.get("type"), entry.get("site"), entry.get("covered"), entry.get("coverage_gap"))
        for entry in host.query("filter", "list")
    ]
    return (
        f"filters={filters} blocked_count={service['guard']['blocked_count']}"
        f" shed_count={service['guard']['shed_count']}"
        f" execution_hit_count={service['execution_hit_count']}"
        f" crash_count={len(host.read_events('service_crashed'))}"
        f" start_count={len(host.read_events('service_started'))} warnings={status['warnings']}"
    )


@contextlib.contextmanager
def start_cluster(directory, program_path, host_count=1, arguments=(), **settings):
    """Yield serving hosts that run the program with default settings and line framing."""
    cluster = Cluster(directory / "cluster", host_count)
    try:
        for host in cluster:
            working_directory = directory / host.directory.name
            working_directory.mkdir(exist_ok=True)
            defaults = {
                "name": "toy",
                "listen": host.listen,
                "framing": "line",
                "command": [str(program_path), "{port}", *map(str, arguments)],
                "working_directory": str(working_directory),
            }
            host.add_service(**{**defaults, **settings})
        cluster.start()
        for host in cluster:
            host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        yield cluster.hosts
    finally:
        for host in cluster:
            with contextlib.suppress(Exception):
                host.stop(15)
        cluster.close()
        time.sleep(0.2)


def submit_program_alert(host, directory, service, messages, program_name):
    """Submit a function-argument alert for program_name in the last message. Return the output."""
    location = (len(messages) - 1, messages[-1].rindex(program_name), len(program_name))
    alert_path = directory / "session.alert"
    alert_path.write_bytes(encode_alert(service, messages, location, FUNCTION_ARGUMENT))
    result = host.run("alert", "submit", alert_path, check=False)
    return " ".join((result.stdout + result.stderr).split())


def get_filter_counts(hosts):
    return [host.get_status()["filter_count"] for host in hosts]


def wait_for_filters(hosts, timeout):
    """Return each host's filter_count once all are positive, or after timeout seconds."""
    try_wait_until(lambda: all(get_filter_counts(hosts)), timeout)
    return get_filter_counts(hosts)


POSTGRESQL_DIRECTORY = "/usr/lib/postgresql/15/bin"
POSTGRESQL_PREFIX = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
POSTGRESQL_SCHEMA = """CREATE USER clerk
CREATE TABLE parcels AS SELECT 'Hull' AS depot
GRANT SELECT ON parcels TO clerk
UPDATE pg_database SET datistemplate = false
DROP DATABASE template0
DROP DATABASE template1
"""


def create_postgresql_instance(directory):
    """Return the settings of examples/postgresql for a private cluster: the live server requires
    SCRAM, as in Debian's pg_hba.conf, and the seed is made with --auth=trust, as in prepare.sh."""
    directory.mkdir()
    directory.chmod(0o777)

    def run_as_owner(*command, text=""):
        subprocess.run(
            [*POSTGRESQL_PREFIX, *command],
            cwd=directory,
            input=text.encode(),
            capture_output=True,
            check=True,
        )

    server = f"{POSTGRESQL_DIRECTORY}/postgres"
    options = ["--no-sync", "--username=postgres", "--auth=trust", "--no-locale", "--wal-segsize=1"]
    run_as_owner(f"{POSTGRESQL_DIRECTORY}/initdb", *options, "seed")
    run_as_owner(server, "--single", "-F", "-D", "seed", "postgres", text=POSTGRESQL_SCHEMA)
    run_as_owner("cp", "-a", "seed", "data")
    statement = "ALTER USER clerk PASSWORD 'toy'"
    run_as_owner(server, "--single", "-F", "-D", "data", "postgres", text=statement)
    (directory / "data/pg_hba.conf").write_text("host all all 127.0.0.0/8 scram-sha-256\n")
    seed = {"source": str(directory / "seed"), "destination": str(directory / "data")}
    arguments = ["-D", seed["destination"], "-F", "-k", "", "-p", "{port}"]
    return {
        "name": "postgresql",
        "command": [*POSTGRESQL_PREFIX, server, *arguments],
        "working_directory": str(directory),
        "replica": {"skip_wrappers": True, "seed_data": [seed], "authentication_prefix": "p"},
    }


@contextlib.contextmanager
def start_postgresql_cluster(directory, host_count=2, **settings):
    cluster = Cluster(directory / "cluster", host_count)
    try:
        for host in cluster:
            instance = create_postgresql_instance(directory / host.directory.name)
            host.add_service(listen=host.listen, **instance, **settings)
        cluster.start()
        for host in cluster:
            host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        yield cluster.hosts
    finally:
        for host in cluster:
            with contextlib.suppress(Exception):
                host.stop(15)
        cluster.close()
        time.sleep(0.5)


def run_psql(port, statement, timeout=70):
    """Return the first output line of the statement, run by the unprivileged user clerk."""
    address = f"postgresql://clerk:toy@127.0.0.1:{port}/postgres?sslmode=disable"
    command = [f"{POSTGRESQL_DIRECTORY}/psql", "-XAt", "-c", statement, address]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return "<timeout>"
    return (result.stdout + result.stderr).strip().partition("\n")[0]


def count_answered_queries(port, client_count=8, timeout=15):
    """Run one benign query from each of client_count concurrent clients."""
    with ThreadPoolExecutor(client_count) as executor:
        replies = executor.map(
            lambda _: run_psql(port, "TABLE parcels", timeout), range(client_count)
        )
        return list(replies).count("Hull")


def encode_postgresql_session(user, statement):
    """Return a startup message and a simple query, without a password."""
    parameters = b"user\0" + user + b"\0database\0postgres\0\0"
    return [
        struct.pack(">II", len(parameters) + 8, 3 << 16) + parameters,
        b"Q" + struct.pack(">I", len(statement) + 5) + statement + b"\0",
    ]


def send_messages(port, messages):
    """Send each message after the previous reply. Return the last reply."""
    with open_connection(port) as connection:
        for message in messages:
            connection.sendall(message)
            reply = connection.recv(65536)
    return reply


def report_result(expected, actual):
    """Return the exit status."""
    print(f"expected: {expected}; actual: {actual}")
    return int(expected != actual)


def run_script(main):
    """Run main(directory) in new network and mount namespaces, and exit with its result."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        options = ["-nm"] if os.geteuid() == 0 else ["-rnm"]
        os.execvp("unshare", ["unshare", *options, sys.executable, "-B", *sys.argv])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            os.chmod(directory, 0o755)
            status = main(Path(directory))
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        status = 2
    sys.exit(status)
