// Times sandbox jobs on each toy with real workers, from submission to the result in the agent.
// Usage: verifier-benchmark [ROUND_COUNT [TOY]]    one job for each fresh, warm worker
//        verifier-benchmark soak CHECK_COUNT [TOY] repeats each honest alert and counts the misses
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "tests/verifier/toy_alerts.h"

namespace tocsin {
namespace {

// Lets a new worker start its warm replicas.
constexpr Duration kWarmUpDuration = std::chrono::milliseconds(150);

using Samples = std::map<std::string, std::vector<double>>;

void require_verdict(const CheckResult& result, Verdict expected) {
  if (result.verdict != expected) throw std::runtime_error("wrong verdict: " + result.description);
}

void run_round(const ToyAlert& toy, Samples& samples) {
  TimePoint start_time;
  const auto record_time = [&](const char* name) {
    const TimePoint current_time = get_current_time();
    samples[name].push_back(
        to_milliseconds(current_time - std::exchange(start_time, current_time)));
  };
  std::unique_ptr<PoolFixture> fixture;
  const auto start_pool = [&] {
    fixture = std::make_unique<PoolFixture>(toy.make_options());
    fixture->run_until([&] { return fixture->pool.get_status().is_ready; });
    fixture->io_context.run_for(kWarmUpDuration);
    start_time = get_current_time();
  };

  start_pool();
  const auto handle_verdict = [&](const CheckResult& result) {
    record_time("check");
    require_verdict(result, Verdict::Verified);
  };
  fixture->wait_for_result<Filter>([&](const auto& handle_filter) {
    fixture->pool.check_alert(toy.alert, ClaimMatching::Exact, {handle_verdict, handle_filter});
  });
  record_time("derivation");

  start_pool();
  const Alert forged_alert = make_forged_alert(toy.alert.messages[0].substr(0, 16));
  require_verdict(fixture->check_alert(forged_alert), Verdict::Refuted);
  record_time("forgery");

  start_pool();
  const AnalysisResult analysis = fixture->analyse_session(toy.alert.messages);
  record_time("analysis");
  if (!analysis.finding) throw std::runtime_error("no finding: " + analysis.error);

  if (toy.program != "freightd") return;
  start_pool();
  const auto first_attempt = fixture->wait_for_result<CheckResult>([&](const auto& handler) {
    fixture->pool.check_alert(make_forged_alert(freight::build_hang_request()),
                              ClaimMatching::Exact, {handler}, CheckAttempt{});
  });
  record_time("hang");
  require_verdict(first_attempt, Verdict::Inconclusive);
}

void measure_latency(const ToyAlert& toy, int round_count) {
  Samples samples;
  for (int round = 0; round < round_count; ++round) run_round(toy, samples);
  fmt::print("{:21}", toy.name);
  for (auto& [name, values] : samples) {
    std::ranges::sort(values);
    fmt::print(" {} {:5.2f} ({:5.2f})", name, values[values.size() / 2], values.back());
  }
  fmt::print("\n");
}

int count_misses(const ToyAlert& toy, int check_count) {
  PoolFixture fixture(toy.make_options());
  int miss_count = 0;
  for (int count = 0; count < check_count; ++count) {
    const CheckResult result = fixture.check_alert(toy.alert);
    if (result.verdict == Verdict::Verified) continue;
    fmt::print("{}: {}\n", toy.name, result.description);
    ++miss_count;
  }
  fmt::print("{:21} check_count={} miss_count={} run_count={}\n", toy.name, check_count, miss_count,
             fixture.count_runs(JobKind::Check));
  return miss_count;
}

int run_benchmark(const std::vector<std::string>& arguments) {
  const bool is_soak = !arguments.empty() && arguments[0] == "soak";
  const std::span operands = std::span(arguments).subspan(is_soak ? 1 : 0);
  const int count = operands.empty() ? 9 : std::max(1, std::stoi(operands[0]));
  if (!is_soak) fmt::print("milliseconds: median (maximum) of {} rounds\n", count);
  int miss_count = 0;
  for (const ToyAlert& toy : list_toy_alerts()) {
    if (operands.size() > 1 && toy.name != operands[1]) continue;
    if (is_soak) {
      miss_count += count_misses(toy, count);
    } else {
      measure_latency(toy, count);
    }
  }
  return miss_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  try {
    return tocsin::run_benchmark({arguments + 1, arguments + argument_count});
  } catch (const std::exception& error) {
    fmt::print(stderr, "verifier-benchmark [soak] [COUNT [TOY]]: {}\n", error.what());
    return 1;
  }
}
