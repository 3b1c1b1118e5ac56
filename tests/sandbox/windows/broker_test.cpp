#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <future>

#include "platform/local_socket.h"
#include "platform/message_framing.h"
#include "platform/windows/network/winsock.h"
#include "sandbox/windows/broker/broker_protocol.h"
#include "sandbox/windows/broker/worker_token.h"
#include "tests/support/result_matchers.h"

namespace tocsin {
namespace {

using namespace std::string_literals;
using Ports = std::set<std::uint16_t>;

constexpr std::uint16_t kFailingPort = 13;

// A broker on a thread, whose containers only record that they exist.
class BrokerSession {
 public:
  explicit BrokerSession(const std::string& staging_directory = "staging")
      : status_(std::async(std::launch::async, &BrokerServer::serve_worker, &server_,
                           BrokerSetup{"S-1-5-5-0-7", staging_directory, {"clé"}, "pay\0load"s})),
        setup_(require_value(client_.receive_setup())) {}
  ~BrokerSession() { shut_down_output(channels_.second.get()); }

  [[nodiscard]] BrokerClient& get_client() { return client_; }
  [[nodiscard]] const BrokerSetup& get_setup() const { return setup_; }
  void send_request(ByteView request) const {
    std::ignore = send_message(channels_.second.get(), request);
  }
  [[nodiscard]] Result<> wait_for_status() {
    shut_down_output(channels_.second.get());
    return status_.get();
  }
  // Requires wait_for_status.
  [[nodiscard]] std::map<std::string, Ports> list_open_containers() const {
    std::map<std::string, Ports> containers;
    for (const auto& [name, handle] : handles_) {
      if (const auto ports = handle.lock()) containers[name] = *ports;
    }
    return containers;
  }

 private:
  Result<ContainerResources> make_container(const std::string& name, const Ports& ports) {
    if (ports.contains(kFailingPort)) return make_error("no filter");
    const auto handle = std::make_shared<Ports>(ports);
    handles_[name] = handle;
    return ContainerResources{"desktop of " + name, {handle}};
  }

  std::map<std::string, std::weak_ptr<Ports>> handles_;
  std::pair<FileDescriptor, FileDescriptor> channels_ = require_value(create_socket_pair());
  BrokerServer server_{channels_.first.get(),
                       std::bind_front(&BrokerSession::make_container, this)};
  BrokerClient client_{channels_.second.get()};
  std::future<Result<>> status_;
  BrokerSetup setup_;
};

TEST(Broker, sends_its_setup_and_keeps_each_container_until_it_is_closed) {
  BrokerSession session;
  BrokerClient& client = session.get_client();
  EXPECT_EQ(client.get_account_sid(), "S-1-5-5-0-7");
  EXPECT_EQ(session.get_setup().secret_paths, std::vector<std::string>{"clé"});
  EXPECT_EQ(session.get_setup().payload, "pay\0load"s);
  const ContainerGrant first = require_value(client.open_container({80}));
  const ContainerGrant second = require_value(client.open_container({81, 65535}));
  EXPECT_EQ(second.desktop_name, "desktop of " + second.package_name);
  EXPECT_TRUE(has_error(client.open_container({kFailingPort}), "no filter"));
  client.close_container(first.index);
  require_value(session.wait_for_status());
  EXPECT_EQ(session.list_open_containers(),
            (std::map<std::string, Ports>{{second.package_name, {81, 65535}}}));
}

TEST(Broker, shares_no_package_with_another_broker) {
  BrokerSession one("one");
  BrokerSession two("two");
  EXPECT_NE(require_value(one.get_client().open_container({80})).package_name,
            require_value(two.get_client().open_container({80})).package_name);
}

TEST(Broker, refuses_a_container_beyond_its_limit_until_one_is_closed) {
  BrokerSession session;
  BrokerClient& client = session.get_client();
  for (std::size_t count = 0; count < kMaxContainerCount; ++count)
    require_value(client.open_container({80}));
  EXPECT_TRUE(has_error(client.open_container({80}), "max_container_count=64"));
  client.close_container(5);
  EXPECT_EQ(require_value(client.open_container({80})).index, 5);
}

TEST(Broker, stops_at_an_invalid_request_and_keeps_its_filters) {
  for (const Bytes& request :
       {""s, "\1\0"s, "\1\0P"s, "\1\0P\0P"s, "\3\0\0\0"s, "\2\0\1\0"s, "\2\0\0\0\0\0"s,
        "\1\0"s + Bytes(2 * (kMaxContainerPortCount + 1), 'P')}) {
    BrokerSession session;
    require_value(session.get_client().open_container({80}));
    session.send_request(request);
    EXPECT_FALSE(session.wait_for_status()) << escape_bytes(request);
    EXPECT_EQ(session.list_open_containers().size(), 1U) << escape_bytes(request);
  }
}

RC_GTEST_PROP(Broker, opens_only_packages_of_replicas_whatever_it_receives, ()) {
  const auto request = rc::gen::resize(
      6, rc::gen::container<Bytes>(rc::gen::weightedElement<char>({{3, 0}, {2, 1}, {1, 2}})));
  BrokerSession session;
  const auto requests = *rc::gen::resize(4, rc::gen::container<std::vector<Bytes>>(request));
  for (const Bytes& bytes : requests) session.send_request(bytes);
  std::ignore = session.wait_for_status();
  RC_ASSERT(session.list_open_containers().size() <= requests.size());
  for (const auto& [name, ports] : session.list_open_containers())
    RC_ASSERT(name.starts_with("tocsin.replica.") && !ports.empty());
}

TEST(WorkerToken, has_no_administrator_rights_unlike_the_brokers) {
  EXPECT_TRUE(has_error(verify_own_token(), "is an administrator"));
  require_value(verify_worker_token(require_value(create_worker_token()).token));
}

TEST(WorkerToken, verification_reports_a_readable_secret) {
  const TemporaryDirectory directory;
  const std::string path = (directory.get_path() / "host.key").string();
  require_value(write_file(path, "key", 0600));
  EXPECT_TRUE(has_error(verify_files_are_denied({path}), "a worker can open " + path));
}

}  // namespace
}  // namespace tocsin
