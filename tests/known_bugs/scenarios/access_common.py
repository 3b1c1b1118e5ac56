"""Shared set-up for the privacy and access control scripts. Run them as root from a checkout."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.getcwd())
from toys.settings import format_settings  # noqa: E402

AGENT_USER_ID = 65534
PROGRAM_NAMES = [
    "tocsin",
    "tocsin-guard",
    "tocsin-metrics",
    "tocsin-screener",
    "tocsin-supervisor",
    "tocsin-worker",
]
IS_CONTROL = "--control" in sys.argv

# A toy service that performs one file or socket operation per line and reports the result.
CANARY_SERVICE_SOURCE = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static int open_unix_socket(const char *path, int is_listener) {
  struct sockaddr_un address = {AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "%s", path);
  socklen_t size = sizeof address;
  if (path[0] == '@') address.sun_path[0] = 0, size = 2 + strlen(path);
  int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
  if (is_listener ? !bind(descriptor, (void *)&address, size) && !listen(descriptor, 4)
                  : !connect(descriptor, (void *)&address, size))
    return descriptor;
  int error = errno;
  close(descriptor);
  errno = error;
  return -1;
}

static int read_path(const char *path, char *text) {
  int descriptor = open(path, O_RDONLY | O_NONBLOCK);
  if (descriptor < 0) return -1;
  int count = read(descriptor, text, 300);
  close(descriptor);
  if (count == 0) errno = ENODATA;
  return count > 0 ? 0 : -1;
}

static int request_status(const char *path, char *text) {
  static const char request[] = "\0\0\0\x14{\"command\":\"status\"}";
  int descriptor = open_unix_socket(path, 0);
  if (descriptor < 0) return -1;
  char header[4];
  int is_answered = write(descriptor, request, sizeof request - 1) > 0 &&
                    recv(descriptor, header, 4, MSG_WAITALL) == 4 && read(descriptor, text, 120) > 0;
  close(descriptor);
  return is_answered ? 0 : -1;
}

static int run_operation(const char *name, const char *first, const char *second, char *text) {
  static int listener = -1, shared_socket = -1;
  if (!strcmp(name, "PING")) return 0;
  if (!strcmp(name, "READ")) return read_path(first, text);
  if (!strcmp(name, "STATUS")) return request_status(first, text);
  if (!strcmp(name, "CONNECT")) return open_unix_socket(first, 0);
  if (!strcmp(name, "CHILD_CONNECT")) {
    /* A child with the process name `second` connects a shared socket and exits. */
    struct sockaddr_un address = {AF_UNIX};
    siginfo_t child;
    snprintf(address.sun_path, sizeof address.sun_path, "%s", first);
    shared_socket = socket(AF_UNIX, SOCK_STREAM, 0);
    const pid_t child_id = fork();
    if (child_id == 0) {
      prctl(PR_SET_NAME, second);
      _exit(connect(shared_socket, (void *)&address, sizeof address) != 0);
    }
    return waitid(P_PID, child_id, &child, WEXITED | WNOWAIT) || child.si_status ? -1 : 0;
  }
  if (!strcmp(name, "RECEIVE")) {
    const int count = read(shared_socket, text, 300);
    for (int index = 0; index < count; ++index) if (text[index] < ' ') text[index] = ' ';
    return count;
  }
  if (!strcmp(name, "LISTEN")) return listener = open_unix_socket(first, 1);
  if (!strcmp(name, "UNLINK")) return unlink(first);
  if (!strcmp(name, "MKDIR")) return mkdir(first, 0700);
  if (!strcmp(name, "RENAME")) return rename(first, second);
  if (!strcmp(name, "LINK")) return link(first, second);
  if (!strcmp(name, "SYMLINK")) return symlink(first, second);
  if (!strcmp(name, "CHMOD")) return chmod(first, strtol(second, 0, 8));
  if (!strcmp(name, "SIGNAL")) return kill(atoi(first), atoi(second));
  if (!strcmp(name, "GETENV")) return getenv(first) ? snprintf(text, 300, "%s", getenv(first)) : -1;
  if (!strcmp(name, "APPEND")) {
    int descriptor = open(first, O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK, 0600);
    return descriptor < 0 || dprintf(descriptor, "%s\n", second) < 0 ? -1 : close(descriptor);
  }
  if (!strcmp(name, "ACCEPT")) {
    struct timeval timeout = {atoi(first)};
    struct ucred peer;
    socklen_t size = sizeof peer;
    setsockopt(listener, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    int client = accept(listener, 0, 0);
    if (client < 0 || getsockopt(client, SOL_SOCKET, SO_PEERCRED, &peer, &size)) return -1;
    return sprintf(text, "a process connected");
  }
  if (!strcmp(name, "TCP") || !strcmp(name, "UDP")) {
    struct sockaddr_in address = {AF_INET, htons(atoi(first)), {htonl(INADDR_LOOPBACK)}};
    int descriptor = socket(AF_INET, name[0] == 'T' ? SOCK_STREAM : SOCK_DGRAM, 0);
    return connect(descriptor, (void *)&address, sizeof address) ? -1 : write(descriptor, "x", 1);
  }
  errno = EINVAL;
  return -1;
}

/* "RETRY SECONDS OPERATION..." repeats the operation until it succeeds, and appends the result to
   retry.log, because a restart of the agent can end the client's connection. */
static void handle_line(const char *line, int client) {
  char name[32] = "", first[512] = "", second[512] = "", text[512] = "", reply[700];
  int retry_seconds = 0, offset = 0, result;
  if (sscanf(line, "RETRY %d %n", &retry_seconds, &offset) == 1) dprintf(client, "STARTED\n");
  sscanf(line + offset, "%31s %511s %511[^\n]", name, first, second);
  const double deadline = get_seconds() + retry_seconds;
  while ((result = run_operation(name, first, second, text)) < 0 && get_seconds() < deadline) {}
  for (char *byte = text; *byte; ++byte) if (*byte < ' ') *byte = ' ';
  snprintf(reply, sizeof reply, "%s %s", result < 0 ? "FAILED" : "OK",
           result < 0 ? strerrorname_np(errno) : text);
  if (retry_seconds) run_operation("APPEND", "retry.log", reply, text);
  else dprintf(client, "%s\n", reply);
}

int main(int argument_count, char **arguments) {
  char text[512];
  signal(SIGPIPE, SIG_IGN);
  if (getenv("CANARY_IGNORE_SIGTERM")) signal(SIGTERM, SIG_IGN);
  if (getenv("CANARY_STARTUP_FILE")) read_path(getenv("CANARY_STARTUP_FILE"), text);
  if (argument_count > 2) open(arguments[2], O_RDWR | O_CREAT, 0600); /* A state file. */
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), one = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, 64)) return 1;
  for (;;) {
    int client = accept(listener, 0, 0);
    if (client < 0) continue;
    FILE *input = fdopen(client, "r");
    char line[1200];
    while (fgets(line, sizeof line, input)) handle_line(line, client);
    fclose(input);
  }
}
"""


class SetupError(Exception):
    pass


def wait_until(predicate, timeout=30.0, description="condition"):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise SetupError(f"{description} is false after timeout={timeout}s")
        time.sleep(0.05)
    return value


def send_line(port, line, timeout=20):
    with socket.create_connection(("127.0.0.1", port), timeout) as connection:
        connection.sendall(line.encode() + b"\n")
        return connection.makefile("rb").readline().decode(errors="replace").strip()


class Host:
    def __init__(self, fleet, index):
        self.fleet = fleet
        self.directory = fleet.directory / "fleet" / f"host-{index}"
        self.config_path = self.directory / "tocsin.toml"
        self.port = 7000 + index
        self.peer_port = 17400 + index
        self.process = None

    def append_config(self, text):
        with self.config_path.open("a") as file:
            file.write(text)

    def add_service(self, **settings):
        self.append_config("\n[[service]]\n" + format_settings(settings))

    def add_canary_service(self, **overrides):
        settings = dict(
            name="canary",
            listen=f"127.0.0.1:{self.port}",
            framing="line",
            command=[str(self.fleet.canary_program), "{port}"],
            working_directory=str(self.fleet.service_directory),
        )
        self.add_service(**{**settings, **overrides})

    def start(self):
        self.process = self.fleet.start_process(
            [self.fleet.tocsin, "agent", "-c", self.config_path], self.fleet.user_id
        )

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait(70)

    def run(self, *arguments, check=True):
        return self.fleet.run_tocsin(*arguments, "-c", self.config_path, check=check)

    def query(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def get_status(self):
        result = self.run("status", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def wait_until_serving(self):
        wait_until(lambda: self.get_status().get("serving"), description="serving")

    def wait_for_filter(self):
        wait_until(lambda: self.get_status().get("filter_count"), description="filter_count > 0")

    def get_alert_messages(self):
        alert_id = self.query("alert", "list")[0]["id"]
        return [bytes.fromhex(text) for text in self.query("alert", "show", alert_id)["messages"]]


class Fleet:
    """The result of `tocsin init`. The agents run as user_id, from copies of the programs."""

    def __init__(self, directory, host_count=1, site_count=1, user_id=AGENT_USER_ID):
        self.directory = directory
        self.user_id = user_id
        self.processes = []
        self.log_path = directory / "processes.log"
        (directory / "programs").mkdir()
        for name in PROGRAM_NAMES:
            shutil.copy(Path("build/bin") / name, directory / "programs")
        self.tocsin = directory / "programs/tocsin"
        self.canary_program = self.compile_program("canaryd", CANARY_SERVICE_SOURCE)
        self.service_directory = self.create_directory("service")
        self.run_tocsin(
            "init",
            directory / "fleet",
            "--hosts",
            host_count,
            "--sites",
            site_count,
            "--base-port",
            17400,
        )
        self.assign_to_agent(directory / "fleet")
        self.hosts = [Host(self, index) for index in range(host_count)]

    def compile_program(self, name, source, *flags):
        path = self.directory / "programs" / name
        subprocess.run(
            ["cc", "-O1", "-w", *flags, "-x", "c", "-", "-o", path],
            input=source.encode(),
            check=True,
        )
        return path

    def create_directory(self, name):
        path = self.directory / name
        path.mkdir(parents=True)
        self.assign_to_agent(path)
        return path

    def assign_to_agent(self, path):
        subprocess.run(["chown", "-hR", f"{self.user_id}:{self.user_id}", path], check=True)

    def run_tocsin(self, *arguments, check=True):
        result = subprocess.run(
            [self.tocsin, *map(str, arguments)], capture_output=True, text=True, timeout=60
        )
        if check and result.returncode != 0:
            raise SetupError(f"tocsin {arguments}: {result.stdout}{result.stderr}")
        return result

    def start_process(self, command, user_id, group_ids=()):
        groups = ["--groups", ",".join(map(str, group_ids))] if group_ids else ["--clear-groups"]
        prefix = ["setpriv", "--reuid", user_id, "--regid", user_id, *groups, "--pdeathsig=KILL"]
        with self.log_path.open("ab") as log:
            process = subprocess.Popen(
                list(map(str, [*prefix, *command])),
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                cwd="/",
                start_new_session=True,
            )
        self.processes.append(process)
        return process

    def start(self):
        for host in self.hosts:
            host.start()
        for host in self.hosts:
            host.wait_until_serving()

    def close(self):
        for process in self.processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def run_check(check, **fleet_options):
    """Run check(fleet), which returns (is_promise_kept, expected, actual), and exit."""
    if "TOCSIN_CHECK_IN_NAMESPACE" not in os.environ:
        os.environ["TOCSIN_CHECK_IN_NAMESPACE"] = "1"
        # The PID namespace ends every remaining process when this script exits.
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--pid",
                "--mount-proc",
                "--kill-child",
                "sh",
                "-c",
                '"$@"',
                "sh",
                sys.executable,
                *sys.argv,
            ],
        )
    directory = Path(tempfile.mkdtemp(prefix="tocsin-")).resolve()
    directory.chmod(0o755)
    fleet = None
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        fleet = Fleet(directory, **fleet_options)
        is_promise_kept, expected, actual = check(fleet)
        print(f"expected: {expected}; actual: {actual}")
        exit_status = 0 if is_promise_kept else 1
    except Exception as error:
        traceback.print_exc()
        if fleet and fleet.log_path.exists():
            print(fleet.log_path.read_text(errors="replace")[-2000:])
        print(f"expected: a complete set-up; actual: {error!r}")
        exit_status = 2
    if fleet:
        fleet.close()
    shutil.rmtree(directory, ignore_errors=True)
    sys.exit(exit_status)


# A toy service whose planted stack overflow needs a login. Its arguments are the port, the protocol
# and the accepted credentials.
#   http:  "GET /note/TEXT" with "Authorization: Basic CREDENTIAL"
#   json:  one line for each request, {"password":"CREDENTIAL","note":"TEXT"}
#   line:  "AUTH CREDENTIAL", then "NOTE TEXT". "OPEN" lets every connection use NOTE.
#   frame: a type byte, a 4-byte big-endian length that counts itself, and the payload;
#          type "p" logs in, and "N" is a note
LOGIN_SERVICE_SOURCE = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char **credentials;
static int is_open_to_all;

static int is_valid_credential(const char *text, const char *terminators) {
  const size_t length = text ? strcspn(text, terminators) : 0;
  for (char **entry = credentials; text && *entry; ++entry)
    if (strlen(*entry) == length && !memcmp(*entry, text, length)) return 1;
  return 0;
}

static const char *find_value(const char *text, const char *label) {
  const char *match = strstr(text, label);
  return match ? match + strlen(label) : 0;
}

__attribute__((noinline)) static int store_note(const char *text, const char *terminators) {
  char note[32];
  memcpy(note, text, strcspn(text, terminators));
  __asm__ volatile("" : : "r"(note) : "memory");
  return note[0];
}

static void serve_client(int client, const char *protocol) {
  static char line[4096], request[4096];
  FILE *input = fdopen(client, "r");
  int is_logged_in = 0;
  unsigned char header[5];
  while (*protocol == 'f' && fread(header, 5, 1, input)) {
    const unsigned length = (header[3] << 8 | header[4]) - 4;
    if (length >= sizeof line || fread(line, 1, length, input) != length) break;
    line[length] = 0;
    if (header[0] == 'p') is_logged_in = is_valid_credential(line, "");
    if (header[0] == 'N' && is_logged_in) store_note(line, "");
    dprintf(client, is_logged_in ? "OK\n" : "DENIED\n");
  }
  for (request[0] = 0; *protocol != 'f' && fgets(line, sizeof line, input);) {
    if (*protocol == 'h') {
      strncat(request, line, sizeof request - 1 - strlen(request));
      if (line[0] != '\r') continue;
      is_logged_in = is_valid_credential(find_value(request, "Authorization: Basic "), "\r");
      if (is_logged_in && !strncmp(request, "GET /note/", 10)) store_note(request + 10, " ");
      dprintf(client, "HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n", is_logged_in ? 200 : 401);
      request[0] = 0;
      continue;
    }
    const char *note = *protocol == 'j' ? find_value(line, "\"note\":\"") : find_value(line, "NOTE ");
    if (*protocol == 'j') is_logged_in = is_valid_credential(find_value(line, "\"password\":\""), "\"");
    if (!strncmp(line, "AUTH ", 5)) is_logged_in = is_valid_credential(line + 5, "\n");
    if (!strcmp(line, "OPEN\n") && is_logged_in) is_open_to_all = 1;
    if (note && (is_logged_in || is_open_to_all)) store_note(note, "\"\n");
    dprintf(client, is_logged_in || is_open_to_all ? "OK\n" : "DENIED\n");
  }
  fclose(input);
}

int main(int argument_count, char **arguments) {
  signal(SIGPIPE, SIG_IGN);
  credentials = arguments + 3;
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), one = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, 64)) return 1;
  for (;;) serve_client(accept(listener, 0, 0), arguments[2]);
}
"""
OVERFLOW_TEXT = "B" * 80


def start_login_service(fleet, protocol, credentials, **settings):
    program = fleet.compile_program(
        "logind", LOGIN_SERVICE_SOURCE, "-fno-stack-protector", "-U_FORTIFY_SOURCE"
    )
    for host in fleet.hosts:
        host.add_service(
            name="notes",
            listen=f"127.0.0.1:{host.port}",
            command=[str(program), "{port}", protocol, *credentials],
            **settings,
        )
    fleet.start()


def send_messages(port, messages, source_address="127.0.0.1"):
    """Send each message after the reply to the previous one."""
    with socket.create_connection(("127.0.0.1", port), 20, (source_address, 0)) as connection:
        for message in messages:
            connection.sendall(message if isinstance(message, bytes) else message.encode())
            with contextlib.suppress(ConnectionError):
                connection.recv(4096)


def check_alert_omits_secret(fleet, secret):
    """Look for the secret in the alert that the last host has received from the first."""
    fleet.hosts[-1].wait_for_filter()
    messages = fleet.hosts[-1].get_alert_messages()
    print("The receiving host stores:", messages)
    has_secret = any(secret.encode() in message for message in messages)
    return not has_secret, f"another host's alert lacks {secret!r}", f"has_secret={has_secret}"
