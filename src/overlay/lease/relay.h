#pragma once

#include <deque>
#include <map>

#include "overlay/lease/nonce_tree.h"
#include "overlay/lease/shared_state.h"

namespace tocsin::overlay::lease {

// Fetches statements for the hosts of its cell, while this host is one of the cell's relays.
//
// In a round it calls hosts for new nonces, sends their root to the witnesses that they need, and
// hands out the answers. Relays do not coordinate, because most may be hostile: each has a fixed
// share of the cell's rounds. An urgent demand reaches all of them at once, so a delay by rank
// spreads their turns evenly.
class Relay : public Role {
 public:
  using Role::Role;

  // Required at start, and after the committees change.
  void reset_rounds();
  void update_hosts(const HostMapping& mapping);
  // Required when the lease closes. A hostile host may have timed its demands to bunch the turns.
  void restart_turns() {
    turn_time_ = kNever;
    used_turn_time_ = kDistantPast;
    round_count_ = 0;
  }
  void handle_demand(HostIndex host, StatementDemand demand);
  void handle_reply(const StatementReply& reply);
  // Asks the witnesses for a boost at this relay's next turn, if one is due.
  void maintain_boost();
  [[nodiscard]] std::size_t get_demand_count() const { return demands_.size(); }

 private:
  struct Demand {
    StatementDemand content;  // Its tags are sorted.
    TimePoint arrival_time;
    bool is_called = false;
  };
  struct Round {
    TimePoint start_time;
    bool is_refresh = false;
    std::vector<std::pair<HostIndex, StatementDemand>> demands;  // In the order of the leaves.
    NonceTree tree;
    std::map<std::uint32_t, HostIndex> pending_witnesses;  // By cookie.
    std::vector<StatementBatch::Entry> undelivered_entries;
    // The first batch_size of those have been sent to the hosts before next_leaf_index.
    std::size_t batch_size = 0;
    std::size_t next_leaf_index = 0;
    TimePoint delivery_time = kNever;
  };

  void run() override;
  void schedule_turn();
  void take_turn();
  void start_periodic_round();
  void send_requests();
  // Returns how many requests the witness's budget allows now, up to `max_count`.
  [[nodiscard]] std::size_t take_requests(WitnessEntry& entry, RequestRate rate,
                                          Duration sweep_interval, std::size_t max_count);
  // Whether this round has the cell's next request to the witness.
  [[nodiscard]] bool is_request_scheduled(const WitnessEntry& entry) const;
  [[nodiscard]] std::vector<RequestRate> select_request_rates() const;  // By CellIndex.
  // The time in which this relay's rounds visit each of `witnesses`. It limits the request credit.
  [[nodiscard]] Duration estimate_sweep_interval(std::span<WitnessEntry* const> witnesses,
                                                 std::span<const RequestRate> rates) const;
  void schedule_delivery(Round& round);
  void deliver_statements(Round& round);
  [[nodiscard]] bool is_boost_due() const;
  void send_boost_requests();
  // The interval of one relay's share of what the cell does every `cell_interval`.
  [[nodiscard]] Duration scale_interval(Duration cell_interval) const;

  std::map<HostIndex, Demand> demands_;
  std::deque<Round> rounds_;
  std::uint64_t cookie_count_ = 0;
  std::size_t round_count_ = 0;     // Since the closure.
  std::size_t witness_cursor_ = 0;  // The next round starts at this index of the table.

  TimePoint turn_time_ = kNever;
  TimePoint used_turn_time_ = kDistantPast;
  TimePoint urgent_demand_time_ = kDistantPast;
  RateLimiter courtesy_limiter_;  // Turns that only other hosts need.
  TimePoint periodic_round_time_ = kNever;
  TimePoint boost_time_ = kDistantPast;
  std::size_t boost_cursor_ = 0;
  std::size_t unsent_boost_count_ = 0;
  TimePoint first_boost_time_ = kDistantPast;  // Of the current series.

  // While hosts answer a call:
  TimePoint request_time_ = kNever;
  std::size_t awaited_count_ = 0;
  bool is_periodic_ = false;
  bool is_refresh_ = false;
  std::size_t request_budget_ = 0;
};

}  // namespace tocsin::overlay::lease
