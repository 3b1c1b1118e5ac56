#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>

#include "supervisor/linux/spawned_supervisor.h"
#include "supervisor/live_service.h"

namespace tocsin {

// Runs a `command` service in a cgroup, through a tocsin-launcher, which it starts again if that
// dies. Destruction, or death of the agent, stops the service: SIGTERM, and SIGKILL after
// stop_timeout. Not thread-safe.
class CommandController final : public ServiceController {
 public:
  using StopHandler = std::function<void(const std::string& reason)>;

  // settings.private_paths are resolved. on_stopped runs from the event loop when a run has ended
  // or could not start, and must not destroy this object.
  CommandController(asio::io_context& io_context, SupervisorSettings settings,
                    Path cgroup_directory, StopHandler on_stopped);

  void set_stop_timeout(Duration timeout) override;
  bool restart_service(bool is_forced) override;

 private:
  [[nodiscard]] auto bind_method(void (CommandController::*method)());
  [[nodiscard]] Result<> spawn_launcher();
  void start_launcher();
  void schedule_start(Duration delay);
  void receive_events();

  asio::io_context& io_context_;
  SupervisorSettings settings_;
  Path cgroup_directory_;
  StopHandler on_stopped_;
  std::unique_ptr<SpawnedSupervisor> launcher_;
  asio::posix::stream_descriptor channel_{io_context_};  // Closes before launcher_ is destroyed.
  asio::steady_timer start_timer_{io_context_};
  std::shared_ptr<void> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace tocsin
