#pragma once

#include <gmock/gmock.h>

#include <asio/io_context.hpp>
#include <deque>
#include <list>
#include <memory>

#include "guard/control/guard_client.h"
#include "platform/inet_socket.h"
#include "tests/guard/fake_screener.h"
#include "tests/support/operating_system.h"
#include "tests/support/result_matchers.h"
#include "tests/support/wait_until.h"

namespace tocsin {

// One end of a TCP connection or UDP flow. Waiting runs the agent's event loop; a timeout throws.
class TestSocket {
 public:
  TestSocket(asio::io_context& io_context, FileDescriptor descriptor)
      : io_context_(&io_context), descriptor_(std::move(descriptor)) {}

  void send_bytes(ByteView data);
  Bytes receive_bytes(std::size_t length);
  // A reset is reported as the suffix "<reset>".
  Bytes receive_until_end();
  Bytes receive_datagram();
  // Whether data or the end of the stream has arrived. Consumes nothing.
  [[nodiscard]] bool has_input() const;
  void end_output() { shut_down_output(get_descriptor()); }
  void close() { descriptor_.reset(); }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  asio::io_context* io_context_;
  FileDescriptor descriptor_;
};

struct TestConnection {
  TestSocket client;
  TestSocket service;

  // Sends a request and a reply, and checks that both arrive.
  void exchange_messages(ByteView request = "request\n", ByteView reply = "reply\n");
};

inline const BugId kTestBugId{{1}};

// Blocks a session whose bytes contain "TRIGGER", and passes any other.
ScreeningVerdict classify_by_marker(const ObservedSession& session);
// The result of a replica that answers the input. A hit is one of kTestBugId.
screening_wire::Result make_run_result(screening_wire::Outcome outcome);
// Reports a hit for input that completes "TRIGGER".
screening_wire::Result run_marker_replica(const ReplicaRun& run);

// A real guard process. The test plays the agent, the screeners, the clients and the service.
class GuardFixture : public testing::Test {
 protected:
  // Applies settings_, and sets the back end and a long lease.
  void start_guard();
  void start_closed_guard();
  void create_agent();
  Result<> configure_guard(const std::vector<GuardServiceSettings>& services);
  void open_gate();
  void close_gate();
  void add_exact_filter(const Session& session);
  // Also shows that the guard has carried out every earlier command.
  GuardServiceStatus get_status();
  std::vector<ObservedSession> get_recent_sessions();
  std::size_t count_guard_descriptors();

  TestSocket connect_client(const std::string& source_address = "");
  TestSocket accept_from_guard(SocketAddress* peer = nullptr);
  TestConnection open_connection(const std::string& source_address = "");
  // Receives one datagram as the service, and sends it back.
  Bytes echo_datagram(SocketAddress* peer = nullptr);
  ReplicaRun take_shared_run();
  // Throws after the timeout.
  void run_until(const std::function<bool()>& predicate);

  // Each test process has its own loopback address, so no other process takes a port it releases.
  static Endpoint allocate_endpoint(Protocol protocol = Protocol::Tcp);

  asio::io_context io_context_;
  GuardClientOptions options_;
  GuardServiceSettings settings_{.name = "toy", .shadow_share = 0};
  Endpoint backend_;
  FileDescriptor service_socket_;
  std::unique_ptr<GuardClient> guard_;
  std::list<FakeScreener> screeners_;
  std::function<screening_wire::Result(const ReplicaRun&)> replica_model_ = run_marker_replica;
  std::function<ScreeningVerdict(const ObservedSession&)> classifier_ = classify_by_marker;
  // Otherwise the shared replica's runs collect in shared_runs_.
  bool is_screening_automatic_ = true;
  bool are_isolated_replicas_stalled_ = false;
  // Runs before the agent answers a request for a screener. If false, that one never gets ready.
  std::function<bool()> should_start_screener_ = [] { return true; };
  std::vector<FileDescriptor> unready_screener_sockets_;
  std::deque<ReplicaRun> shared_runs_;
  std::vector<ObservedSession> shadow_samples_;
  std::vector<BlockEvent> block_events_;
  std::vector<Error> guard_losses_;
  Bytes encoded_filter_;
};

}  // namespace tocsin
