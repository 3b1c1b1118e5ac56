#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "supervisor/windows/host_command.h"
#include "supervisor/windows/host_protocol.h"

namespace tocsin {
namespace {

constexpr const char* kHostPath = R"(C:\Program Files\Tocsin\1\tocsin-service-host.exe)";

HostedServer make_server() {
  return {.arguments = {R"(C:\depot.exe)"},
          .working_directory = R"(C:\)",
          .code_digests = {{R"(C:\depot.exe)", compute_sha256("code")}},
          .backend = {"127.0.0.1", 7000},
          .routes = {{"0.0.0.0", {"127.0.0.2", 7000}}}};
}

bool is_accepted(const HostEvent& event) {
  return decode_host_event(encode_host_event(event)).has_value();
}

RC_GTEST_PROP(HostCommand, KeepsAnyOriginalCommand,
              (const std::string& original, std::uint16_t port, std::uint16_t private_port)) {
  const HostCommand command{kHostPath,
                            R"(C:\a b\host.sock)",
                            {{Protocol::Tcp, port, 0}, {Protocol::Udp, port, private_port}},
                            original + " --run: " + original};
  RC_ASSERT(parse_host_command(format_host_command(command)) == command);
}

TEST(HostCommand, RejectsOtherCommands) {
  for (const char* text :
       {"", R"(C:\depot.exe)", R"(C:\depot.exe s tcp:1:0 --run: x)",
        "tocsin-service-host.exe s --run: x", "tocsin-service-host.exe s tcp:65536:0 --run: x",
        "tocsin-service-host.exe s sctp:1:0 --run: x"})
    EXPECT_EQ(parse_host_command(text), std::nullopt) << text;
}

TEST(HostProtocol, RejectsWhatAnExploitedServiceCouldMisuse) {
  EXPECT_TRUE(is_accepted(make_server()));
  HostedServer server = make_server();
  server.backend.address = "192.0.2.1";
  EXPECT_FALSE(is_accepted(server));
  server = make_server();
  server.routes.front().backend.address = "192.0.2.1";
  EXPECT_FALSE(is_accepted(server));
  server = make_server();
  server.code_digests[R"(\\server\share\library.dll)"] = {};
  EXPECT_FALSE(is_accepted(server));
  EXPECT_FALSE(is_accepted(HostedServer{.backend = server.backend}));
  EXPECT_FALSE(is_accepted(ExecQuery{.risk = static_cast<CallRisk>(200)}));
  EXPECT_FALSE(decode_host_event(Bytes(1 << 20, '[') + Bytes(1 << 20, ']')).has_value());
}

RC_GTEST_PROP(HostProtocol, DecodesADamagedEventOnlyToAValidOne, (std::size_t index, char byte)) {
  Bytes payload = encode_host_event(make_server());
  payload[index % payload.size()] = byte;
  if (const Result<HostEvent> event = decode_host_event(payload)) RC_ASSERT(is_accepted(*event));
}

}  // namespace
}  // namespace tocsin
