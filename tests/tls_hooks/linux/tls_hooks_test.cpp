#include "tls_hooks/linux/tls_hooks.h"

#include <gnutls/gnutls.h>
#include <sys/socket.h>

#include <fstream>

#include "guard/kernel/linux/tls_secrets.h"
#include "platform/linux/io/open_file.h"
#include "tests/process_hooks/linux/hook_environment.h"
#include "tests/tls/recorded_connection.h"
#include "tls_hooks/linux/library_probes.h"
#include "tls_hooks/linux/probe_directory.h"

namespace tocsin {
namespace {

using testing::HasSubstr;

constexpr std::uint32_t kServiceId = 7;
constexpr std::uint32_t kOtherServiceId = 8;
constexpr const char* kOutputVariable = "HANDSHAKE_OUTPUT_PATH";

// The tests of this suite run in a child process, which has private copies of the libraries. Each
// writes the client's random, followed by one secret.
void write_secret(ByteView client_random, ByteView secret) {
  std::ofstream(std::getenv(kOutputVariable)) << client_random << secret;
}

TEST(DISABLED_Handshakes, openssl) {
  if (std::getenv(kOutputVariable) == nullptr) GTEST_SKIP();
  tls::RecordedConnection peers({TLS1_3_VERSION, "TLS_AES_256_GCM_SHA384"});
  peers.complete_handshake();
  write_secret(tls::parse_client_hello(peers.flights[0].bytes.substr(9)).random,
               peers.secrets.client_application_secret);
}

ByteView to_bytes(const gnutls_datum_t& datum) {
  return {reinterpret_cast<const char*>(datum.data), datum.size};
}

TEST(DISABLED_Handshakes, resumed_gnutls) {
  if (std::getenv(kOutputVariable) == nullptr) GTEST_SKIP();
  gnutls_anon_client_credentials_t client_credentials = nullptr;
  gnutls_anon_server_credentials_t server_credentials = nullptr;
  gnutls_anon_allocate_client_credentials(&client_credentials);
  gnutls_anon_allocate_server_credentials(&server_credentials);
  gnutls_datum_t ticket_key{};
  gnutls_datum_t session_data{};
  gnutls_session_ticket_key_generate(&ticket_key);
  for (const bool is_resumed : {false, true}) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    std::array<gnutls_session_t, 2> sessions{};
    auto& [client, server] = sessions;
    for (std::size_t index = 0; index < sessions.size(); ++index) {
      gnutls_init(&sessions.at(index),
                  (index == 0 ? GNUTLS_CLIENT : GNUTLS_SERVER) | GNUTLS_NONBLOCK);
      gnutls_priority_set_direct(sessions.at(index), "NORMAL:-VERS-TLS1.3:+ANON-ECDH", nullptr);
      gnutls_transport_set_int(sessions.at(index), sockets.at(index));
    }
    gnutls_credentials_set(client, GNUTLS_CRD_ANON, client_credentials);
    gnutls_credentials_set(server, GNUTLS_CRD_ANON, server_credentials);
    gnutls_session_ticket_enable_server(server, &ticket_key);
    if (is_resumed) gnutls_session_set_data(client, session_data.data, session_data.size);
    std::array<int, 2> results = {GNUTLS_E_AGAIN, GNUTLS_E_AGAIN};
    for (std::size_t turn = 0; turn < 10; ++turn) {
      if (results.at(turn % 2) == GNUTLS_E_AGAIN)
        results.at(turn % 2) = gnutls_handshake(sessions.at(turn % 2));
    }
    ASSERT_EQ(results, (std::array{0, 0}));
    ASSERT_EQ(gnutls_session_is_resumed(server) != 0, is_resumed);
    gnutls_session_get_data2(client, &session_data);
    gnutls_datum_t random{};
    gnutls_datum_t secret{};
    gnutls_session_get_random(server, &random, nullptr);
    gnutls_session_get_master_secret(server, &secret);
    write_secret(to_bytes(random), to_bytes(secret));
  }
}

class TlsHooksTest : public HookEnvironment {
 protected:
  struct Handshake {
    Bytes client_random;
    Bytes secret;
  };

  void SetUp() override {
    HookEnvironment::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    setenv(kProbeDirectoryVariable, directory_.get_path().c_str(), 1);
    require_value(tls_hooks::load_programs(pin_directory_));
    build_.settings.has_found_tls = true;
    for (const char* name : {"libssl.so.3", "libgnutls.so.30"}) {
      std::filesystem::copy_file(Path(kSystemDirectory) / name, directory_.get_path() / name);
      add_code(build_, directory_.get_path() / name);
    }
    for (const std::uint32_t service_id : {kServiceId, kOtherServiceId}) {
      require_value(hooks_->attach_service(service_id, get_cgroup(service_id)));
      ASSERT_EQ(LibraryProbes(pin_directory_, service_id).follow_build(build_), "");
    }
  }

  static void add_code(ReplicaSpec& build, const Path& path) {
    build.files[path].descriptor =
        std::make_shared<FileDescriptor>(require_value(open_regular_file(path)));
  }

  [[nodiscard]] Path get_cgroup(std::uint32_t service_id) const {
    return cgroup_root_ / std::to_string(service_id);
  }

  Handshake run_handshake(const std::string& name, const Path& cgroup) {
    const Path output_path = directory_.get_path() / "output";
    ChildProcess process = start_in_cgroup(
        cgroup,
        {"env", "-i", "LD_LIBRARY_PATH=" + directory_.get_path().string(),
         "ASAN_OPTIONS=detect_leaks=0", fmt::format("{}={}", kOutputVariable, output_path.string()),
         std::filesystem::read_symlink("/proc/self/exe"), "--gtest_brief=1",
         "--gtest_also_run_disabled_tests", "--gtest_filter=*Handshakes." + name});
    EXPECT_EQ(process.wait_for_exit(kTestTimeout), 0);
    const Bytes output = require_value(read_file(output_path));
    return {output.substr(0, tls::kRandomBytes), output.substr(tls::kRandomBytes)};
  }

  [[nodiscard]] tls::SessionSecrets find_secrets(std::uint32_t service_id,
                                                 const Handshake& handshake) const {
    TlsSecrets secrets;
    secrets.map_file(tls_hooks::open_secret_table(pin_directory_, service_id));
    return secrets.find_secrets(handshake.client_random, "");
  }

  static constexpr const char* kSystemDirectory = "/usr/lib/x86_64-linux-gnu";
  ReplicaSpec build_;
};

TEST_F(TlsHooksTest, exports_a_secret_only_to_the_service_that_has_derived_it) {
  const Handshake handshake = run_handshake("openssl", get_cgroup(kServiceId));
  EXPECT_EQ(find_secrets(kServiceId, handshake).client_application_secret, handshake.secret);
  EXPECT_EQ(find_secrets(kOtherServiceId, handshake).server_random, "");

  const Handshake foreign_handshake = run_handshake("openssl", cgroup_root_ / "other");
  for (const std::uint32_t service_id : {kServiceId, kOtherServiceId})
    EXPECT_EQ(find_secrets(service_id, foreign_handshake).server_random, "");
}

TEST_F(TlsHooksTest, exports_the_master_secret_of_a_session_that_gnutls_resumes) {
  const Handshake handshake = run_handshake("resumed_gnutls", get_cgroup(kServiceId));
  EXPECT_EQ(find_secrets(kServiceId, handshake).master_secret, handshake.secret);
}

TEST_F(TlsHooksTest, shared_probe_stays_when_its_first_service_is_removed) {
  tls_hooks::remove_service(pin_directory_, kServiceId);
  EXPECT_FALSE(tls_hooks::open_secret_table(pin_directory_, kServiceId).is_valid());
  const Handshake handshake = run_handshake("openssl", get_cgroup(kOtherServiceId));
  EXPECT_EQ(find_secrets(kOtherServiceId, handshake).client_application_secret, handshake.secret);
}

TEST_F(TlsHooksTest, names_the_reason_for_a_build_without_probes) {
  LibraryProbes probes(pin_directory_, kServiceId);
  setenv(kProbeDirectoryVariable, "/elsewhere", 1);
  EXPECT_THAT(probes.follow_build(build_), HasSubstr("is outside TOCSIN_PROBE_DIRECTORY"));
  build_.files.clear();
  add_code(build_, Path(kSystemDirectory) / "libc.so.6");
  EXPECT_EQ(probes.follow_build(build_),
            "its server has loaded neither OpenSSL nor GnuTLS, and helper programs are not probed");
  const Handshake handshake = run_handshake("openssl", get_cgroup(kOtherServiceId));
  EXPECT_EQ(find_secrets(kOtherServiceId, handshake).client_application_secret, handshake.secret);
}

}  // namespace
}  // namespace tocsin
