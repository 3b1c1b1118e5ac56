#pragma once

#include <csignal>
#include <future>
#include <set>

#include "execution_filter/linux/code/module_image.h"
#include "execution_filter/linux/enforcer.h"
#include "execution_filter/linux/policy/exec_check.h"
#include "platform/linux/process/process_control.h"

namespace tocsin {

// `function` is an export. A Transfer check is at its indirect branch.
[[nodiscard]] ExecutionCheck make_function_check(CheckKind kind, const ModuleImage& image,
                                                 const std::string& module,
                                                 std::string_view function);

// A blocking connection to overflow_service.cpp.
class FixtureClient {
 public:
  explicit FixtureClient(const Endpoint& endpoint);
  // Both return std::nullopt if the connection ends without a reply.
  std::optional<std::int64_t> run_command(std::string_view command, ByteView text);
  std::optional<std::int64_t> exchange_bytes(ByteView request);

 private:
  FileDescriptor socket_;
};

// One build of overflow_service.cpp, traced by the calling thread under an enforcer.
class CheckedProcess {
 public:
  [[nodiscard]] static Path get_build_path(const std::string& build_name);

  // build_name may also be the absolute path of a copy.
  CheckedProcess(const std::string& build_name, EnforcementMode mode,
                 HookEntry entry = HookEntry::Jump);
  ~CheckedProcess();

  // `function` is exported by the fixture or by zlib.
  [[nodiscard]] ExecutionCheck make_check(CheckKind kind, std::string_view function);
  // For the command REGION_WRITER.
  [[nodiscard]] std::vector<ExecutionCheck> make_overflow_checks(const std::string& region,
                                                                 const std::string& writer);
  // Returns once the update is complete. The filter's bug ID is all zero.
  void set_checks(const std::vector<ExecutionCheck>& checks, const CallProfile& call_profile = {});

  // Runs `task` on another thread, and handles the service's events until it returns.
  template <typename Task>
  auto run_client(Task task) {
    auto result = std::async(std::launch::async, task);
    while (result.wait_for(Duration::zero()) != std::future_status::ready) handle_events();
    return result.get();
  }
  // Uses one connection for all calls.
  std::optional<std::int64_t> run_command(std::string_view command, ByteView text) {
    return run_client([&] { return get_client().run_command(command, text); });
  }
  void handle_events();

  [[nodiscard]] FixtureClient& get_client() {
    return client_ ? *client_ : client_.emplace(endpoint_);
  }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] int get_process_id() const { return process_id_; }
  [[nodiscard]] BuildImages& get_images() { return images_; }
  [[nodiscard]] const ExecutionFilterEnforcer& get_enforcer() const { return *enforcer_; }

  std::vector<HitAction> hits;
  std::vector<CodeAddress> faults;  // Fatal signals that the enforcer did not consume.
  std::size_t trap_count = 0;       // Stops that it consumed.
  std::size_t group_stop_count = 0;

 private:
  void handle_event(const TaskEvent& event);

  const SignalReceiver signals_{SIGCHLD};
  ReplicaSpec build_;
  BuildImages images_{build_};
  std::unique_ptr<ExecutionFilterEnforcer> enforcer_;
  // No replay explains a call here, so each is decided by its risk.
  std::vector<ExecQuery> queries_;
  ExecCheck exec_check_{*enforcer_,
                        [this](const ExecQuery& query) { queries_.push_back(query); },
                        [this](const ExecutionFilterHit& hit) { hits.push_back(hit.action); },
                        {}};
  Endpoint endpoint_;
  int process_id_ = 0;
  std::set<int> task_ids_;
  std::map<int, TaskEvent> unannounced_events_;
  std::optional<FixtureClient> client_;
};

}  // namespace tocsin
