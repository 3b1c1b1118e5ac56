#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include "observer/linux/listener_selection.h"
#include "observer/linux/unit_command.h"
#include "platform/files.h"
#include "platform/inet_socket.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using testing::ElementsAre;

std::vector<std::string> select_endpoints(const std::vector<ListeningSocket>& sockets,
                                          const SupervisorSettings& settings = {}) {
  std::vector<std::string> names;
  for (const auto& socket : require_value(select_listeners(sockets, settings, {32768, 60999})))
    names.push_back(fmt::format("{} {}", to_string(socket.protocol), to_string(socket.endpoint)));
  return names;
}

TEST(SocketTableTest, finds_a_listener_that_the_previous_scan_has_missed) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const std::array processes{ServiceProcess{getpid(), getpid()}};
  TcpSocketCache cache;
  const std::size_t initial_count = find_listening_sockets(processes, &cache).size();
  ASSERT_EQ(listen(listener.get(), 1), 0);
  EXPECT_EQ(find_listening_sockets(processes, &cache).size(), initial_count + 1);
}

TEST(SocketTableTest, keeps_a_udp_socket_that_the_table_omits_until_it_connects) {
  const FileDescriptor listener(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const std::array processes{ServiceProcess{getpid(), getpid()}};
  const std::size_t initial_count = find_listening_sockets(processes).size();
  // The table omits an unbound socket, as it does a bound one that a read skips.
  SocketCache cache = {{read_file_metadata(listener.get()).inode, Endpoint{"0.0.0.0", 53}}};
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(find_listening_sockets(processes, nullptr, &cache).size(), initial_count + 1);
  const SocketAddress peer(asio::ip::address_v4::loopback(), 53);  // Nothing is sent.
  ASSERT_EQ(connect(listener.get(), peer.data(), peer.size()), 0);
  EXPECT_EQ(find_listening_sockets(processes, nullptr, &cache).size(), initial_count);
}

TEST(SocketTableTest, parses_listeners_of_both_families) {
  const std::string rest = " 00000000:00000000 00:00000000 00000000  104  0 5521 1 0 100 0 0 10 0";
  EXPECT_EQ(parse_socket_line("   0: 0100007F:18EB 00000000:0000 0A" + rest, Protocol::Tcp),
            std::pair(std::uint64_t{5521}, Endpoint{"127.0.0.1", 6379}));
  EXPECT_EQ(
      parse_socket_line("9: 00000000000000000000000001000000:0035 0:0000 07" + rest, Protocol::Udp),
      std::pair(std::uint64_t{5521}, Endpoint{"::1", 53}));
  EXPECT_FALSE(parse_socket_line("1: 0100007F:18EB 0100007F:9000 01" + rest, Protocol::Tcp));
}

TEST(ListenerSelectionTest, orders_ports_and_omits_those_that_the_kernel_chose) {
  const std::vector<ListeningSocket> sockets = {{Protocol::Udp, {"0.0.0.0", 53}},
                                                {Protocol::Udp, {"0.0.0.0", 40000}},
                                                {Protocol::Tcp, {"::1", 953}},
                                                {Protocol::Tcp, {"127.0.0.1", 953}},
                                                {Protocol::Tcp, {"::", 53}}};
  EXPECT_THAT(select_endpoints(sockets),
              ElementsAre("tcp [::]:53", "tcp 127.0.0.1:953", "udp 0.0.0.0:53"));
  EXPECT_THAT(select_endpoints({sockets[1]}), ElementsAre("udp 0.0.0.0:40000"));
  EXPECT_THAT(select_endpoints(sockets, {.service_port = 953}), ElementsAre("tcp 127.0.0.1:953"));
}

TEST(ListenerSelectionTest, selects_the_lowest_of_too_many_ports) {
  std::vector<ListeningSocket> sockets;
  for (std::uint16_t port = 1300; port >= 1000; --port)
    sockets.push_back({Protocol::Tcp, {"0.0.0.0", port}});
  const std::vector<std::string> endpoints = select_endpoints(sockets);
  ASSERT_EQ(endpoints.size(), kMaxBackendRouteCount);
  EXPECT_EQ(endpoints.front(), "tcp 0.0.0.0:1000");
}

TEST(UnitCommandTest, parses_an_environment_file) {
  EXPECT_THAT(parse_environment_file(
                  "# A=1\n;B=2\n\n C = a b \nD=\"-u 'x' \\\"y\\\"\"\nE='a\nb'\nF=a\\\nb\nG="),
              ElementsAre("C=a b", "D=-u 'x' \"y\"", "E=a\nb", "F=ab", "G="));
}

// The example of systemd.service(5), "Command lines".
TEST(UnitCommandTest, substitutes_variables_as_systemd_does) {
  const std::vector<std::string> environment = {"ONE='one'", "TWO='two two' too", "THREE="};
  EXPECT_THAT(substitute_variables({"${ONE}", "${TWO}", "${THREE}"}, environment),
              ElementsAre("'one'", "'two two' too", ""));
  EXPECT_THAT(substitute_variables({"$ONE", "$TWO", "$THREE", "$$ONE"}, environment),
              ElementsAre("one", "two two", "too", "$ONE"));
}

RC_GTEST_PROP(ParserPropertyTest, accepts_any_text, ()) {
  const auto text =
      *rc::gen::container<std::string>(rc::gen::elementOf(std::string("A0=$'\"\\{}#: \n")));
  for (const std::string& assignment : parse_environment_file(text))
    RC_ASSERT(assignment.find('=') != std::string::npos);
  RC_ASSERT(substitute_variables({"${A}"}, {"A=" + text}) == std::vector{text});
  std::ignore = substitute_variables({text, "$A"}, {"A=" + text});
  RC_ASSERT(!parse_socket_line(text, Protocol::Udp));
}

}  // namespace
}  // namespace tocsin
