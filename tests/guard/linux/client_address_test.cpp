#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include "guard/proxy/proxy_protocol.h"
#include "platform/child_process.h"
#include "tests/guard/guard_fixture.h"

namespace tocsin {
namespace {

using ClientAddressTest = GuardFixture;

constexpr ByteView kClaimedHeader = "PROXY TCP4 192.0.2.7 192.0.2.1 4000 443\r\n";

TEST_F(ClientAddressTest, resets_a_client_outside_the_allow_list) {
  settings_.allow = {*parse_ip_network("127.0.5.0/24")};
  settings_.mode = GuardMode::Observe;
  start_guard();
  EXPECT_EQ(connect_client("127.0.6.1").receive_until_end(), "<reset>");
  open_connection("127.0.5.1").exchange_messages();
  EXPECT_EQ(get_status().counters.denied_count, 1U);
}

TEST_F(ClientAddressTest, treats_a_proxy_header_from_an_untrusted_client_as_data) {
  settings_.client_address = ClientAddressMode::ProxyV1;
  settings_.trusted_proxies = {*parse_ip_network("127.0.0.8")};
  start_guard();
  auto [client, service] = open_connection("127.0.0.9");
  client.send_bytes(kClaimedHeader);
  client.end_output();
  EXPECT_EQ(service.receive_until_end(),
            fmt::format("PROXY TCP4 127.0.0.9 {} {} {}\r\n{}", settings_.listen.address,
                        get_local_address(client.get_descriptor()).port(), settings_.listen.port,
                        kClaimedHeader));
  EXPECT_EQ(get_recent_sessions().at(0).client.address, "127.0.0.9");
}

TEST_F(ClientAddressTest, uses_the_address_from_a_trusted_proxy) {
  settings_.client_address = ClientAddressMode::ProxyV2;
  settings_.trusted_proxies = {*parse_ip_network("127.0.0.8")};
  settings_.allow = {*parse_ip_network("192.0.2.0/24")};
  start_guard();
  TestSocket proxy = connect_client("127.0.0.8");
  proxy.send_bytes(kClaimedHeader.substr(0, 9));
  run_until([&] { return get_status().open_session_count == 1; });
  proxy.send_bytes(Bytes(kClaimedHeader.substr(9)) + "request");
  proxy.end_output();

  const Bytes received = accept_from_guard().receive_until_end();
  const ProxyHeader header = require_value(parse_proxy_header(received)).value();
  EXPECT_EQ(to_string(to_endpoint(header.addresses.value().client)), "192.0.2.7:4000");
  EXPECT_EQ(to_string(to_endpoint(header.addresses.value().server)), "192.0.2.1:443");
  EXPECT_EQ(received.substr(header.size), "request");
  EXPECT_EQ(get_recent_sessions().at(0).client.address, "192.0.2.7");
  EXPECT_EQ(get_recent_sessions().at(0).messages, Session{"request"});
}

TEST_F(ClientAddressTest, resets_a_trusted_proxy_without_a_header_or_with_a_denied_client) {
  settings_.trusted_proxies = {*parse_ip_network("127.0.0.8")};
  settings_.allow = {*parse_ip_network("127.0.0.0/8")};
  start_guard();
  for (const ByteView input : {ByteView("request\n"), kClaimedHeader}) {
    TestSocket proxy = connect_client("127.0.0.8");
    proxy.send_bytes(input);
    EXPECT_EQ(proxy.receive_until_end(), "<reset>");
  }
  EXPECT_EQ(get_status().counters.denied_count, 2U);
  EXPECT_FALSE(accept_client(service_socket_.get(), nullptr));
}

// Two new network namespaces joined by a veth pair: the client has 10.9.0.2 and fd09::2, and the
// guard's host has 10.9.0.1, 10.9.0.3 and fd09::1. Each test body runs in a child process.
class NetworkNamespaceTest : public GuardFixture {
 protected:
  void run_in_namespaces(const std::function<void()>& body) {
    const auto run_body = [&] {
      create_namespaces();
      body();
      guard_.reset();
      const testing::TestResult& result =
          *testing::UnitTest::GetInstance()->current_test_info()->result();
      for (int index = 0; index < result.total_part_count(); ++index) {
        std::cerr << result.GetTestPartResult(index);
      }
      return HasFailure() ? 1 : 0;
    };
    EXPECT_EXIT(std::_Exit(run_body()), testing::ExitedWithCode(0), "");
  }

  TestSocket connect_remote_client(const std::string& server_address) {
    settings_.listen.address = server_address;
    EXPECT_EQ(setns(client_namespace_.get(), CLONE_NEWNET), 0);
    return connect_client();
  }

 private:
  static void run_script(const std::string& script) {
    ChildProcess shell = require_value(ChildProcess::spawn({{"sh", "-ec", script}}));
    EXPECT_EQ(shell.wait_for_exit(kTestTimeout), 0) << script;
  }

  // Throws on failure, so that no test body can run on the machine's own network.
  static void enter_new_namespaces(int flags) {
    if (unshare(flags) != 0) throw std::system_error(errno, std::generic_category(), "unshare");
  }

  void create_namespaces() {
    const std::string user_map = fmt::format("0 {} 1", geteuid());
    enter_new_namespaces(CLONE_NEWUSER | CLONE_NEWNET);
    require_value(write_file("/proc/self/uid_map", user_map));
    client_namespace_.reset(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
    enter_new_namespaces(CLONE_NEWNET);
    run_script(fmt::format(R"(
        ip link add host type veth peer name client netns {0}
        ip link set lo up; ip link set host up
        ip address add 10.9.0.1/24 dev host; ip address add 10.9.0.3/24 dev host
        ip address add fd09::1/64 dev host nodad
        nsenter --net={0} sh -ec 'ip link set client up; ip address add 10.9.0.2/24 dev client
                                  ip address add fd09::2/64 dev client nodad')",
                           fmt::format("/proc/{}/fd/{}", getpid(), client_namespace_.get())));
  }

  FileDescriptor client_namespace_;
};

TEST_F(NetworkNamespaceTest, replies_from_the_address_that_a_udp_client_has_used) {
  for (const char* wildcard : {"0.0.0.0", "::"}) {
    settings_.protocol = Protocol::Udp;
    settings_.framing = Framing::Datagram;
    settings_.allow = {require_value(parse_ip_network("10.9.0.2/32"))};
    settings_.listen = {wildcard, 7000};
    backend_ = {"127.0.0.1", 7001};
    run_in_namespaces([&] {
      start_guard();
      // A connected socket receives the reply only if it comes from this secondary address.
      TestSocket client = connect_remote_client("10.9.0.3");
      client.send_bytes("request");
      EXPECT_EQ(echo_datagram(), "request");
      EXPECT_EQ(client.receive_datagram(), "request");
    });
  }
}

}  // namespace
}  // namespace tocsin
