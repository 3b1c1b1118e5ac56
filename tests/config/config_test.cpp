#include "config/config.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using testing::ElementsAre;

const std::string kHostKeys = fmt::format(R"(data_directory = "data/"
key_file = "host.key"
roster_file = "../roster.signed"
operator_key = "{}"
listen = "127.0.0.1:17400"
)",
                                          std::string(64, 'a'));

const std::string kServiceHeader = "[[service]]\nname = 'manifest'\n";
const std::string kListen = "listen = '127.0.0.1:7000'\n";
const std::string kCommand = "command = ['/opt/manifestd', '{port}']\n";
const std::string kService = kServiceHeader + kListen + kCommand;

Result<Config> parse_with_host_keys(const std::string& text) {
  return parse_config(kHostKeys + text, "/fleet/host/tocsin.toml");
}

std::string get_native_path(Path path) { return path.make_preferred().string(); }

TEST(Config, applies_defaults_to_minimal_service) {
  const Config config = require_value(parse_with_host_keys(kService));
  EXPECT_EQ(config.roster_file, "/fleet/roster.signed");
  EXPECT_EQ(config.control_socket, "/fleet/host/data/control.sock");
  EXPECT_TRUE(is_loopback(config.metrics_listen));
  const GuardServiceSettings expected_guard{.name = "manifest", .listen = {"127.0.0.1", 7000}};
  const SupervisorSettings expected_supervisor{.name = "manifest",
                                               .command = {"/opt/manifestd", "{port}"}};
  EXPECT_EQ(config.services.at(0).guard, expected_guard);
  EXPECT_EQ(config.services.at(0).supervisor, expected_supervisor);
}

TEST(Config, gives_udp_service_datagram_framing_and_its_own_ports) {
  const Config config = require_value(parse_with_host_keys(
      kService + "[[service]]\nname = 'beacon'\nprotocol = 'udp'\n" + kListen + kCommand));
  EXPECT_EQ(config.services.at(1).guard.framing, Framing::Datagram);
  EXPECT_EQ(config.services.at(1).supervisor.protocol, Protocol::Udp);
}

TEST(Config, reads_settings_of_existing_service) {
  const Config config = require_value(parse_with_host_keys(kServiceHeader + R"(
listen = "10.0.0.5:6379"
backend = "127.0.0.1:6379"
command = ["/opt/manifestd"]
allow = ["10.0.0.0/8"]
mode = "observe"
framing = "length-prefixed"
length_prefix = { width = 2, byte_order = "little", adjustment = -2 }
shadow_share = 1
hold_timeout = "250ms"
allowed_programs = ["gzip"]
[service.replica]
files = ["service.conf"]
seed_data = [{ source = "seed", destination = "/var/lib/service" }]
backend_stubs = [{ endpoint = "10.0.0.9:5432", reply = { hex = "00ff" } }]
probe_request = "PING\r\n"
[overlay]
flooding = false
)"));
  const ServiceConfig& service = config.services.at(0);
  EXPECT_EQ(service.guard.mode, GuardMode::Observe);
  EXPECT_EQ(service.guard.length_prefix, (LengthPrefix{0, 2, false, -2}));
  EXPECT_EQ(service.guard.shadow_share, 1.0);
  EXPECT_EQ(service.guard.hold_timeout, std::chrono::milliseconds(250));
  EXPECT_THAT(service.call_policy.allowed_programs, ElementsAre("gzip"));
  const ReplicaSettings& replica = service.supervisor.replica;
  EXPECT_THAT(replica.files, ElementsAre(get_native_path("/fleet/host/service.conf")));
  EXPECT_THAT(replica.seed_data, ElementsAre(SeedData{get_native_path("/fleet/host/seed"),
                                                      get_native_path("/var/lib/service")}));
  EXPECT_EQ(replica.backend_stubs.at(0).reply, Bytes("\0\xff", 2));
  EXPECT_EQ(replica.probe_request, "PING\r\n");
  EXPECT_FALSE(config.overlay.is_flooding_enabled);
}

TEST(Config, names_file_line_key_and_value_of_invalid_setting) {
  for (const auto& [key, value] :
       std::vector<std::pair<std::string, std::string>>{{"protocol", "\"sctp\""},
                                                        {"framming", "\"line\""},
                                                        {"framing", "7"},
                                                        {"shadow_share", "1.5"},
                                                        {"shadow_share", "nan"},
                                                        {"shadow_share", "true"},
                                                        {"hold_timeout", "30"},
                                                        {"hold_timeout", "\"0s\""},
                                                        {"max_frame_bytes", "-1"},
                                                        {"allow", "\"10.0.0.0/8\""},
                                                        {"allow", "[]"},
                                                        {"user", "\"redis\""},
                                                        {"backend", "\"10.0.0.5:80\""},
                                                        {"backend", "\"127.0.0.1:7000\""},
                                                        {"replica", "[1, 2]"},
                                                        {"replica.max_task_count", "4294967297"}}) {
    EXPECT_TRUE(has_error(parse_with_host_keys(fmt::format("{}{} = {}", kService, key, value)),
                          fmt::format("/fleet/host/tocsin.toml:10: service.{}={}: ", key, value)));
  }
}

TEST(Config, gives_a_udp_service_an_ipv4_backend_unless_its_listener_has_that_port) {
  const auto get_address = [](const std::string& keys) {
    return require_value(parse_with_host_keys(kService + keys))
        .services.at(0)
        .supervisor.backend.value()
        .address;
  };
  EXPECT_EQ(get_address("backend = '[::1]:7001'\nprotocol = 'udp'"), "127.0.0.1");
  EXPECT_EQ(get_address("backend = '[::1]:7000'\nprotocol = 'udp'"), "::1");
  EXPECT_EQ(get_address("backend = '[::1]:7001'"), "::1");
}

TEST(Config, attaches_a_unit_or_cgroup_without_further_keys) {
  const Config config = require_value(parse_with_host_keys(
      kServiceHeader + "unit = 'manifest@east'\n" +
      "[[service]]\nname = 'other'\ncgroup = '/sys/fs/cgroup//depot/./other/'\n"));
  EXPECT_EQ(config.services.at(0).target, AttachmentTarget{"manifest@east.service"});
  EXPECT_EQ(config.services.at(1).target.cgroup, "/sys/fs/cgroup/depot/other");
  for (const ServiceConfig& service : config.services) {
    EXPECT_EQ(service.guard.data_path, DataPath::Kernel);
    EXPECT_EQ(service.supervisor.service_port, 0);
  }
}

TEST(Config, gives_a_command_on_the_kernel_path_the_public_port) {
  const Config config = require_value(parse_with_host_keys(kService + "data_path = 'kernel'\n"));
  EXPECT_EQ(config.services.at(0).supervisor.service_port, 7000);
  EXPECT_FALSE(config.services.at(0).target.is_set());
}

TEST(Config, gives_a_transparent_command_the_kernel_path) {
  const std::string table = kServiceHeader + "listen = '[::]:69'\nclient_address = 'transparent'\n";
  for (const std::string& keys :
       {kCommand, kCommand + "backend = '127.0.0.1:7001'",
        std::string("command = ['/opt/manifestd']\nservice_port = 69\n[[service.listener]]\n"
                    "listen = '[::]:53'\nservice_port = 53\nbackend_port = 61001")}) {
    const ServiceConfig service = require_value(parse_with_host_keys(table + keys)).services.at(0);
    EXPECT_EQ(service.guard.data_path, DataPath::Kernel);
    EXPECT_EQ(service.supervisor.service_port, 69);
    EXPECT_FALSE(service.supervisor.backend.has_value());
  }
  EXPECT_TRUE(has_error(parse_with_host_keys(table + kCommand + "service_port = 7000"),
                        "make the command bind listen=\"[::]:69\" instead of port=7000"));
  const Config local_config = require_value(
      parse_with_host_keys(kService + "client_address = 'transparent'\nmode = 'observe'"));
  EXPECT_EQ(local_config.services.at(0).guard.allow.size(), 2);
  EXPECT_TRUE(has_error(parse_with_host_keys(table + kCommand + "data_path = 'proxy'"),
                        "requires data_path=\"kernel\""));
}

TEST(Config, names_the_upgrade_step_for_the_table_of_a_wrapped_unit) {
  for (const char* keys : {"backend = '127.0.0.1:7001'", "service_port = 7000\nuser = 'depot'",
                           "service_port = 7000\nclient_address = 'transparent'"}) {
    EXPECT_TRUE(
        has_error(parse_with_host_keys(kServiceHeader + kListen + keys), "tocsin service adopt"));
  }
  EXPECT_TRUE(parse_with_host_keys("supervisor_socket_directory = 'run'\n" + kService));
}

TEST(Config, refuses_invalid_attachments) {
  const std::string unit = kServiceHeader + "unit = 'manifest'\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {unit + "cgroup = '/sys/fs/cgroup/a'", "exactly one of"},
      {unit + kListen + kCommand, "exactly one of"},
      {kServiceHeader + kListen + "data_path = 'kernel'", "exactly one of"},
      {kServiceHeader + kCommand + "data_path = 'kernel'", "service.listen is missing"},
      {unit + "data_path = 'proxy'", "requires data_path=\"kernel\""},
      {unit + "backend = '127.0.0.1:7001'", "does not apply to data_path"},
      {unit + "stop_timeout = '1s'", "requires `command`"},
      {unit + "protocol = 'udp'", "requires `listen`"},
      {unit + "capture_bytes = 200000", "a power of two"},
      {unit + "[[service]]\nname = 'other'\nunit = 'manifest.service'", "already protects it"},
      {kServiceHeader + "unit = '../manifest'", "the name of a systemd unit"},
      {kServiceHeader + "unit = ''", "the name of a systemd unit"},
      {kServiceHeader + "cgroup = 'depot'", "an absolute path"}};
  for (const auto& [text, expected_error] : cases) {
    EXPECT_TRUE(has_error(parse_with_host_keys(text), expected_error)) << text;
  }
}

TEST(Config, refuses_invalid_combinations) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {kServiceHeader + kCommand, "service.listen is missing"},
      {kServiceHeader + kListen, "service.command is missing"},
      {kServiceHeader + kListen + "command = ['/opt/manifestd']", "expected \"{port}\""},
      {kServiceHeader + kCommand + "listen = '0.0.0.0:7000'", "set `allow`"},
      {kService + kService, "another service has this name"},
      {kService + "[[service]]\nname = 'other'\n" + kListen + kCommand,
       "already used by service \"manifest\""},
      {kServiceHeader + kCommand + "listen = '127.0.0.1:17400'", "listener for peers"},
      {kService + "length_prefix.width = 2", "requires framing="},
      {"[service]\n", "written [[service]]"},
      {kService + "mode = observe", ":10: invalid TOML in `mode = observe`"}};
  for (const auto& [text, expected_error] : cases) {
    EXPECT_TRUE(has_error(parse_with_host_keys(text), expected_error));
  }
}

TEST(Config, refuses_deep_nesting_without_stack_overflow) {
  for (const std::size_t depth : {19'000, 400'000}) {
    std::string key = "a";
    while (key.size() < 2 * depth) {
      key += ".a";
    }
    EXPECT_FALSE(parse_with_host_keys(key + " = 1"));
    EXPECT_FALSE(parse_with_host_keys("a = " + std::string(depth, '[')));
  }
}

TEST(Config, returns_valid_settings_or_located_error_for_modified_text) {
  EXPECT_TRUE(rc::check([](std::size_t offset, const std::string& insertion) {
    const auto config = parse_with_host_keys(
        std::string(kService).insert(offset % kService.size(), insertion.substr(0, 2)));
    if (!config) {
      RC_ASSERT(config.error().message.starts_with("/fleet/host/tocsin.toml:"));
      return;
    }
    RC_ASSERT(validate_guard_settings(config->services.at(0).guard).has_value());
  }));
}

}  // namespace
}  // namespace tocsin
