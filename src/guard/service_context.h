#pragma once

#include <functional>
#include <map>
#include <random>
#include <span>

#include "guard/control/agent_channel.h"
#include "guard/inspection/block_statistics.h"
#include "guard/inspection/session_inspector.h"
#include "guard/kernel/kernel_path.h"
#include "guard/memory_budget.h"
#include "guard/proxy/route_selection.h"
#include "guard/proxy/session_capacity.h"
#include "guard/proxy/worker_threads.h"
#include "guard/screening/screening_pipeline.h"
#include "platform/event_loop.h"
#include "platform/socket_queues.h"
#include "platform/splice_pipe.h"

namespace tocsin {

class ServiceContext;

inline constexpr std::size_t kTransferBufferBytes = std::size_t{256} << 10;

// What all services of the process share.
struct GuardResources {
  EventLoop& loop;
  AgentChannel& agent;
  std::span<char> transfer_buffer;  // Its content is valid only within one event handler.
  // The most sessions that the service may have open now.
  std::function<std::size_t(const ServiceContext&)> get_session_limit;
  SplicePipe& splice_pipe;
  WorkerThreads& workers;
  MemoryBudget& memory_budget;
};

// The state of one guarded service, and what its sessions need from the process.
class ServiceContext : public InspectionContext {
 public:
  ServiceContext(const GuardResources& shared_resources, GuardServiceSettings initial_settings);

  // Starts the timer of each session that waits for the gate or the back end, oldest first.
  void wake_waiting_sessions();
  // Wakes them once the build flag is set. A supervisor can set it again without the agent.
  void watch_build_flag();

  // Call it after each change of `settings`.
  void check_observe_expiry();

  void report_block(const BugId& bug_id, const SocketAddress& client, ByteView frame,
                    bool is_screened);

  [[nodiscard]] bool draw_shadow_sample();
  void send_shadow_sample(const SessionLog& session_log, const LoggedSession& session);

  [[nodiscard]] bool is_client_allowed(const asio::ip::address& client) const;
  // Whether another TCP connection fits.
  [[nodiscard]] bool has_session_capacity() const { return capacity.has_connection_capacity(); }
  // Counts the datagrams that have overflowed a UDP socket since counted_overflows was updated.
  void count_overflows(int descriptor, std::uint32_t& counted_overflows);
  [[nodiscard]] GuardServiceStatus get_status() const;

  // An estimate of the memory that grows with the service's clients.
  [[nodiscard]] std::size_t count_used_bytes() const;
  // The limit is clamped to the next two. Below the second, each store gets a smaller bound.
  void set_memory_limit(std::size_t limit_bytes);
  [[nodiscard]] std::size_t get_memory_limit() const { return memory_limit_bytes_; }
  static constexpr std::size_t kMinMemoryLimitBytes = std::size_t{16} << 20;
  static constexpr std::size_t kMaxMemoryLimitBytes = std::size_t{512} << 20;

  const GuardResources& resources;
  KernelPath* kernel_path = nullptr;  // Null on the proxy path.
  ScreeningPipeline screening;
  FileDescriptor diagnostics_socket = open_diagnostics_socket();
  BlockStatistics blocks;
  // By the protocol and the private port of their listener.
  std::map<std::pair<Protocol, std::uint16_t>, std::vector<ServiceRoute>> routes;
  std::uint64_t route_generation = 0;  // Changes with `routes`.
  std::map<std::uint64_t, EventLoop::Timer*> waiting_sessions;
  tls::Context tls_context;  // Null without settings.tls.
  TimePoint last_block_time = TimePoint::min();
  std::string listen_error;  // Not empty while a public port cannot be opened.
  std::size_t open_session_count = 0;
  SessionCapacity capacity{*this};
  std::uint64_t backend_generation = 0;  // Changes whenever the service may have restarted.

 private:
  void send_block_event(const BlockEvent& event);
  void send_suppressed_events();
  void poll_build_flag();

  EventLoop::Timer block_timer_{resources.loop, [this] { send_suppressed_events(); }};
  EventLoop::Timer observe_timer_{resources.loop, [this] { check_observe_expiry(); }};
  EventLoop::Timer build_flag_timer_{resources.loop, [this] { poll_build_flag(); }};
  std::minstd_rand shadow_generator_;
  RateLimiter shadow_limiter_;
  std::size_t memory_limit_bytes_ = kMaxMemoryLimitBytes;
};

}  // namespace tocsin
