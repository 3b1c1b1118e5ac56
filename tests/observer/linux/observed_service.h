#pragma once

#include "observer/linux/observer_client.h"
#include "observer/linux/observer_process.h"
#include "tests/process_hooks/linux/hook_environment.h"
#include "tests/supervisor/supervised_service.h"

namespace tocsin {

// Stands in for the loader and the agent of one service, in a private network namespace.
class ObservedServiceTest : public HookEnvironment {
 protected:
  static constexpr std::uint32_t kServiceId = 1;
  static constexpr std::uint16_t kPort = 7000;

  void SetUp() override {
    HookEnvironment::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    require_value(enable_loopback_interface());
    std::filesystem::permissions(directory_.get_path(), std::filesystem::perms(0755));
    options_ = {pin_directory_, kServiceId, cgroup_root_ / "service"};
    options_.socket_path = directory_.get_path() / "observer.sock";
  }

  void start_service(const std::vector<std::string>& command) {
    // An exiting process is reported as stopped before it has closed its listener.
    service_.reset();
    service_ = start_in_cgroup(options_.cgroup_directory, command);
  }

  void start_fixture(const std::string& model = "single",
                     const std::string& program = kFixtureService) {
    start_service({program, model, std::to_string(kPort)});
  }

  // Starts the service, and attaches to it once it has answered `request`.
  RunningService attach_after_start(const std::vector<std::string>& command, ByteView request,
                                    std::uint16_t port = kPort) {
    start_service(command);
    EXPECT_TRUE(wait_until([&] { return !send_request({"127.0.0.1", port}, request).empty(); }));
    attach_service();
    return wait_for_start();
  }

  void attach_service() {
    require_value(hooks_->attach_service(kServiceId, options_.cgroup_directory));
    observer_ = require_value(spawn_observer(options_));
    connect_agent();
    ASSERT_TRUE(wait_until(io_context_, [&] { return starts_.size() + stop_reasons_.size() > 0; }));
  }

  void connect_agent() {
    client_ = std::make_unique<ObserverClient>(
        io_context_, settings_, [this] { return connect_observer(options_.socket_path); },
        LiveServiceHandlers{[this](const RunningService& event) { starts_.push_back(event); },
                            [this](const ServiceCrash& event) { crashes_.push_back(event); },
                            [this](const ServiceExec& event) { execs_.push_back(event); },
                            [this](const std::string& text) { stop_reasons_.push_back(text); }});
  }

  // Returns the event at `index`. A timeout throws, which fails the test.
  template <typename Event>
  Event wait_for_event(const std::vector<Event>& events, std::size_t index = 0) {
    if (wait_until(io_context_, [&] { return events.size() > index; })) return events[index];
    throw std::runtime_error("timeout; stop_reasons=" + testing::PrintToString(stop_reasons_));
  }

  RunningService wait_for_start(std::size_t index = 0) { return wait_for_event(starts_, index); }

  // Ends the service and its cgroup, as systemd does, and returns the report of its next run.
  RunningService restart_service(const std::vector<std::string>& command) {
    const std::size_t stop_count = stop_reasons_.size();
    remove_cgroup(options_.cgroup_directory);
    wait_for_event(stop_reasons_, stop_count);
    const std::size_t start_count = starts_.size();
    start_service(command);
    return wait_for_start(start_count);
  }

  static Bytes run_command(ByteView command, std::uint16_t port = kPort) {
    return send_request({"127.0.0.1", port}, command);
  }

  std::string write_service_file(const std::string& name, ByteView content, unsigned mode = 0755) {
    std::filesystem::remove(directory_.get_path() / name);
    require_value(write_file(directory_.get_path() / name, content, mode));
    return directory_.get_path() / name;
  }

  asio::io_context io_context_;
  ObserverOptions options_;
  SupervisorSettings settings_;
  std::optional<ChildProcess> service_;
  std::optional<ChildProcess> observer_;
  std::unique_ptr<ObserverClient> client_;
  std::vector<RunningService> starts_;
  std::vector<ServiceCrash> crashes_;
  std::vector<ServiceExec> execs_;
  std::vector<std::string> stop_reasons_;
};

}  // namespace tocsin
