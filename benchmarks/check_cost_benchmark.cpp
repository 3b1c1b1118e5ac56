// Measures the CPU time, page faults and context switches of workers and their replicas. Many
// workers take turns, so each job finds cold caches, as it does on a real host.
// Usage: check-cost-benchmark [WORKER_COUNT [TOY [WORKER_PROGRAM]]]
// It needs kernel.perf_event_paranoid <= 1, or root.
#include <fmt/core.h>
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <list>

#include "drill/traffic.h"
#include "tests/verifier/toy_alerts.h"

namespace tocsin {
namespace {

// Longer than a worker postpones the replacement of its replicas.
constexpr Duration kSettleDuration = std::chrono::milliseconds(3600);
constexpr std::size_t kRoundCount = 12;

// Counts one software event over the descendants of this process, living or not.
class DescendantCounter {
 public:
  explicit DescendantCounter(perf_sw_ids event)
      : total_(open_counter(event, true)), own_(open_counter(event, false)) {}

  // Returns the count since the last call.
  double take_count() {
    const std::int64_t count = read_counter(total_) - read_counter(own_);
    return static_cast<double>(count - std::exchange(last_count_, count));
  }

 private:
  static FileDescriptor open_counter(perf_sw_ids event, bool is_inherited) {
    perf_event_attr attributes{
        .type = PERF_TYPE_SOFTWARE, .size = sizeof(attributes), .config = event};
    attributes.inherit = is_inherited ? 1 : 0;
    return FileDescriptor(static_cast<int>(
        syscall(SYS_perf_event_open, &attributes, 0, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  }

  static std::int64_t read_counter(const FileDescriptor& counter) {
    std::int64_t count = 0;
    if (read(counter.get(), &count, sizeof(count)) < 0)
      throw std::runtime_error("perf_event_open failed");
    return count;
  }

  FileDescriptor total_;
  FileDescriptor own_;
  std::int64_t last_count_ = 0;
};

class CostBenchmark {
 public:
  CostBenchmark(const WorkerPoolOptions& options, std::size_t worker_count) {
    while (hosts_.size() < worker_count) {
      PoolFixture& host = hosts_.emplace_back(options);
      host.run_until([&] { return host.pool.get_status().is_ready; });
    }
    print_costs("start", worker_count);
  }

  // Gives each worker round_count alerts, with the budget of a first attempt.
  void measure_checks(std::string_view name, std::size_t round_count, Verdict expected,
                      const std::function<Alert()>& make_alert) {
    for (std::size_t round = 0; round < round_count; ++round) {
      for (PoolFixture& host : hosts_) {
        bool has_filter = false;
        const auto result = host.wait_for_result<CheckResult>([&](const auto& handler) {
          host.pool.check_alert(make_alert(), ClaimMatching::Exact,
                                {handler, [&](const Filter&) { has_filter = true; }},
                                CheckAttempt{});
        });
        if (result.verdict != expected)
          throw std::runtime_error("wrong verdict: " + result.description);
        host.run_until([&] { return has_filter || expected != Verdict::Verified; });
      }
    }
    print_costs(name, round_count * hosts_.size());
  }

 private:
  void print_costs(std::string_view name, std::size_t job_count) {
    const auto divisor = static_cast<double>(job_count);
    fmt::print(
        "{:8} latency_ms={:6.2f} cpu_ms={:6.2f} page_faults={:5.0f} context_switches={:4.0f}", name,
        to_milliseconds(get_current_time() - start_time_) / divisor,
        cpu_nanoseconds_.take_count() / 1e6 / divisor, page_faults_.take_count() / divisor,
        context_switches_.take_count() / divisor);
    std::ignore = wait_until([] { return false; }, kSettleDuration);
    fmt::print(" deferred_cpu_ms={:6.2f}\n", cpu_nanoseconds_.take_count() / 1e6 / divisor);
    page_faults_.take_count();
    context_switches_.take_count();
    start_time_ = get_current_time();
  }

  DescendantCounter cpu_nanoseconds_{PERF_COUNT_SW_TASK_CLOCK};
  DescendantCounter page_faults_{PERF_COUNT_SW_PAGE_FAULTS};
  DescendantCounter context_switches_{PERF_COUNT_SW_CONTEXT_SWITCHES};
  TimePoint start_time_ = get_current_time();
  std::list<PoolFixture> hosts_;
};

void run_benchmark(const std::vector<std::string>& arguments) {
  const std::vector<ToyAlert> toys = list_toy_alerts();
  const auto toy =
      arguments.size() > 1 ? std::ranges::find(toys, arguments[1], &ToyAlert::name) : toys.begin();
  if (toy == toys.end()) throw std::runtime_error("unknown toy=" + arguments[1]);
  WorkerPoolOptions options = toy->make_options();
  if (arguments.size() > 2) options.worker_command = {arguments[2]};

  CostBenchmark benchmark(options, arguments.empty() ? 32 : std::stoul(arguments[0]));
  benchmark.measure_checks("valid", 1, Verdict::Verified, [&] { return toy->alert; });
  if (toy->program != "freightd") return;
  // Like the drill's forgeries: a benign session and then a legal label request.
  scenario::SeededRandom random(1, "forgeries");
  benchmark.measure_checks("forged", kRoundCount, Verdict::Refuted, [&] {
    drill::Exchanges exchanges = drill::generate_benign_session(random);
    exchanges.push_back({freight::encode_request('L', freight::encode_field('N', "12345678"))});
    Alert alert = drill::make_alert({std::move(exchanges), {0, 0, 4}});
    alert.service = options.service;
    return alert;
  });
  benchmark.measure_checks("hanging", kRoundCount, Verdict::Inconclusive,
                           [] { return make_forged_alert(freight::build_hang_request()); });
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  try {
    tocsin::run_benchmark({arguments + 1, arguments + argument_count});
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "check-cost-benchmark [WORKER_COUNT [TOY [WORKER_PROGRAM]]]: {}\n",
               error.what());
    return 1;
  }
}
