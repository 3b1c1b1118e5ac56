// Closed-loop load for echod on 127.0.0.1. Compares every byte of every reply, and prints one JSON
// object. A wrong or missing TCP reply is a fatal error; a missing datagram is counted as lost.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <list>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "guard/proxy/stream_socket.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr std::size_t kDownloadBytes = std::size_t{1} << 20;
constexpr std::size_t kPatternPeriod = 251;
constexpr std::size_t kMaxDataBytes = 65000;
constexpr Duration kTcpReplyTimeout = std::chrono::seconds(60);
constexpr Duration kUdpReplyTimeout = std::chrono::seconds(10);

struct LoadOptions {
  std::uint16_t port = 0;
  std::size_t thread_count = 3;
  std::size_t connection_count = 1;
  std::size_t min_data_bytes = 16;
  std::size_t max_data_bytes = 256;
  double seconds = 3;
  std::uint32_t seed = 1;
  bool is_udp = false;
  bool is_download = false;
  bool is_churn = false;
};

[[noreturn]] void exit_with_error(const Error& error) {
  fmt::print(stderr, "guard-load: {}\n", error.message);
  std::_Exit(1);
}

// The state of one thread.
struct LoadWorker {
  LoadWorker(const LoadOptions& load_options, std::size_t index)
      : options(load_options), generator(options.seed * options.thread_count + index) {
    for (char& byte : random_data) byte = static_cast<char>(generator());
    for (std::size_t offset = 0; offset < pattern.size(); ++offset) {
      pattern[offset] = static_cast<char>(offset % kPatternPeriod);
    }
  }

  // Short data is far more frequent than long data.
  ByteView draw_data() {
    const double fraction = std::uniform_real_distribution<>()(generator);
    const auto range = static_cast<double>(options.max_data_bytes - options.min_data_bytes + 1);
    const auto extra_bytes = static_cast<std::size_t>(fraction * fraction * fraction * range);
    return ByteView(random_data)
        .substr(generator() % kMaxDataBytes, options.min_data_bytes + extra_bytes);
  }

  const LoadOptions& options;
  std::mt19937 generator;
  Bytes random_data = Bytes(2 * kMaxDataBytes, '\0');
  Bytes pattern = Bytes(kDownloadBytes + kPatternPeriod, '\0');
  Bytes buffer = Bytes(std::size_t{256} << 10, '\0');
  EventLoop loop;
  TimePoint end_time;
  std::size_t active_count = 0;
  std::uint64_t reply_bytes = 0;
  std::vector<Duration> latencies;
};

class LoadClient {
 public:
  explicit LoadClient(LoadWorker& worker)
      : worker_(worker), socket_(worker.loop, [this] { receive_reply(); }) {
    ++worker_.active_count;
    send_request();
  }

 private:
  void send_request() {
    const LoadOptions& options = worker_.options;
    start_time_ = get_current_time();
    if (options.is_churn || !socket_.is_open()) {
      start_connect(options.is_udp ? Protocol::Udp : Protocol::Tcp,
                    {asio::ip::address_v4::loopback(), options.port})
          .and_then([this](FileDescriptor socket) { return socket_.open(std::move(socket)); })
          .or_else(exit_with_error);
    }
    const std::size_t pattern_offset = worker_.generator() % 4;
    const ByteView download = ByteView(worker_.pattern).substr(pattern_offset, kDownloadBytes);
    const ByteView data = options.is_download ? download.substr(0, 1) : worker_.draw_data();
    request_.clear();
    append_big_endian<std::uint32_t>(request_, 1 + data.size());
    request_.append(options.is_download ? "D" : "E").append(data);
    expected_ = options.is_download ? download : request_;
    socket_.send(request_);
  }

  void receive_reply() {
    socket_.flush();
    while (socket_.is_readable()) {
      const ByteView data = socket_.receive(worker_.buffer);
      if (!expected_.starts_with(data)) exit_with_error({"a reply has unexpected bytes"});
      expected_.remove_prefix(data.size());
      worker_.reply_bytes += data.size();
    }
    if (socket_.has_input_ended()) exit_with_error({"the server closed a connection"});
    if (!expected_.empty()) return;
    const TimePoint current_time = get_current_time();
    worker_.latencies.push_back(current_time - start_time_);
    if (current_time < worker_.end_time) return send_request();
    socket_.close();
    if (--worker_.active_count == 0) worker_.loop.stop();
  }

  LoadWorker& worker_;
  StreamSocket socket_;
  Bytes request_;
  ByteView expected_;  // The part of the reply that has not arrived.
  TimePoint start_time_;
};

void run_worker(LoadWorker& worker, std::size_t worker_index) {
  const LoadOptions& options = worker.options;
  std::list<LoadClient> clients;
  for (auto index = worker_index; index < options.connection_count; index += options.thread_count) {
    clients.emplace_back(worker);
  }
  EventLoop::Timer timeout(worker.loop, [&] {
    if (!options.is_udp) exit_with_error({"a reply did not arrive"});
    worker.loop.stop();
  });
  timeout.start(worker.end_time - get_current_time() +
                (options.is_udp ? kUdpReplyTimeout : kTcpReplyTimeout));
  if (!clients.empty()) worker.loop.run();
}

nlohmann::json run_load(const LoadOptions& options) {
  std::list<LoadWorker> workers;
  while (workers.size() < options.thread_count) workers.emplace_back(options, workers.size());
  const TimePoint start_time = get_current_time();
  std::list<std::jthread> threads;
  for (LoadWorker& worker : workers) {
    worker.end_time = start_time + Duration(static_cast<std::int64_t>(options.seconds * 1e9));
    threads.emplace_back(run_worker, std::ref(worker), threads.size());
  }
  threads.clear();
  const double elapsed_seconds = to_milliseconds(get_current_time() - start_time) / 1000;

  std::vector<Duration> latencies;
  std::uint64_t reply_bytes = 0;
  std::size_t lost_count = 0;
  for (const LoadWorker& worker : workers) {
    latencies.insert(latencies.end(), worker.latencies.begin(), worker.latencies.end());
    reply_bytes += worker.reply_bytes;
    lost_count += worker.active_count;
  }
  if (latencies.empty()) exit_with_error({"no reply arrived"});
  std::sort(latencies.begin(), latencies.end());
  return {{"request_count", latencies.size()},
          {"lost_count", lost_count},
          {"reply_bytes", reply_bytes},
          {"seconds", elapsed_seconds},
          {"p50_us", 1000 * to_milliseconds(latencies[latencies.size() / 2])},
          {"p99_us", 1000 * to_milliseconds(latencies[latencies.size() * 99 / 100])}};
}

}  // namespace
}  // namespace tocsin

int main(int argc, char** argv) {
  tocsin::LoadOptions options;
  CLI::App application("Closed-loop load for echod on 127.0.0.1.", "guard-load");
  application.add_option("--port", options.port)->required();
  application.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  application.add_option("--connections", options.connection_count);
  const CLI::Range data_range(std::size_t{0}, tocsin::kMaxDataBytes);
  application.add_option("--min-bytes", options.min_data_bytes)->check(data_range);
  application.add_option("--max-bytes", options.max_data_bytes)->check(data_range);
  application.add_option("--seconds", options.seconds);
  application.add_option("--seed", options.seed);
  application.add_flag("--udp", options.is_udp);
  application.add_flag("--download", options.is_download, "Request 1 MiB replies, not echoes");
  application.add_flag("--churn", options.is_churn, "Use a new connection for each request");
  CLI11_PARSE(application, argc, argv);
  options.max_data_bytes = std::max(options.max_data_bytes, options.min_data_bytes);
  fmt::print("{}\n", tocsin::run_load(options).dump());
}
