// What daemons expect of their environment, and the explanation when a replica lacks it.

#include "tests/sandbox/fixture_pool.h"

namespace tocsin {
namespace {

// Runs `statements` before the fixture service, as a service that starts as root.
FixturePool make_pool(const std::string& statements, const ReplicaSettings& settings = {},
                      const std::vector<std::string>& variables = {}) {
  const std::string script =
      "import os, sys, syslog\n" + statements + "\nos.execv(sys.argv[1], sys.argv[1:])";
  ReplicaSpec spec = require_value(
      make_replica_spec({"/usr/bin/python3", "-Sc", script, kFixtureService, "single", "{port}"},
                        Protocol::Tcp, settings));
  spec.user_id = 0;
  spec.environment.insert(spec.environment.end(), variables.begin(), variables.end());
  return FixturePool(spec);
}

TEST(DaemonTest, dropped_privileges_are_visible_inherited_and_final) {
  EXPECT_EQ(make_pool(R"(
assert os.getuid() == os.stat("/tmp").st_uid == 0
os.setresuid(-1, 7, -1)
assert os.getresuid() == (0, 7, 0)
os.seteuid(0)
os.setgroups([8, 9])
os.setgid(8)
os.setuid(7)
if os.fork() == 0:
    os.setsid()
    os._exit((os.getresuid(), os.getegid(), os.getgroups(), os.getpgrp()) != ((7, 7, 7), 8, [8, 9], os.getpid()))
assert os.wait()[1] == 0
try:
    os.setuid(0)
    os._exit(1)
except PermissionError:
    pass)")
                .run_command("echo a"),
            "a");
}

TEST(DaemonTest, groups_change_after_setuid_only_with_an_effective_cap_setgid) {
  EXPECT_EQ(make_pool(R"(
import ctypes
libc = ctypes.CDLL(None)
PR_SET_KEEPCAPS, SETGID, NET_BIND_SERVICE = 8, 1 << 6, 1 << 10
header, sets = (ctypes.c_uint32 * 2)(), (ctypes.c_uint32 * 6)()
libc.capget(header, None)
assert header[0] == 0x20080522
assert libc.prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0) == 0
os.setgid(8)
os.setuid(7)
assert libc.setgroups(0, None) == -1
assert libc.capget(header, sets) == 0 and (sets[0] & SETGID, sets[1] & SETGID) == (0, SETGID)
sets[0] = SETGID
assert libc.capset(header, sets) == libc.setgroups(0, None) == libc.setgid(9) == 0
sets[0] = sets[1] = NET_BIND_SERVICE
assert libc.capset(header, sets) == 0 and libc.setgroups(0, None) == libc.setgid(0) == -1)",
                      {.files = {"/usr/lib/x86_64-linux-gnu/libffi.so.8"}})
                .run_command("echo a"),
            "a");
}

TEST(DaemonTest, every_version_of_capget_shows_the_capabilities_that_remain) {
  EXPECT_EQ(make_pool(R"(
import ctypes
libc = ctypes.CDLL(None)
PR_SET_KEEPCAPS, SETGID = 8, 1 << 6
for version, word_count in ((0x19980330, 3), (0x20071026, 6), (0x20080522, 6)):
    header, sets = (ctypes.c_uint32 * 2)(version), (ctypes.c_uint32 * 7)(*[1] * 7)
    for keeps_capabilities in (0, 1):
        if os.fork() == 0:
            libc.prctl(PR_SET_KEEPCAPS, keeps_capabilities, 0, 0, 0)
            os.setuid(7)
            assert libc.capget(header, sets) == 0 and sets[word_count] == 1
            assert sets[1] & SETGID if keeps_capabilities else sets[:2] == [0, 0]
            sets[0] = sets[1]
            assert libc.capset(header, sets) == 0
            os._exit(libc.setgroups(0, None) != keeps_capabilities - 1)
        assert os.wait()[1] == 0)",
                      {.files = {"/usr/lib/x86_64-linux-gnu/libffi.so.8"}})
                .run_command("echo a"),
            "a");
}

TEST(DaemonTest, securebits_keep_the_capabilities_across_setuid) {
  EXPECT_EQ(make_pool(R"(
import ctypes
libc = ctypes.CDLL(None)
PR_SET_SECUREBITS, NO_SETUID_FIXUP, KEEP_CAPS, NET_BIND_SERVICE = 28, 1 << 2, 1 << 4, 1 << 10
header, sets = (ctypes.c_uint32 * 2)(0x20080522), (ctypes.c_uint32 * 6)()
for bits in (0, NO_SETUID_FIXUP, KEEP_CAPS):
    if os.fork() == 0:
        assert libc.prctl(PR_SET_SECUREBITS, bits, 0, 0, 0) == 0
        os.setuid(7)
        assert libc.capget(header, sets) == 0
        os._exit(bool(sets[1] & NET_BIND_SERVICE) != bool(bits))
    assert os.wait()[1] == 0)",
                      {.files = {"/usr/lib/x86_64-linux-gnu/libffi.so.8"}})
                .run_command("echo a"),
            "a");
}

TEST(DaemonTest, only_no_setuid_fixup_outlasts_an_exec) {
  EXPECT_EQ(make_pool(R"(
import ctypes
PR_SET_SECUREBITS, NO_SETUID_FIXUP, KEEP_CAPS = 28, 1 << 2, 1 << 4
script = """import ctypes, os
header, sets = (ctypes.c_uint32 * 2)(0x20080522), (ctypes.c_uint32 * 6)()
os.setuid(7)
ctypes.CDLL(None).capget(header, sets)
os._exit(sets[1] != 0)
"""
for bits in (NO_SETUID_FIXUP, KEEP_CAPS):
    if os.fork() == 0:
        ctypes.CDLL(None).prctl(PR_SET_SECUREBITS, bits, 0, 0, 0)
        os.execv("/usr/bin/python3", ["/usr/bin/python3", "-Sc", script])
    assert os.WEXITSTATUS(os.wait()[1]) == (bits == NO_SETUID_FIXUP))",
                      {.files = {"/usr/lib/x86_64-linux-gnu/libffi.so.8"}})
                .run_command("echo a"),
            "a");
}

TEST(DaemonTest, stack_limit_reads_back_as_it_was_set) {
  EXPECT_EQ(make_pool(R"(
from resource import RLIMIT_STACK, getrlimit, prlimit, setrlimit
initial = getrlimit(RLIMIT_STACK)
setrlimit(RLIMIT_STACK, (4 << 20, initial[1]))
assert prlimit(0, RLIMIT_STACK, (2 << 20, 4 << 20)) == (4 << 20, initial[1])
setrlimit(RLIMIT_STACK, getrlimit(RLIMIT_STACK))
if os.fork() == 0:
    os._exit(getrlimit(RLIMIT_STACK) != (2 << 20, 4 << 20))
assert os.wait()[1] == 0)")
                .run_command("echo a"),
            "a");
}

TEST(DaemonTest, notifications_are_read_and_their_descriptors_closed) {
  FixturePool pool = make_pool(R"(
import array, socket
if path := os.environ.get("NOTIFY_SOCKET"):
    sender = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    sender.connect(path)
    for _ in range(1000):
        sender.send(b"STATUS=loading")
    reader, writer = os.pipe()
    socket.send_fds(sender, [b"BARRIER=1"], [writer])
    os.close(writer)
    assert os.read(reader, 1) == b"")",
                               {}, {"NOTIFY_SOCKET=/run/systemd/notify"});
  for (int index = 0; index < 3; ++index) EXPECT_EQ(pool.run_command("echo a"), "a");
}

TEST(DaemonTest, seed_data_keeps_private_modes_and_empty_directories) {
  const TemporaryDirectory seed;
  require_value(write_file(seed.get_path() / "key", "", 0600));
  std::filesystem::create_directory(seed.get_path() / "empty");
  EXPECT_EQ(make_pool(R"(
assert os.stat("/data").st_mode & 0o777 == 0o700 and os.stat("/data/key").st_mode & 0o777 == 0o600
assert os.listdir("/data/empty") == [])",
                      {.seed_data = {{seed.get_path(), "/data"}}})
                .run_command("echo a"),
            "a");
}

TEST(DaemonTest, preallocation_uses_no_scratch_space) {
  EXPECT_EQ(make_pool(R"(
os.posix_fallocate(os.open("/tmp/log", os.O_CREAT | os.O_RDWR), 0, 128 << 20)
assert os.stat("/tmp/log").st_size == 128 << 20)")
                .run_command("write /tmp/marker"),
            "ok");
}

TEST(DaemonTest, error_of_a_silent_failure_names_the_file_the_call_and_the_syslog_message) {
  FixturePool pool = make_pool(R"(
os.access("/etc/depots.table", os.R_OK)
try:
    import _socket
    _socket.socket(_socket.AF_VSOCK)
except OSError:
    pass
syslog.syslog("no depots")
os._exit(1))");
  const Result<Replica> replica = pool.get_pool().acquire();
  for (const char* text : {"access(/etc/depots.table): ENOENT", "socket(): ENOSYS", "no depots"})
    EXPECT_TRUE(has_error(replica, text));
}

}  // namespace
}  // namespace tocsin
