#pragma once

#include <queue>

#include "observer/linux/attached_filters.h"
#include "tests/execution_filter/checked_process.h"
#include "tests/process_hooks/linux/hook_environment.h"

namespace tocsin {

// A private copy of overflow_service.cpp in an attached cgroup, and a child of the test that runs
// AttachedFilters for it.
class FilterEnvironment : public HookEnvironment {
 protected:
  void SetUp() override;
  void TearDown() override;

  // Neither waits for the process.
  void start_service(const std::vector<std::string>& seccomp_filters = {},
                     std::vector<std::string> wrapper = {});
  void start_observer(bool has_build = true, bool has_seccomp_filter = false);
  void kill_observer();

  // Replaces the file by a new one with the same content, as a package upgrade does.
  static void replace_file(const Path& path);
  [[nodiscard]] static ExecutionCheck make_check(CheckKind kind, const Path& module,
                                                 std::string_view function);
  // Returns the failures of the update's report. The filter's bug ID is all zero.
  std::map<BugId, std::string> set_checks(const std::vector<ExecutionCheck>& checks,
                                          const CallProfile& call_profile = {});
  [[nodiscard]] HitAction wait_for_hit();
  [[nodiscard]] FilterReport wait_for_report();

  // Waits until the service listens.
  [[nodiscard]] FixtureClient connect_client() const;
  std::optional<std::int64_t> run_command(std::string_view command, ByteView text = {}) const {
    return connect_client().run_command(command, text);
  }
  // A benign request is answered, and an overflow ends the service at a check.
  void expect_checked(std::string_view command);
  [[nodiscard]] int get_service_id() const { return service_->get_pid(); }
  [[nodiscard]] static std::vector<int> list_traced_threads(int process_id);
  [[nodiscard]] bool is_listening() const;

  static constexpr std::uint32_t kServiceId = 7;
  const Path program_ = directory_.get_path() / "service";
  const Path library_ = directory_.get_path() / "liboverflow_library.so";
  Path cgroup_directory_;
  std::optional<ChildProcess> service_;
  int observer_id_ = 0;

 private:
  [[noreturn]] void run_observer(int channel, bool has_build) const;
  std::optional<FilterReport> receive_event();

  Endpoint endpoint_;
  FileDescriptor reservation_;
  FileDescriptor channel_;
  std::queue<HitAction> hits_;
  std::uint64_t update_id_ = 0;
};

}  // namespace tocsin
