// Measures what one call of a checked function costs with each template, for checks inside the
// process and for breakpoints, and how long an update and a screening hit take.
#include "benchmarks/measurement.h"
#include "tests/execution_filter/checked_process.h"

namespace tocsin {
namespace {

std::int64_t measure_call_nanoseconds(CheckedProcess& process, const std::string& command,
                                      std::size_t length) {
  std::array<std::int64_t, 6> samples{};
  std::int64_t call_count = 10;
  for (std::int64_t& sample : samples) {
    Bytes text = fmt::format("{} {} ", command, call_count);
    text.resize(length, 'x');
    sample = process.run_command("time_command", text).value();
    call_count = 1 + 20'000'000 / std::max<std::int64_t>(sample, 1);
  }
  std::ranges::sort(samples);
  return samples[2];
}

void measure_calls(const std::string& region, const std::string& writer, const std::string& command,
                   std::size_t length, bool has_large_heap = false) {
  fmt::print("{:5} {:7} {:17} {:4} bytes{}:", region, writer, command, length,
             has_large_heap ? ", 60 MB heap" : "");
  for (const auto& [name, mode, entry] :
       {std::tuple("live", EnforcementMode::Live, HookEntry::Jump),
        std::tuple("screening", EnforcementMode::Screening, HookEntry::Jump),
        std::tuple("live_breakpoints", EnforcementMode::Live, HookEntry::Breakpoint)}) {
    CheckedProcess process("o2", mode, entry);
    if (has_large_heap) process.run_command("grow_heap", "");
    if (std::string_view(name) == "live") {
      fmt::print(" unchecked_ns={}", measure_call_nanoseconds(process, command, length));
    }
    process.set_checks(process.make_overflow_checks(region, writer));
    fmt::print(" {}_ns={}", name, measure_call_nanoseconds(process, command, length));
  }
  fmt::print("\n");
}

void measure_updates(int thread_count) {
  std::vector<double> update_samples;
  std::vector<double> hit_samples;
  for (int round = 0; round < 21; ++round) {
    CheckedProcess process("o2", EnforcementMode::Screening);
    std::vector<FixtureClient> clients;
    while (std::ssize(clients) < thread_count) {
      process.run_client(
          [&] { return clients.emplace_back(process.get_endpoint()).run_command("recurse", "a"); });
    }
    const auto checks = process.make_overflow_checks("stack", "sprintf");
    update_samples.push_back(measure_milliseconds([&] { process.set_checks(checks); }));
    const auto send_overflow = [&] {
      process.get_client().run_command("stack_sprintf", Bytes(999, 'A'));
    };
    hit_samples.push_back(process.run_client([&] {
      send_overflow();
      return measure_milliseconds(send_overflow);
    }));
  }
  print_distribution(fmt::format("first update with {} threads, ms", thread_count), update_samples);
  print_distribution("request with a skipped write, ms", hit_samples);
}

}  // namespace
}  // namespace tocsin

int main() {
  for (const std::string region : {"stack", "heap"}) {
    for (const char* const writer : {"memcpy", "sprintf", "loop"}) {
      tocsin::measure_calls(region, writer, region + "_" + writer, 190);
    }
    tocsin::measure_calls(region, "decoder", "use_large_buffers", 8000);
  }
  tocsin::measure_calls("heap", "zlib", "use_large_buffers", 8000);
  tocsin::measure_calls("heap", "helper", "use_large_buffers", 8000, /*has_large_heap=*/true);
  for (const int thread_count : {1, 200}) tocsin::measure_updates(thread_count);
}
