// The checks that debug a process, above all for the exceptions of failed control-flow checks.
#include <future>

#include "drill/windows/selftest/checks.h"
#include "sandbox/windows/debug/debugger.h"
#include "sandbox/windows/debug/fault_analysis.h"

namespace tocsin::selftest {
namespace {

// mingw-w64 10 lacks these.
constexpr DWORD_PTR kMitigationAttribute = 0x20007;  // PROC_THREAD_ATTRIBUTE_MITIGATION_POLICY
constexpr DWORD64 kStrictShadowStacks = 3ULL << 28;  // ..._CET_USER_SHADOW_STACKS_STRICT_MODE
constexpr int kShadowStackPolicy = 15;               // ProcessUserShadowStackPolicy

// Runs a program under a debugger, and classifies its first fault as a replica would.
class FaultObserver final : private Debugger::Observer {
 public:
  ~FaultObserver() override { debugger_.stop_process(); }

  Result<ReplayEnd> run_program(const std::vector<std::string>& command,
                                bool requests_shadow_stack = false) {
    debugger_.start_process([=, this](DWORD creation_flags) {
      std::array<DWORD64, 2> policies = {0, kStrictShadowStacks};
      LaunchOptions options{.arguments = command,
                            .environment = get_environment(),
                            .creation_flags = creation_flags | DETACHED_PROCESS};
      if (requests_shadow_stack)
        options.attributes = {{kMitigationAttribute, policies.data(), sizeof(policies)}};
      Result<LaunchedProcess> toy = launch_process(options);
      auto* const get_policy = find_system_function<BOOL WINAPI(HANDLE, int, void*, SIZE_T)>(
          L"kernel32", "GetProcessMitigationPolicy");
      if (toy && get_policy != nullptr)
        get_policy(to_handle(toy->process), kShadowStackPolicy, &flags_, sizeof(flags_));
      return toy;
    });
    std::future<std::string> exit_reason = exit_reason_.get_future();
    std::ignore = exit_reason.wait_for(kTimeout);
    debugger_.stop_process();
    if (!end_) return make_error("the toy had no fault: {}", exit_reason.get());
    return *end_;
  }

  [[nodiscard]] bool has_shadow_stack() const { return (flags_ & 1) != 0; }

 private:
  void handle_module(const LoadedModule& /*module*/) override {}
  void handle_fault(const StoppedThread& thread, const EXCEPTION_RECORD& exception,
                    bool /*is_first_chance*/) override {
    if (!end_) end_ = analyze_fault(debugger_.get_process(), thread, exception).end;
    debugger_.get_process().kill_process();
  }
  void handle_exit(const std::string& reason) override { exit_reason_.set_value(reason); }

  DWORD flags_ = 0;
  std::optional<ReplayEnd> end_;
  std::promise<std::string> exit_reason_;
  Debugger debugger_{*this};
};

Result<std::string> require_overflow(ReplayEnd end) {
  if (end == ReplayEnd::HardeningAbort) return "the exception counts as a buffer overflow";
  return make_error("the exception counts as \"{}\"", to_string(end));
}

}  // namespace

void run_debugged_child(const std::vector<std::string>& command) {
  std::ignore = FaultObserver().run_program(command);
}

void check_faults(const ResultLog& log) {
  const std::string toy_path = get_toy_path("selftest-service.exe").string();
  log.add_result(Subject::ControlFlowGuard,
                 FaultObserver().run_program({toy_path, "fast-fail"}).and_then(require_overflow));
  FaultObserver observer;
  const Result<std::string> result =
      observer.run_program({toy_path, "bad-return"}, /*requests_shadow_stack=*/true)
          .and_then(require_overflow);
  if (result || observer.has_shadow_stack()) return log.add_result(Subject::ShadowStacks, result);
  log.add_untried(Subject::ShadowStacks,
                  "this system gives a process no shadow stack, so " + result.error().message);
}

}  // namespace tocsin::selftest
