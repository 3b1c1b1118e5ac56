// Usage: flood_floor HOST_COUNT SILENT_SHARE ROUND_COUNT
// A lower bound for the main job on one machine. Processes on a random graph of loopback TCP links
// flood 1 KiB. Each forks once (a minimal check), forwards, and calls fdatasync once (a minimal
// save) on the disk of TMPDIR. There is no TLS, parsing or analysis. Silent nodes only read.
// Prints the milliseconds to the last node, one line for each round.

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <atomic>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "platform/clock.h"
#include "platform/local_socket.h"

namespace tocsin {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr std::size_t kMaxNodeCount = 4096;
constexpr std::size_t kDegree = 16;
constexpr std::size_t kMessageBytes = 1024;
constexpr unsigned kRoundTimeoutSeconds = 60;

struct SharedState {
  std::array<std::atomic<std::uint16_t>, kMaxNodeCount> ports;
  std::array<TimePoint, kMaxNodeCount> saved_times;
  std::atomic<std::size_t> ready_count;
  std::atomic<std::size_t> saved_count;
};

struct NodePlan {
  std::set<std::size_t> peers;
  bool is_silent = false;
};

// Node 0 is the origin and is never silent.
std::vector<NodePlan> plan_nodes(std::size_t node_count, std::size_t live_count) {
  std::vector<NodePlan> plans(node_count);
  std::vector<std::size_t> ring(node_count);
  std::iota(ring.begin(), ring.end(), 0);
  std::mt19937 generator(1);
  for (std::size_t ring_index = 0; ring_index < kDegree / 2; ++ring_index) {
    std::shuffle(ring.begin(), ring.end(), generator);
    for (std::size_t index = 0; index < node_count; ++index) {
      const std::size_t successor = ring[(index + 1) % node_count];
      plans[ring[index]].peers.insert(successor);
      plans[successor].peers.insert(ring[index]);
    }
  }
  for (std::size_t index = live_count; index < node_count; ++index) plans[index].is_silent = true;
  return plans;
}

FileDescriptor release_link(tcp::socket socket) {
  socket.set_option(tcp::no_delay(true));
  return FileDescriptor(socket.release());
}

FileDescriptor connect_node(asio::io_context& io_context, const SharedState& state,
                            std::size_t index) {
  while (state.ports[index] == 0) std::this_thread::sleep_for(1ms);
  tcp::socket socket(io_context);
  socket.connect({asio::ip::address_v4::loopback(), state.ports[index]});
  return release_link(std::move(socket));
}

std::vector<FileDescriptor> open_links(SharedState& state, std::size_t index,
                                       const NodePlan& plan) {
  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  state.ports[index] = acceptor.local_endpoint().port();
  std::vector<FileDescriptor> links;
  links.reserve(plan.peers.size() + 1);
  for (const std::size_t peer : plan.peers) {
    links.push_back(peer < index ? connect_node(io_context, state, peer)
                                 : release_link(acceptor.accept()));
  }
  if (index == 0) links.push_back(release_link(acceptor.accept()));  // From the driver.
  return links;
}

void save_message(const FileDescriptor& file, ByteView message) {
  if (pwrite(file.get(), message.data(), message.size(), 0) != std::ssize(message) ||
      fdatasync(file.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot save the message");
  }
}

[[noreturn]] void run_node(SharedState& state, std::size_t index, const NodePlan& plan,
                           const Path& path) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const std::vector<FileDescriptor> links = open_links(state, index, plan);
  const FileDescriptor poller(epoll_create1(0));
  for (const FileDescriptor& link : links) {
    epoll_event event{EPOLLIN, {.fd = link.get()}};
    epoll_ctl(poller.get(), EPOLL_CTL_ADD, link.get(), &event);
  }
  const FileDescriptor file(open(path.c_str(), O_CREAT | O_WRONLY, 0600));
  save_message(file, Bytes(kMessageBytes, 0));
  ++state.ready_count;
  for (char last_round = 0;;) {
    epoll_event event{};
    if (epoll_wait(poller.get(), &event, 1, -1) != 1) continue;
    const Result<Bytes> message = receive_exactly(event.data.fd, kMessageBytes);
    if (!message) std::_Exit(0);
    if (plan.is_silent || message->front() <= last_round) continue;
    last_round = message->front();
    const pid_t child_pid = fork();
    if (child_pid == 0) std::_Exit(0);
    waitpid(child_pid, nullptr, 0);
    for (const FileDescriptor& link : links) {
      if (link.get() != event.data.fd) std::ignore = send_all(link.get(), *message);
    }
    save_message(file, *message);
    state.saved_times[index] = get_current_time();
    ++state.saved_count;
  }
}

// The kernel kills the nodes when this process exits.
void measure_rounds(std::size_t node_count, std::size_t live_count, int round_count) {
  const TemporaryDirectory directory;
  auto& state = *new (mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS, -1, 0)) SharedState();
  const std::vector<NodePlan> plans = plan_nodes(node_count, live_count);
  for (std::size_t index = 0; index < node_count; ++index) {
    if (fork() == 0)
      run_node(state, index, plans[index], directory.get_path() / std::to_string(index));
  }
  alarm(kRoundTimeoutSeconds);
  asio::io_context io_context;
  const FileDescriptor origin = connect_node(io_context, state, 0);
  while (state.ready_count < node_count) std::this_thread::sleep_for(10ms);
  for (int round = 1; round <= round_count; ++round) {
    alarm(kRoundTimeoutSeconds);  // A node that misses the message fails the run.
    std::this_thread::sleep_for(400ms);
    state.saved_count = 0;
    const TimePoint start_time = get_current_time();
    std::ignore = send_all(origin.get(), Bytes(kMessageBytes, static_cast<char>(round)));
    while (state.saved_count < live_count) std::this_thread::sleep_for(1ms);
    fmt::print("{:.3f}\n", to_milliseconds(*std::max_element(state.saved_times.begin(),
                                                             state.saved_times.end()) -
                                           start_time));
  }
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  const int node_count = argument_count == 4 ? std::atoi(arguments[1]) : 0;
  if (node_count < 2 || std::cmp_greater(node_count, tocsin::kMaxNodeCount) ||
      std::atoi(arguments[3]) > 127) {
    fmt::print(stderr, "usage: flood_floor HOST_COUNT(2..4096) SILENT_SHARE ROUND_COUNT(1..127)\n");
    return 2;
  }
  tocsin::measure_rounds(node_count, node_count - std::lround(node_count * std::atof(arguments[2])),
                         std::atoi(arguments[3]));
}
