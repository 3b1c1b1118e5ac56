#include <unistd.h>

#include <csignal>

#include "platform/linux/network/local_socket.h"
#include "platform/linux/process/procfs.h"
#include "supervisor/linux/protocol.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {
namespace {

// The test process acts as a unit's current supervisor, and as that of its previous run.
class ReleasedSupervisorTest : public testing::Test {
 protected:
  void SetUp() override {
    require_value(write_file("/proc/self/comm", "tocsin-supervis"));
    const Path socket_path = get_supervisor_socket_path(directory_.get_path(), "fixture");
    agent_.client->set_execution_filters({});
    current_socket_ = require_value(connect_local_socket(socket_path));
    released_socket_ = require_value(connect_autobound_socket(socket_path));
    for (const int socket : {current_socket_.get(), released_socket_.get()}) {
      report_build(socket);
      confirm_update(socket);
    }
    wait_for_confirmation();
  }

  void TearDown() override { require_value(write_file("/proc/self/comm", process_name_)); }

  static void report_build(int socket) {
    require_value(send_service_event(
        socket, RunningService{BuildId(), ReplicaSpec{}, Endpoint{"127.0.0.1", 61000}}));
  }

  template <typename Request>
  Request wait_for_request(int socket) {
    while (wait_until(agent_.io_context, [&] { return wait_until_readable(socket, {}); })) {
      const AgentRequest request = require_value(receive_agent_request(socket));
      if (const auto* body = std::get_if<Request>(&request)) return *body;
    }
    throw std::runtime_error("the agent sent no request of the expected type");
  }

  void confirm_update(int socket, const std::map<BugId, std::string>& failures = {}) {
    require_value(send_service_event(
        socket, FilterReport{wait_for_request<FilterUpdate>(socket).update_id, failures}));
  }

  void wait_for_confirmation() {
    if (!wait_until(agent_.io_context,
                    [&] { return agent_.client->get_filter_failures() != nullptr; }))
      throw std::runtime_error("the filter update is still unconfirmed");
  }

  const std::string process_name_ = read_status_field(getpid(), "Name");
  const TemporaryDirectory directory_;
  SupervisedService agent_{{.name = "fixture"}, directory_.get_path()};
  FileDescriptor current_socket_;
  FileDescriptor released_socket_;
};

TEST_F(ReleasedSupervisorTest, update_needs_its_confirmation_and_includes_its_failures) {
  agent_.client->set_execution_filters({.allowed_programs = {"lp"}});
  confirm_update(current_socket_.get());
  report_build(current_socket_.get());
  agent_.wait_for_start(1);
  EXPECT_EQ(agent_.client->get_filter_failures(), nullptr);
  confirm_update(released_socket_.get(), {{BugId(), "cannot patch"}});
  wait_for_confirmation();
  EXPECT_TRUE(agent_.client->get_filter_failures()->contains(BugId()));
}

TEST_F(ReleasedSupervisorTest, its_crash_is_reported_and_its_end_does_not_stop_the_service) {
  agent_.client->set_execution_filters({.allowed_programs = {"lp"}});
  confirm_update(current_socket_.get());
  require_value(send_service_event(released_socket_.get(), ServiceCrash{.signal_number = SIGSEGV}));
  agent_.wait_for_event(agent_.crashes);
  released_socket_.reset();
  wait_for_confirmation();
  EXPECT_TRUE(agent_.stop_reasons.empty());
}

TEST_F(ReleasedSupervisorTest, is_refused_if_it_confirms_no_update) {
  agent_.client->set_execution_filters({.allowed_programs = {"lp"}});
  confirm_update(current_socket_.get());
  wait_for_request<SupervisorRefusal>(released_socket_.get());
  wait_for_confirmation();
}

}  // namespace
}  // namespace tocsin
