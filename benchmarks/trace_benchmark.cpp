// Times traced and native replays of sessions, and reports whether their replies agree.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "benchmarks/measurement.h"
#include "sandbox/linux/replay/replica_pool.h"
#include "trace/tracer.h"

namespace tocsin {
namespace {

struct BenchmarkOptions {
  std::vector<std::string> command;
  ReplicaSettings settings;
  bool is_udp = false;
};

// The resources of this process, which excludes the replica's share of each system call.
class ResourceMeter {
 public:
  [[nodiscard]] nlohmann::ordered_json report_usage() const {
    const rusage end = read_usage();
    return {{"wall_us", (get_current_time() - start_time_) / std::chrono::microseconds(1)},
            {"cpu_us", std::clock() - start_cpu_us_},
            {"page_faults", end.ru_minflt - start_.ru_minflt}};
  }

 private:
  static rusage read_usage() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage;
  }

  rusage start_ = read_usage();
  std::clock_t start_cpu_us_ = std::clock();
  TimePoint start_time_ = get_current_time();
};

nlohmann::ordered_json summarise_trace(const Trace& trace) {
  return {{"end", trace.end_description},
          {"instructions", trace.statistics.instruction_count},
          {"lifted", trace.statistics.lifted_instruction_count},
          {"native_steps", trace.statistics.native_step_count},
          {"system_calls", trace.statistics.system_call_count},
          {"page_reads", trace.statistics.page_read_count},
          {"expressions", trace.expressions.size()},
          {"conditions", trace.conditions.size()},
          {"copies", trace.copies.size()},
          {"has_corruption", trace.corrupting_write.has_value()},
          {"is_deterministic", !trace.nondeterministic_condition_count}};
}

Result<Session> parse_session(const std::string& line) {
  Session session;
  for (const std::string text : nlohmann::json::parse(line)) {
    TOCSIN_ASSIGN_OR_RETURN(message, decode_hex(text));
    session.push_back(std::move(message));
  }
  return session;
}

// Stands in for the verifier's policy, so that a trace ends at an exec as that of an alert does.
bool has_input_argument(const Trace&, const TracedExec& exec) {
  return std::ranges::any_of(exec.arguments, [](const TracedBytes& argument) {
    return std::ranges::any_of(argument,
                               [](TracedByte byte) { return byte.expression.has_value(); });
  });
}

Result<> measure_session(ReplicaPool& pool, Tracer& tracer, const Session& session) {
  TOCSIN_RETURN_IF_ERROR(pool.replenish());
  TOCSIN_ASSIGN_OR_RETURN(traced_replica, pool.acquire());
  TOCSIN_ASSIGN_OR_RETURN(native_replica, pool.acquire());
  nlohmann::ordered_json report;
  const ResourceMeter trace_meter;
  TOCSIN_ASSIGN_OR_RETURN(trace, tracer.trace_session(traced_replica, session,
                                                      {.is_exec_violation = has_input_argument}));
  report["traced"] = trace_meter.report_usage();
  const ResourceMeter native_meter;
  TOCSIN_ASSIGN_OR_RETURN(outcome, native_replica.replay(session));
  report["native"] = native_meter.report_usage();
  report["has_equal_replies"] = trace.replies == outcome.replies;
  report.update(summarise_trace(trace));
  std::cout << report << '\n';
  return {};
}

Result<> run_benchmark(const BenchmarkOptions& options) {
  const Protocol protocol = options.is_udp ? Protocol::Udp : Protocol::Tcp;
  TOCSIN_ASSIGN_OR_RETURN(spec, make_replica_spec(options.command, protocol, options.settings));
  TOCSIN_ASSIGN_OR_RETURN(pool, ReplicaPool::create(std::move(spec), {.warm_count = 2}));
  Tracer tracer;
  for (std::string line; std::getline(std::cin, line);) {
    TOCSIN_ASSIGN_OR_RETURN(session, parse_session(line));
    TOCSIN_RETURN_IF_ERROR(measure_session(*pool, tracer, session));
  }
  return {};
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  tocsin::BenchmarkOptions options;
  CLI::App parser(
      "Reads one session per line from stdin, as a JSON array of hexadecimal messages, and prints "
      "the cost of tracing each.");
  parser.add_flag("--udp", options.is_udp, "The service uses UDP");
  parser.add_option("--file", options.settings.files, "A file that the service reads")
      ->allow_extra_args(false);
  parser.add_option("command", options.command, "The service's command, with {port}")->required();
  parser.positionals_at_end();
  CLI11_PARSE(parser, argument_count, arguments);
  const tocsin::Result<> result = tocsin::run_benchmark(options);
  if (!result) std::cerr << result.error().message << '\n';
  return result ? 0 : 1;
}
