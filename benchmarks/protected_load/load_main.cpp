// toy-load: sends a toy's exported sessions to 127.0.0.1, compares every reply and prints one JSON
// object. It stops starting sessions at a count limit or when its standard input ends.
#include <CLI/CLI.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>
#include <ctime>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "drill/client.h"
#include "drill/session_files.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "scenario/seeded_random.h"

namespace tocsin::drill {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::size_t kSourceAddressCount = 2000;
constexpr std::size_t kAddressesPerSubnet = 250;
constexpr double kLongLivedShare = 0.8;
// An open-loop arrival beyond this fails at once.
constexpr std::size_t kMaxOpenSessionCount = 10'000;

struct LoadOptions {
  std::string directory;
  std::string kind;
  std::uint16_t port = 0;
  std::string source_prefix = "127.1";
  double sessions_per_second = 0;
  std::size_t concurrency = 0;
  std::size_t long_lived_count = 0;
  std::size_t max_session_count = SIZE_MAX;
  double timeout_seconds = 5;
};

Duration to_duration(double seconds) { return std::chrono::ceil<Duration>(Seconds(seconds)); }

nlohmann::json summarize_latencies(std::vector<double> latencies_ms) {
  std::sort(latencies_ms.begin(), latencies_ms.end());
  const auto get_percentile = [&](std::size_t percent) -> nlohmann::json {
    if (latencies_ms.empty()) return nullptr;
    return std::round(1000 * latencies_ms[(latencies_ms.size() - 1) * percent / 100]) / 1000;
  };
  return {{"request_count", latencies_ms.size()},
          {"median_ms", get_percentile(50)},
          {"p99_ms", get_percentile(99)},
          {"max_ms", get_percentile(100)}};
}

class LoadGenerator {
 public:
  explicit LoadGenerator(LoadOptions options)
      : options_(std::move(options)),
        protocol_(parse_protocol(read_toy_description(options_.directory))),
        random_(1, options_.kind) {
    for (Exchanges& exchanges : read_sessions(options_.directory, options_.kind))
      sessions_.push_back(std::make_shared<Exchanges>(std::move(exchanges)));
    while (idle_clients_.size() < options_.long_lived_count)
      idle_clients_.push_back(create_client());
  }

  nlohmann::json run_load() {
    standard_input_.async_wait(asio::posix::stream_descriptor::wait_read,
                               [this](std::error_code /*error*/) { stop_arrivals(); });
    start_time_ = get_current_time();
    const std::clock_t start_cpu_time = std::clock();
    const std::chrono::nanoseconds start_unix_time(get_unix_time_ns());
    if (options_.concurrency == 0) schedule_arrivals(start_time_);
    for (std::size_t index = 0; index < options_.concurrency; ++index) start_session(start_time_);
    io_context_.run();

    const double seconds = Seconds(get_current_time() - start_time_).count();
    nlohmann::json report = summarize_latencies(latencies_ms_);
    report.update(
        {{"requests_per_second", std::round(static_cast<double>(latencies_ms_.size()) / seconds)},
         {"seconds", seconds},
         {"generator_cpu_share",
          static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC / seconds},
         {"session_count", session_count_},
         {"failed_session_count", failure_offsets_ms_.size()},
         {"wrong_reply_count", wrong_reply_count_},
         {"reconnect_count", reconnect_count_},
         {"errors", error_counts_},
         {"start_unix_ms", to_milliseconds(start_unix_time)},
         {"failure_offsets_ms", failure_offsets_ms_}});
    return report;
  }

 private:
  std::shared_ptr<Client> create_client() {
    const std::size_t index = random_.draw_skewed_index(kSourceAddressCount);
    return Client::create(
        io_context_, {.protocol = protocol_,
                      .server = {"127.0.0.1", options_.port},
                      .source_address =
                          fmt::format("{}.{}.{}", options_.source_prefix,
                                      index / kAddressesPerSubnet, 1 + index % kAddressesPerSubnet),
                      .timeout = to_duration(options_.timeout_seconds)});
  }

  void stop_arrivals() {
    is_stopped_ = true;
    arrival_timer_.cancel();
    standard_input_.cancel();
  }

  // Poisson arrivals. Latency counts from the planned time, so a late generator hides no delay.
  void schedule_arrivals(TimePoint next_time) {
    for (const TimePoint current_time = get_current_time(); next_time <= current_time;
         next_time += to_duration(random_.draw_exponential(options_.sessions_per_second))) {
      start_session(next_time);
    }
    if (is_stopped_) return;
    arrival_timer_.expires_after(next_time - get_current_time());
    arrival_timer_.async_wait([this, next_time](std::error_code error) {
      if (!error) schedule_arrivals(next_time);
    });
  }

  void start_session(TimePoint planned_time) {
    if (is_stopped_) return;
    const auto& exchanges = sessions_[session_count_ % sessions_.size()];
    if (++session_count_ == options_.max_session_count) stop_arrivals();
    if (open_session_count_ == kMaxOpenSessionCount)
      return record_result(planned_time, {.error = "too many open sessions"});

    const bool is_long_lived = !idle_clients_.empty() && random_.draw_boolean(kLongLivedShare);
    const std::shared_ptr<Client> client = is_long_lived ? idle_clients_.front() : create_client();
    if (is_long_lived) idle_clients_.pop_front();
    ++open_session_count_;
    client->start_session(exchanges, [=, this](const SessionResult& result) {
      --open_session_count_;
      if (is_long_lived) idle_clients_.push_back(client);
      record_result(planned_time, result);
      if (options_.concurrency > 0) start_session(get_current_time());
    });
  }

  void record_result(TimePoint planned_time, const SessionResult& result) {
    TimePoint request_time = planned_time;
    for (const TimePoint reply_time : result.reply_times)
      latencies_ms_.push_back(
          to_milliseconds(reply_time - std::exchange(request_time, reply_time)));
    reconnect_count_ += result.has_reconnected ? 1 : 0;
    if (result.error.empty()) return;
    failure_offsets_ms_.push_back(to_milliseconds(planned_time - start_time_));
    // Only the first wrong reply is quoted.
    if (!result.has_wrong_reply || wrong_reply_count_++ == 0) ++error_counts_[result.error];
  }

  LoadOptions options_;
  Protocol protocol_;
  scenario::SeededRandom random_;
  std::vector<std::shared_ptr<const Exchanges>> sessions_;
  asio::io_context io_context_{1};
  asio::steady_timer arrival_timer_{io_context_};
  asio::posix::stream_descriptor standard_input_{io_context_, STDIN_FILENO};
  std::deque<std::shared_ptr<Client>> idle_clients_;
  bool is_stopped_ = false;
  std::size_t open_session_count_ = 0;

  TimePoint start_time_;
  std::size_t session_count_ = 0;
  std::size_t wrong_reply_count_ = 0;
  std::size_t reconnect_count_ = 0;
  std::vector<double> latencies_ms_;
  std::vector<double> failure_offsets_ms_;  // Planned start times of the failed sessions.
  std::map<std::string, std::size_t> error_counts_;
};

int run_command(int argument_count, char** arguments) {
  LoadOptions options;
  CLI::App parser("Load generator of benchmarks/protected_load");
  parser.add_option("directory", options.directory, "Written by toys/export.py")->required();
  parser.add_option("kind", options.kind, "Sends the sessions of KIND.jsonl in turn")->required();
  parser.add_option("port", options.port)->required();
  CLI::App* arrivals = parser.add_option_group("Arrivals")->require_option(1);
  arrivals->add_option("--rate", options.sessions_per_second, "Open loop: sessions per second")
      ->check(CLI::PositiveNumber);
  arrivals->add_option("--concurrency", options.concurrency, "Closed loop: open sessions")
      ->check(CLI::Range(std::size_t{1}, kMaxOpenSessionCount));
  parser.add_option("--long-lived", options.long_lived_count,
                    "Connections that carry many sessions");
  parser.add_option("--sources", options.source_prefix, "First two bytes of the source addresses");
  parser.add_option("--count", options.max_session_count, "Sessions to send");
  parser.add_option_function<std::string>(
      "--tls-group",
      [](const std::string& name) {
        if (!drill::set_tls_group(name))
          throw CLI::ValidationError("--tls-group", name + " is unknown");
      },
      "Key exchange group; default: the system's preference");
  parser.add_option("--timeout", options.timeout_seconds, "Seconds for each session");
  CLI11_PARSE(parser, argument_count, arguments);
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  LoadGenerator generator(options);
  std::cout << "started\n" << std::flush;
  std::cout << generator.run_load() << '\n';
  return 0;
}

}  // namespace
}  // namespace tocsin::drill

int main(int argument_count, char** arguments) {
  try {
    return tocsin::drill::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "toy-load: " << error.what() << '\n';
    return 1;
  }
}
