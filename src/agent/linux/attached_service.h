#pragma once

#include <asio/steady_timer.hpp>
#include <list>
#include <optional>

#include "guard/control/guard_client.h"
#include "launcher/linux/command_controller.h"
#include "loader/linux/control_group.h"
#include "loader/linux/loader_client.h"

namespace tocsin {

// Keeps one service attached: it gives the loader's channels to the guard and the observer's
// client, also after a restart of the loader. It starts a launched service once that is observed,
// and has the loader restart any other. Not thread-safe.
class AttachedService final : public ServiceController {
 public:
  AttachedService(asio::io_context& io_context, GuardClient& guard, Path loader_socket,
                  loader_wire::Service service, SupervisorSettings settings,
                  LiveServiceHandlers handlers);

  // Never blocks. While the loader has yet to answer, the error's message is empty.
  [[nodiscard]] Result<FileDescriptor> take_observer_channel();
  // The constructor's handlers, for an observer that this object outlives.
  [[nodiscard]] LiveServiceHandlers get_observer_handlers();

  void set_stop_timeout(Duration timeout) override;
  void set_enforced(bool is_enforced) override;
  bool restart_service(bool is_forced) override;

 private:
  using Action = loader_wire::Request::Action;

  [[nodiscard]] loader_wire::Request make_request(Action action) const;
  void attach_service();
  void schedule_attachment(Duration delay);
  void retry_attachment(const Error& error);
  void handle_attachment(bool was_enforced, Result<LoaderReply> reply);
  void handle_observer_channel(Result<LoaderReply> reply);
  void send_command(Action action);
  void request_restart_after_crash();
  void schedule_location_check();

  asio::io_context& io_context_;
  GuardClient& guard_;
  Path loader_socket_;
  loader_wire::Service service_;
  SupervisorSettings settings_;
  LiveServiceHandlers handlers_;
  std::optional<ServiceCgroup> cgroup_;  // These two are for a launched service.
  std::optional<CommandController> command_;
  std::optional<LoaderCall> attachment_;  // Stays open while the service is attached.
  std::optional<LoaderCall> observer_request_;
  std::list<std::optional<LoaderCall>> commands_;
  std::optional<LoaderCall> restart_request_;
  std::optional<LoaderCall> location_request_;
  std::string attached_cgroup_;
  asio::steady_timer location_timer_{io_context_};
  asio::steady_timer restart_timer_{io_context_};
  FileDescriptor observer_channel_;
  bool is_attached_ = false;
  bool is_running_ = false;   // According to the observer.
  bool has_crashed_ = false;  // Since the last start.
  bool has_released_files_ = false;
  std::string error_message_;
  Duration retry_delay_{};
  asio::steady_timer retry_timer_{io_context_};
  std::shared_ptr<void> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace tocsin
