// Measures the replica life cycle (start, replay, teardown) with real processes. Each process
// stands for one host's worker. Under `perf stat` the task clock gives the CPU time of all
// processes.

#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>

#include "platform/clock.h"
#include "sandbox/linux/confinement/sandbox.h"
#include "sandbox/linux/confinement/syscall_policy.h"
#include "sandbox/linux/replay/replay.h"

namespace tocsin {
namespace {

struct BenchmarkOptions {
  std::vector<std::string> command;
  Session session;
  std::string expected_end = "completed";
  int process_count = 1;
  int replica_count = 1000;
  bool use_new_namespaces = false;
  bool recompile_policy = false;
};

Result<> wait_for_state(Sandbox& sandbox, Sandbox::State state) {
  pollfd no_descriptor{-1, 0, 0};
  while (true) {
    TOCSIN_RETURN_IF_ERROR(sandbox.advance_state());
    if (sandbox.get_state() == state) return {};
    sandbox.get_context().wait_for_activity(no_descriptor, sandbox.get_advance_timeout());
  }
}

// Returns the duration of the replay alone.
Result<Duration> run_replica(Sandbox& sandbox, const BenchmarkOptions& options) {
  TOCSIN_RETURN_IF_ERROR(sandbox.start_replica());
  TOCSIN_RETURN_IF_ERROR(wait_for_state(sandbox, Sandbox::State::Warm));
  const TimePoint start_time = get_current_time();
  TOCSIN_ASSIGN_OR_RETURN(outcome, run_replay(sandbox, {options.session}, {}));
  const Duration replay_time = get_current_time() - start_time;
  if (to_string(outcome.end) != options.expected_end ||
      (outcome.end == ReplayEnd::Completed && outcome.replies.back().empty())) {
    return make_error("the replay ended with \"{}\" and reply_bytes={}", to_string(outcome.end),
                      outcome.replies.back().size());
  }
  sandbox.release_replica();
  TOCSIN_RETURN_IF_ERROR(wait_for_state(sandbox, Sandbox::State::Vacant));
  return replay_time;
}

Result<> run_worker(const ReplicaSpec& spec, const BenchmarkOptions& options, bool is_first) {
  TOCSIN_ASSIGN_OR_RETURN(policy, compile_replica_policy());
  SandboxContext context{spec, policy, {}, SignalReceiver({SIGCHLD}), {}};
  std::unique_ptr<Sandbox> sandbox;
  std::vector<Duration> times;
  while (std::ssize(times) < options.replica_count) {
    if (options.recompile_policy) TOCSIN_RETURN_IF_ERROR(compile_replica_policy());
    if (!sandbox || options.use_new_namespaces) {
      TOCSIN_ASSIGN_OR_RETURN(created, Sandbox::create(context));
      sandbox = std::move(created);
    }
    TOCSIN_ASSIGN_OR_RETURN(replay_time, run_replica(*sandbox, options));
    times.push_back(replay_time);
  }
  std::sort(times.begin(), times.end());
  if (is_first) fmt::print("replay_median_ms={:.3f} ", to_milliseconds(times[times.size() / 2]));
  return {};
}

Result<> run_benchmark(const BenchmarkOptions& options) {
  TOCSIN_ASSIGN_OR_RETURN(spec, make_replica_spec(options.command, Protocol::Tcp));
  const TimePoint start_time = get_current_time();
  for (int index = 0; index < options.process_count; ++index) {
    if (fork() == 0) return run_worker(spec, options, index == 0);
  }
  int success_count = 0;
  for (int status = 0; wait(&status) > 0;) success_count += status == 0 ? 1 : 0;
  if (success_count != options.process_count) return make_error("a worker failed");
  const double seconds = to_milliseconds(get_current_time() - start_time) / 1000;
  fmt::print("replicas_per_second={:.0f}\n", success_count * options.replica_count / seconds);
  return {};
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  tocsin::BenchmarkOptions options;
  CLI::App parser("Measures the start, replay and teardown of replicas.");
  parser.add_option("command", options.command, "A TCP service, with {port}")->required();
  parser.add_option("--message", options.session, "One message of the session")
      ->required()
      ->allow_extra_args(false);
  parser.add_option("--expect", options.expected_end, "How each replay must end");
  parser.add_option("--processes", options.process_count)->check(CLI::PositiveNumber);
  parser.add_option("--replicas", options.replica_count, "Per process")->check(CLI::PositiveNumber);
  parser.add_flag("--new-namespaces", options.use_new_namespaces, "One sandbox per replica");
  parser.add_flag("--recompile-policy", options.recompile_policy, "Run libseccomp per replica");
  CLI11_PARSE(parser, argument_count, arguments);
  const tocsin::Result<> result = tocsin::run_benchmark(options);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
