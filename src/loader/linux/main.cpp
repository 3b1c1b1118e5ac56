// tocsin-loader: the one privileged process of a machine. docs/attach.md describes it.

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <asio/signal_set.hpp>
#include <thread>

#include "config/config.h"
#include "loader/linux/control_group.h"
#include "loader/linux/loader_server.h"
#include "loader/linux/systemd_descriptor_store.h"
#include "platform/clock.h"
#include "platform/linux/network/service_socket.h"
#include "platform/linux/process/process_control.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

constexpr Duration kLockPollInterval = std::chrono::milliseconds(5);
constexpr Duration kLockTimeout = std::chrono::seconds(8);

struct LoaderOptions {
  std::string socket_path{kDefaultLoaderSocketPath};
  std::string pin_directory;
  std::string cgroup_root;
  std::string state_directory;
  std::vector<std::string> grants;
  bool is_background = false;
  bool should_detach_all = false;
  bool should_restore_gates = false;
};

Result<LoaderDirectories> prepare_directories(const LoaderOptions& options) {
  LoaderDirectories directories{std::filesystem::absolute(options.socket_path).parent_path(),
                                options.pin_directory, options.cgroup_root,
                                options.state_directory};
  std::error_code ignored_error;
  std::filesystem::create_directories(directories.runtime, ignored_error);
  struct stat status {};
  if (stat(directories.runtime.c_str(), &status) != 0)
    return make_system_error("cannot create {}", directories.runtime.native());
  if (geteuid() != 0) return make_error("only root can load kernel programs");
  if (status.st_uid != 0 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return make_error("a user other than root can change {}", directories.runtime.native());
  if (directories.pins.empty()) directories.pins = directories.runtime / "pins";
  // Without cgroup v2 the loader still runs, and each request gets an error that says so.
  if (directories.cgroup_root.empty()) directories.cgroup_root = find_cgroup_mount().value_or("");
  return directories;
}

// A loader in the background writes this into its lock file.
constexpr std::string_view kBackgroundMarker = "background";

// Ends a loader in the background, or waits for another one to exit. With --background or
// --restore-gates, the result is instead invalid as soon as another one serves.
Result<FileDescriptor> lock_runtime_directory(const Path& socket_path,
                                              const LoaderOptions& options) {
  // A lock on the directory itself could be taken by any user.
  const Path path = socket_path.parent_path() / "lock";
  FileDescriptor lock(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock.is_valid()) return make_system_error("cannot open {}", path.native());
  const TimePoint deadline = get_current_time() + kLockTimeout;
  int signalled_process_id = 0;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (const Result<FileDescriptor> other = connect_local_socket(socket_path)) {
      if (options.is_background || options.should_restore_gates) return FileDescriptor();
      const auto peer = read_peer_credentials(other->get());
      if (peer && peer->process_id > 0 && read_file(path).value_or("") == kBackgroundMarker &&
          std::exchange(signalled_process_id, peer->process_id) != peer->process_id)
        signal_process(peer->process_id, options.should_detach_all ? SIGUSR1 : SIGTERM);
    }
    if (get_current_time() > deadline)
      return make_error("another loader serves {}", socket_path.native());
    std::this_thread::sleep_for(kLockPollInterval);
  }
  if (ftruncate(lock.get(), 0) != 0) return make_system_error("cannot clear {}", path.native());
  return lock;
}

// Returns only in the child.
Result<> move_to_background(const Path& log_path) {
  TOCSIN_ASSIGN_OR_RETURN(log, open_for_append(log_path, 0600));
  const int child_id = fork();
  if (child_id < 0) return make_system_error("cannot fork");
  if (child_id > 0) std::_Exit(0);
  setsid();
  TOCSIN_RETURN_IF_ERROR(enter_directory("/"));
  return redirect_standard_streams(log.get());
}

Result<> run_loader(const LoaderOptions& options) {
  raise_descriptor_limit();
  ignore_write_signals();
  umask(022);
  const auto systemd_store = std::make_shared<SystemdDescriptorStore>();
  TOCSIN_ASSIGN_OR_RETURN(directories, prepare_directories(options));
  TOCSIN_ASSIGN_OR_RETURN(grants,
                          Grants::parse(options.grants, options.state_directory.empty()
                                                            ? directories.runtime
                                                            : Path(options.state_directory)));
  const Path socket_path = std::filesystem::absolute(options.socket_path);
  TOCSIN_ASSIGN_OR_RETURN(lock, lock_runtime_directory(socket_path, options));
  if (!lock.is_valid()) return {};
  // The environment of one in the background is that of an agent's unit.
  AttachmentTable table(
      directories, options.is_background ? std::make_shared<DescriptorStore>() : systemd_store);
  if (options.should_detach_all)
    return table.load_records().and_then([&] { return table.detach_all_services(); });

  TOCSIN_ASSIGN_OR_RETURN(listener, listen_local_socket(socket_path, 0666));
  // The socket file stays, and tells the agent that services are attached.
  if (options.should_restore_gates) return table.load_records();
  if (options.is_background)
    TOCSIN_RETURN_IF_ERROR(move_to_background(directories.runtime / "loader.log"));
  asio::io_context io_context(1);
  asio::signal_set signals(io_context, SIGINT, SIGTERM, SIGUSR1);
  signals.async_wait([&](std::error_code /*error*/, int signal_number) {
    // For the package's removal. Unlike --detach-all, a running loader still has the held input.
    if (const Result<> result = signal_number == SIGUSR1 ? table.detach_all_services() : Result<>();
        !result)
      spdlog::error("{}", result.error().message);
    io_context.stop();
  });
  if (options.is_background) {
    listen(listener.get(), SOMAXCONN);  // SO_PEERCRED names the process that has last called it.
    std::ignore = write_file(directories.runtime / "lock", kBackgroundMarker);
  }
  TOCSIN_RETURN_IF_ERROR(table.load_records());
  systemd_store->remove_unused_descriptors();
  const LoaderServer server(io_context, std::move(listener), table, grants, options.is_background);
  io_context.run();
  table.collect_garbage();
  if (table.get_records().empty()) unlink(socket_path.c_str());
  spdlog::default_logger()->flush();
  std::_Exit(0);  // Destroying the table would kill the observers, and empty the store.
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) try {
  tocsin::LoaderOptions options;
  CLI::App parser("Load Tocsin's kernel programs, and attach them to services for local agents",
                  "tocsin-loader");
  parser.add_option("--socket", options.socket_path, "Its directory holds the loader's state")
      ->capture_default_str();
  parser.add_option(
      "--pin-directory", options.pin_directory,
      "A directory in a bpf file system; default: one that is mounted beside the socket");
  parser.add_option("--cgroup-root", options.cgroup_root,
                    "Serve only the cgroups below this one; default: all");
  parser.add_option("--state-directory", options.state_directory,
                    "Keep enforced services there, for --restore-gates after a reboot");
  parser
      .add_option("--grant", options.grants,
                  "Let a user protect the units and cgroups of a root-owned configuration file")
      ->type_name("USER=FILE");
  CLI::Option* const background =
      parser.add_flag("--background", options.is_background,
                      "Return once a loader serves the socket; it exits when it is unused");
  parser
      .add_flag("--detach-all", options.should_detach_all,
                "Detach every service and exit; stop the agents and the loader first")
      ->excludes(background);
  parser
      .add_flag("--restore-gates", options.should_restore_gates,
                "Close the gate of each service of --state-directory, and exit")
      ->needs("--state-directory")
      ->excludes(background, "--detach-all");
  CLI11_PARSE(parser, argument_count, arguments);
  const tocsin::Result<> result = tocsin::run_loader(options);
  if (!result) fmt::print(stderr, "tocsin-loader: {}\n", result.error().message);
  return result ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
