#include "supervisor/linux/spawned_supervisor.h"

#include <asio/steady_timer.hpp>
#include <csignal>

#include "platform/clock.h"
#include "platform/linux/io/open_file.h"
#include "platform/local_socket.h"
#include "supervisor/linux/path_aliases.h"

namespace tocsin {
namespace {

constexpr Duration kExitPollInterval = std::chrono::milliseconds(100);
// The supervisor enforces stop_timeout itself, for a wrapper and then for its server. This margin
// ends only one that hangs.
constexpr Duration kExitTimeout = std::chrono::seconds(30);

class StoppingProcess : public std::enable_shared_from_this<StoppingProcess> {
 public:
  StoppingProcess(asio::io_context& io_context, ChildProcess process, Duration timeout)
      : process_(std::move(process)), deadline_(get_current_time() + timeout), timer_(io_context) {}
  ~StoppingProcess() {
    std::ignore =
        process_.wait_for_exit(std::max(deadline_ - get_current_time(), Duration::zero()));
  }

  void poll_for_exit() {
    if (process_.wait_for_exit(Duration::zero()) || get_current_time() >= deadline_) return;
    timer_.expires_after(kExitPollInterval);
    timer_.async_wait([self = shared_from_this()](std::error_code) { self->poll_for_exit(); });
  }

 private:
  ChildProcess process_;
  TimePoint deadline_;
  asio::steady_timer timer_;
};

}  // namespace

Result<> resolve_private_paths(SupervisorSettings& settings) {
  std::erase(settings.private_paths, "");
  for (std::string& path : settings.private_paths) {
    std::error_code error;
    const Path canonical_path = std::filesystem::weakly_canonical("." / Path(path), error);
    if (error) return make_error("cannot resolve private path={}: {}", path, error.message());
    std::ranges::move(list_traversed_symlinks(path), std::back_inserter(settings.private_links));
    path = canonical_path;
  }
  return {};
}

Result<std::unique_ptr<SpawnedSupervisor>> SpawnedSupervisor::spawn(
    asio::io_context& io_context, std::string_view program, const SupervisorSettings& settings,
    std::map<int, int> extra_descriptors) {
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  TOCSIN_ASSIGN_OR_RETURN(empty_input, create_memory_file(""));
  TOCSIN_ASSIGN_OR_RETURN(lock, InstanceLock::acquire(settings.instance_directory));
  const FileDescriptor supervisor_lock = lock->take_supervisor_lock();
  SpawnOptions options{.arguments = {get_sibling_path(program)},
                       .descriptors = std::move(extra_descriptors),
                       .parent_death_signal = SIGCONT};
  options.descriptors.insert({{0, empty_input.get()}, {kChannelDescriptor, sockets.second.get()}});
  if (supervisor_lock.is_valid())
    options.descriptors[kInstanceLockDescriptor] = supervisor_lock.get();
  TOCSIN_ASSIGN_OR_RETURN(process, ChildProcess::spawn(options));
  return std::make_unique<SpawnedSupervisor>(io_context, settings, std::move(process),
                                             std::move(lock), std::move(sockets.first));
}

SpawnedSupervisor::SpawnedSupervisor(asio::io_context& io_context,
                                     const SupervisorSettings& settings, ChildProcess process,
                                     std::unique_ptr<InstanceLock> lock, FileDescriptor channel)
    : io_context_(io_context),
      settings_(settings),
      process_(std::move(process)),
      lock_(std::move(lock)),
      channel_(std::move(channel)) {}

SpawnedSupervisor::~SpawnedSupervisor() {
  channel_.reset();
  std::make_shared<StoppingProcess>(io_context_, std::move(process_),
                                    2 * settings_.stop_timeout + kExitTimeout)
      ->poll_for_exit();
}

}  // namespace tocsin
