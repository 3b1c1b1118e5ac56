#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>

#include "supervisor/linux/protocol.h"
#include "supervisor/live_service.h"

namespace tocsin {

// The agent's side of an attached service's tocsin-observer. Destruction only closes the channel:
// the observer keeps the execution filters in force.
//
// Of the settings it uses the canonical private_paths and `replica`, and `protocol` with
// service_port if that is not 0; see select_listeners. RunningService::routes has one entry for
// each listener index.
class ObserverClient final : public ServiceObserver, public ExecutionFilterInstaller {
 public:
  // Returns the result of connect_observer without blocking. It is called from the event loop,
  // until it succeeds and after each loss. An error is reported through on_stopped unless its
  // message is empty.
  using Connector = std::function<Result<FileDescriptor>()>;

  ObserverClient(asio::io_context& io_context, SupervisorSettings settings, Connector connect,
                 LiveServiceHandlers handlers);

  void update_replica_settings(const ReplicaSettings& settings) override;
  [[nodiscard]] bool is_responsive() const override;
  void set_execution_filters(const ExecutionFilterSet& filters) override;
  void add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) override;
  void send_exec_decision(const ExecDecision& decision) override { send_request(decision); }
  [[nodiscard]] const std::map<BugId, std::string>* get_filter_failures() const override {
    return filter_report_ ? &filter_report_->failures : nullptr;
  }

 private:
  using Method = void (ObserverClient::*)();

  [[nodiscard]] std::function<void(std::error_code)> bind_method(Method method);
  void call_after_delay(Duration delay, Method method);
  void open_channel();
  void send_request(const AgentRequest& request);
  void send_filter_update(FilterUpdate update);
  void send_heartbeat();
  void receive_event();
  void handle_loss(const std::string& reason);

  SupervisorSettings settings_;
  Connector connect_;
  const std::shared_ptr<const LiveServiceHandlers> handlers_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  asio::posix::stream_descriptor channel_;
  asio::steady_timer timer_;
  asio::steady_timer heartbeat_timer_;
  int missed_heartbeat_count_ = 0;
  std::string loss_reason_;  // The latest that was reported.
  std::optional<ExecutionFilterSet> filters_;
  std::uint64_t update_id_ = 0;                // Of the latest update that was sent.
  std::optional<FilterReport> filter_report_;  // Of that update.
};

}  // namespace tocsin
