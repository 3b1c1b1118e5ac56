#include "launcher/linux/init_process.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "supervisor/linux/protocol.h"

namespace tocsin {
namespace {

using namespace std::chrono_literals;

// After a shorter run the delay doubles, because the service probably cannot start.
constexpr Duration kMinStableRunTime = 100ms;
constexpr Duration kMinRestartDelay = 5ms;
constexpr Duration kMaxRestartDelay = 1s;
constexpr int kLaunchFailureStatus = 127;

// Returns 0 if there is none.
int find_oldest_child() {
  return std::atoi(read_file("/proc/1/task/1/children").value_or("").c_str());
}

std::string describe_exit(int status) {
  return WIFEXITED(status) ? fmt::format("it exited with status={}", WEXITSTATUS(status))
                           : fmt::format("it was ended by {}", get_signal_name(WTERMSIG(status)));
}

}  // namespace

InitProcess::InitProcess(SupervisorSettings settings, int channel)
    : settings_(std::move(settings)),
      channel_(channel),
      signals_({SIGCHLD}),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
      poller_(epoll_create1(EPOLL_CLOEXEC)) {}

Result<ProgramInvocation> InitProcess::prepare_invocation(std::string& working_directory) const {
  TOCSIN_ASSIGN_OR_RETURN(spec, describe_command(settings_.command, settings_.environment,
                                                 settings_.working_directory));
  working_directory = spec.working_directory;
  return expand_command(spec, settings_.service_port);
}

Result<> InitProcess::run_service() {
  for (const int descriptor : {channel_, signals_.get_descriptor(), timer_.get()}) {
    epoll_event event{.events = EPOLLIN};
    if (epoll_ctl(poller_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0)
      return make_system_error("cannot poll descriptor={}", descriptor);
  }
  TOCSIN_ASSIGN_OR_RETURN(invocation, prepare_invocation(settings_.working_directory));
  IsolationMounts mounts({settings_.private_paths, settings_.private_links,
                          list_agent_directories(settings_.private_paths, settings_.private_links,
                                                 invocation, settings_.working_directory)});
  TOCSIN_RETURN_IF_ERROR(mounts.apply_isolation());
  TOCSIN_RETURN_IF_ERROR(start_run());
  while (channel_ >= 0 || state_ != State::Waiting) {
    TOCSIN_RETURN_IF_ERROR(mounts.maintain_isolation(poller_.get()));
    while (signals_.take_signal()) continue;
    if (channel_ >= 0 && wait_until_readable(channel_, Duration::zero())) receive_request();
    reap_children();
    if (std::uint64_t count = 0; read(timer_.get(), &count, sizeof(count)) <= 0) continue;
    if (state_ == State::Stopping) kill(-1, SIGKILL);
    if (state_ == State::Waiting && channel_ >= 0) TOCSIN_RETURN_IF_ERROR(start_run());
  }
  return {};
}

// Returns only on failure.
Result<> InitProcess::execute_command() const {
  TOCSIN_RETURN_IF_ERROR(write_all(kCgroupDescriptor, "0"));
  detach_from_terminal();
  std::string working_directory;
  // An update may have changed where the program's name leads.
  TOCSIN_ASSIGN_OR_RETURN(invocation, prepare_invocation(working_directory));
  TOCSIN_RETURN_IF_ERROR(enter_directory(working_directory));
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  return tl::make_unexpected(exec_program(invocation));
}

Result<> InitProcess::start_run() {
  main_process_id_ = fork();
  if (main_process_id_ < 0) return make_system_error("cannot fork");
  if (main_process_id_ == 0) {
    std::ignore = send_service_event(channel_, ServiceStop{execute_command().error().message});
    std::_Exit(kLaunchFailureStatus);
  }
  state_ = State::Running;
  start_time_ = get_current_time();
  return {};
}

void InitProcess::stop_run(Duration timeout) {
  if (state_ == State::Waiting || (state_ == State::Stopping && timeout > 0s)) return;
  state_ = State::Stopping;
  kill(-1, timeout > 0s ? SIGTERM : SIGKILL);
  kill(-1, SIGCONT);
  set_timer(timeout);
}

void InitProcess::reap_children() {
  int status = 0;
  int child_id = 0;
  bool has_run_ended = false;
  while ((child_id = waitpid(-1, &status, WNOHANG | __WALL)) > 0) {
    if (child_id != main_process_id_ || state_ != State::Running) continue;
    main_process_id_ = status == 0 ? find_oldest_child() : 0;
    if (main_process_id_ != 0) continue;
    if (!WIFEXITED(status) || WEXITSTATUS(status) != kLaunchFailureStatus)
      std::ignore = send_service_event(channel_, ServiceStop{describe_exit(status)});
    has_run_ended = true;
  }
  // kill(-1) visits every process of the machine, so it is left out if no child remains.
  if (has_run_ended && child_id == 0) stop_run(settings_.stop_timeout);
  if (child_id == 0 || state_ == State::Waiting) return;
  state_ = State::Waiting;
  restart_delay_ = get_current_time() - start_time_ >= kMinStableRunTime
                       ? Duration::zero()
                       : std::clamp(2 * restart_delay_, kMinRestartDelay, kMaxRestartDelay);
  set_timer(restart_delay_);
}

void InitProcess::receive_request() {
  const Result<AgentRequest> request = receive_agent_request(channel_);
  if (!request) {
    epoll_ctl(poller_.get(), EPOLL_CTL_DEL, std::exchange(channel_, -1), nullptr);
    return stop_run(settings_.stop_timeout);
  }
  if (const auto* settings = std::get_if<SupervisorSettings>(&*request))
    settings_.stop_timeout = settings->stop_timeout;
  if (const auto* restart = std::get_if<RestartRequest>(&*request))
    stop_run(restart->is_forced ? Duration::zero() : settings_.stop_timeout);
}

void InitProcess::set_timer(Duration delay) {
  delay = std::max<Duration>(delay, 1ns);  // Zero would disarm it.
  const itimerspec value{.it_value = {delay / 1s, (delay % 1s).count()}};
  timerfd_settime(timer_.get(), 0, &value, nullptr);
}

}  // namespace tocsin
