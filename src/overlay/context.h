#pragma once

#include <memory>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "overlay/checks/account.h"
#include "overlay/environment.h"
#include "overlay/flood/alert_log.h"
#include "overlay/hashing.h"
#include "overlay/settings.h"
#include "overlay/status.h"
#include "overlay/topology/peer_table.h"

namespace tocsin::overlay {

// The interval of pings and link maintenance.
inline constexpr Duration kRoundInterval = std::chrono::milliseconds(1500);
// Bulk data is sent only while a link has fewer unsent bytes than this.
inline constexpr std::size_t kSendWatermarkBytes = std::size_t{256} << 10;

// The cost of a message in Account::message_budget and Account::upload_budget.
[[nodiscard]] inline std::int64_t count_tokens(std::size_t byte_count) {
  return 1 + static_cast<std::int64_t>(byte_count >> 14);
}

// Returns initial * 2^exponent, up to `maximum`.
[[nodiscard]] Duration compute_backoff(Duration initial, std::uint32_t exponent, Duration maximum);

// 2 s, and four times longer after each repetition, up to 2 minutes.
[[nodiscard]] Duration compute_penalty_duration(std::uint32_t previous_count);

struct LocalService {
  ServiceBuild build;
  ServiceKeys keys;
  ServiceMask mask = 0;
  bool is_open = false;                     // Written by the lease.
  TimePoint sandbox_failure_time = kNever;  // Since when no replica can start.

  [[nodiscard]] bool has_sandbox_failure() const { return sandbox_failure_time != kNever; }
};

// The state that all components of one Node share.
struct Context {
  Settings settings;
  std::shared_ptr<const Membership> membership;
  HostIndex self;
  RandomGenerator random;
  NetworkEnvironment& network;
  HostEnvironment& host;

  TimePoint current_time;
  std::vector<LocalService> services;
  PeerTable peers;
  std::unordered_map<HostId, Account> accounts;  // At most one per enrolled host.
  PerLog<AlertLog> logs;
  Counters counters;
  // These three are written by the lease.
  bool is_lease_open = false;  // It is being extended. Single services may still be closed.
  bool is_catching_up = true;  // The lease or a service awaits peers' alerts.
  TimePoint lease_close_time = kDistantPast;  // When the lease or a service last closed.

  [[nodiscard]] HostId get_host_id(HostIndex index) const {
    return membership->get_member(index).host_id;
  }
  // These two create the entry if necessary.
  Peer& get_peer(HostIndex index);
  Account& get_account(HostId host_id);
  void expire_accounts();
  [[nodiscard]] bool is_muted(const Peer& peer) const;
  [[nodiscard]] bool is_muted(HostIndex index) const;
  // True for a chosen peer that is not muted, and whose link is down or stalled.
  [[nodiscard]] bool lacks_working_link(const Peer& peer) const;
  // True if the peer is muted, or its claims have recently been refuted.
  [[nodiscard]] bool is_throttled(const Peer& peer) const;
  // Mutes a host for compute_penalty_duration().
  void penalise_host(HostId host_id);

  // Three in four draws are of a counted host, if there is one, because in a staged roll-out most
  // others do not run. They return `self` if there is no host.
  [[nodiscard]] HostIndex draw_site_host(std::size_t site_index);
  [[nodiscard]] HostIndex draw_remote_host();
  // Among how many hosts this one assumes that its site's periodic work is shared.
  [[nodiscard]] std::size_t count_sharing_hosts() const;

  [[nodiscard]] const LocalService* find_service(std::string_view name) const;
  [[nodiscard]] bool runs_claimed_build(const Claim& claim) const;
  // Also requires working replicas.
  [[nodiscard]] bool can_prove_claim(const Claim& claim) const;
  // For a service that this host does not run, it is the state of the lease.
  [[nodiscard]] bool is_service_open(std::string_view name) const;
  // What peers are told. A host whose replicas fail needs signed records, like one of another
  // build.
  [[nodiscard]] std::vector<ServiceKeys> list_verifiable_services() const;

  // A record with its alert, unless it has left the log or the alert is unreadable.
  [[nodiscard]] std::optional<Record> load_record(LogKind log, std::uint64_t sequence);
  // Gives a record of a log its signature. A verified one is signed on first use.
  void sign_record(LogKind log, Record& record);

  void send_message(const Peer& peer, const Message& message);
  void send_encoded_message(const Peer& peer, ByteView encoding);
};

// A part of a Node with deferred work. After each event, the Node runs every component that is due.
class Component {
 public:
  explicit Component(Context& context) : context_(context) {}
  virtual ~Component() = default;

  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }
  void schedule_run(TimePoint time) { due_time_ = std::min(due_time_, time); }
  void schedule_run(Duration delay = Duration::zero()) { schedule_run(get_time() + delay); }

  // Returns whether the component was due.
  bool run_if_due() {
    if (due_time_ > get_time()) return false;
    due_time_ = kNever;
    run();
    return true;
  }

 protected:
  // Must schedule its own next run, at a time later than get_time().
  virtual void run() = 0;
  [[nodiscard]] TimePoint get_time() const { return context_.current_time; }
  // Returns whether `time` has come, and otherwise schedules a run for it.
  [[nodiscard]] bool await_time(TimePoint time) {
    if (time > get_time()) schedule_run(time);
    return time <= get_time();
  }

  Context& context_;

 private:
  TimePoint due_time_ = kNever;
};

}  // namespace tocsin::overlay
