#pragma once

#include "drill/windows/selftest/results.h"
#include "platform/child_process.h"

// Each function adds the results of its subjects to `log`, and creates files only in `directory`.
namespace tocsin::selftest {

inline constexpr Duration kTimeout = std::chrono::minutes(2);
inline constexpr const char* kNeedsSystem = "the test does not run as SYSTEM";

[[nodiscard]] inline Path get_toy_path(std::string_view name) {
  return get_sibling_path("toys") / name;
}

void check_main_job(const ResultLog& log, const Path& directory);
void check_live_service(const ResultLog& log, const Path& directory);
void check_sockets(const ResultLog& log);
void check_faults(const ResultLog& log);

// Starts this program as an unprivileged worker, which also deletes the AppContainer profiles
// package_names, because only its user can.
void check_worker(const ResultLog& log, const Path& directory,
                  const std::vector<std::string>& package_names);
// The part of that worker.
void run_worker_checks(const ResultLog& log);

// Runs `command` under a debugger until it ends.
void run_debugged_child(const std::vector<std::string>& command);

// Sends a framed request, and returns the framed reply.
[[nodiscard]] Result<Bytes> exchange_messages(int socket, ByteView request);

}  // namespace tocsin::selftest
