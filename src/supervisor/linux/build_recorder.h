#pragma once

#include <set>
#include <string>

#include "platform/linux/process/ptrace.h"
#include "sandbox/linux/spec/spec_builder.h"
#include "sandbox/replay_outcome.h"

namespace tocsin {

// Builds the ReplicaSpec of a live service from what its tasks execute, map and open. Code is taken
// from the task's own descriptors, so the spec holds the running build even if the files on disk
// have been replaced. Data files are never added. The task is stopped during each call.
class BuildRecorder {
 public:
  struct ExecCall {
    std::string calling_executable;
    std::string path;
    std::vector<std::string> arguments;
    bool is_by_server = false;  // The caller is the server or the main process.
    bool is_by_orphan = false;  // Its parent is not part of the service.
  };

  // Adds the configured paths, and the libraries that earlier runs loaded after their start.
  BuildRecorder(ReplicaSpec spec, std::vector<std::string> private_paths,
                const std::set<std::string>& late_libraries,
                std::optional<std::int64_t> installation_time_ns = std::nullopt);

  // For a start or reload that an operator has requested; see set_installation_time. A client can
  // cause any other start. Takes up to one clock tick.
  void accept_installed_files();
  [[nodiscard]] std::int64_t get_installation_time() const {
    return builder_.get_installation_time();
  }
  void apply_settings(const ReplicaSettings& settings);

  // While the service starts: before execve, after it, after a fork, and after any syscall.
  void record_exec_call(int task_id, const ObservedExec& call);
  void record_launch(int task_id);
  void record_task_creation(int parent_id, int task_id);
  void record_startup_syscall(int task_id, const Registers& registers);
  // The task's executable is the server, as opposed to a wrapper or a helper.
  void record_listener(int task_id);

  // After an execve of the running service. If the server has started again, or has a successor,
  // the spec follows the files that are now on disk. Returns true if the build has changed.
  bool record_late_exec(int task_id, const ExecCall& call);
  // Another process has become the server. Returns true if it runs another build.
  bool record_successor(int task_id);
  // After a syscall that follows a reload signal. Returns true if the spec has changed.
  bool record_reload_syscall(int task_id, const Registers& registers);
  // Before a file is mapped as code. Returns true if the spec has changed.
  bool record_library(int task_id, int descriptor, bool is_starting);

  // A complete recording covers a whole start. If it is also current, no file or symlink that it
  // depends on has changed, and a restart can use it without observing every syscall again.
  void mark_complete() { is_complete_ = true; }
  void mark_incomplete() { is_complete_ = false; }
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] bool is_current(bool keeps_data_files) const {
    return is_complete_ && first_error_.empty() && builder_.is_current(keeps_data_files);
  }

  // True if a reload could change the build ID, because one of its files has changed on disk.
  [[nodiscard]] bool has_outdated_build_file() const;

  [[nodiscard]] ReplicaSpec get_spec() const;
  [[nodiscard]] Protocol get_protocol() const { return builder_.get_spec().protocol; }
  [[nodiscard]] const std::string& get_command_program() const {
    return builder_.get_spec().program;
  }
  [[nodiscard]] const std::set<std::string>& get_late_libraries() const { return late_libraries_; }
  void inherit_tls_keys(const BuildRecorder& previous) { tls_keys_ = previous.tls_keys_; }

 private:
  // A process just after its execve.
  struct Launch {
    std::string program;
    std::vector<std::string> arguments;
    std::vector<std::string> environment;
    std::string working_directory;
    std::uint32_t user_id = 0;
    std::uint32_t group_id = 0;
  };

  void record_executable(int task_id);
  [[nodiscard]] bool is_server_start(const Path& executable, const ExecCall& call) const;
  [[nodiscard]] bool runs_recorded_executable(int task_id) const;
  bool record_server_start(int task_id);
  void add_library(const Path& path, FileDescriptor file, bool is_starting);
  void keep_first_error(const Result<>& result);

  ReplicaSpecBuilder builder_;
  std::set<std::string> late_libraries_;
  std::string server_executable_;
  Launch server_launch_;
  std::map<int, std::shared_ptr<const Launch>> launches_by_task_;
  mutable std::set<Bytes> tls_keys_;  // See substitute_tls_files.
  std::string first_error_;
  bool is_complete_ = false;
};

}  // namespace tocsin
