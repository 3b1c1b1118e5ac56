#include "launcher/linux/command_controller.h"

#include <fcntl.h>

#include "launcher/linux/init_process.h"
#include "supervisor/linux/protocol.h"

namespace tocsin {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

auto CommandController::bind_method(void (CommandController::*method)()) {
  return [this, method, token = std::weak_ptr(lifetime_token_)](std::error_code error) {
    if (!error && !token.expired()) (this->*method)();
  };
}

CommandController::CommandController(asio::io_context& io_context, SupervisorSettings settings,
                                     Path cgroup_directory, StopHandler on_stopped)
    : io_context_(io_context),
      settings_(std::move(settings)),
      cgroup_directory_(std::move(cgroup_directory)),
      on_stopped_(std::move(on_stopped)) {
  schedule_start(Duration::zero());
}

void CommandController::set_stop_timeout(Duration timeout) {
  if (std::exchange(settings_.stop_timeout, timeout) != timeout && channel_.is_open())
    std::ignore = send_agent_request(channel_.native_handle(), settings_);
}

bool CommandController::restart_service(bool is_forced) {
  return channel_.is_open() &&
         send_agent_request(channel_.native_handle(), RestartRequest{is_forced});
}

void CommandController::schedule_start(Duration delay) {
  start_timer_.expires_after(delay);
  start_timer_.async_wait(bind_method(&CommandController::start_launcher));
}

Result<> CommandController::spawn_launcher() {
  const Path path = cgroup_directory_ / "cgroup.procs";
  const FileDescriptor cgroup(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!cgroup.is_valid()) return make_system_error("cannot open {}", path.native());
  TOCSIN_ASSIGN_OR_RETURN(launcher,
                          SpawnedSupervisor::spawn(io_context_, "tocsin-launcher", settings_,
                                                   {{kCgroupDescriptor, cgroup.get()}}));
  FileDescriptor channel = launcher->take_channel();
  TOCSIN_RETURN_IF_ERROR(send_agent_request(channel.get(), settings_));
  launcher_ = std::move(launcher);
  channel_.assign(channel.release());
  return {};
}

void CommandController::start_launcher() {
  const Result<> result = spawn_launcher();
  if (result) return receive_events();
  on_stopped_(result.error().message);
  schedule_start(kRetryDelay);
}

void CommandController::receive_events() {
  while (wait_until_readable(channel_.native_handle(), Duration::zero())) {
    const Result<ServiceEvent> event = receive_service_event(channel_.native_handle());
    if (!event) {
      channel_.close();
      launcher_.reset();
      return schedule_start(kRetryDelay);
    }
    if (const auto* stop = std::get_if<ServiceStop>(&*event)) on_stopped_(stop->reason);
  }
  channel_.async_wait(asio::posix::descriptor_base::wait_read,
                      bind_method(&CommandController::receive_events));
}

}  // namespace tocsin
