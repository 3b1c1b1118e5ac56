#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "screening/policy/address_table.h"
#include "screening/policy/screening_queue.h"

namespace tocsin {

// Of input that may skip screening, lowest first. A worm uses a new connection, and usually an
// address that the service has not seen.
enum class InputPriority : std::uint8_t { EstablishedConnection, NewConnection, NewAddress };

// Level i lets the lowest i priorities pass unscreened.
enum class SkipLevel : std::uint8_t { None, EstablishedConnections, KnownAddresses, All };

struct InputOrigin {
  asio::ip::address client;
  bool is_established = false;  // Its connection is longer than a worm's.
  bool is_in_progress = false;  // It continues a short session that a replica is following.
};

// Decides which input of one service waits for a verdict, and in which order. No I/O; not
// thread-safe. It is the same for both data paths.
//
// The budget is waiting time, summed over inputs. That bounds both the added latency and the CPU
// time, since a replica runs an input only while the input waits. Each priority has an account,
// which is charged for all waits of that and higher priorities while some input of its own waits,
// and is repaid at a constant rate.
// An account that exceeds its limit skips for a period, and then screens again with little credit.
// So a light load is screened whole, and a saturating one for a few milliseconds in each period.
//
// Invariants:
// 1. The policy has two outcomes: input waits, or it passes unscreened. It never blocks or resets
//    anything; only a proof does (P6).
// 2. Input passes unscreened only while Settings::may_skip holds.
// 3. The input of Suspect and Attacker addresses always waits, and is charged to no account. While
//    others wait, it gets at most half of the turns (ScreeningQueue).
// 4. A priority skips only if all lower ones do. Addresses share the turns of a priority equally,
//    and no load of Known addresses makes a New one skip unless it delays that one.
//    Short sessions that are in progress go first. Otherwise a backlog would open ever more of
//    them, each with a worker in the service and one in the replica, and complete none.
// 5. A restart costs more than a wait, so a hit gives kAttackBudget to the priority NewAddress. A
//    hit from a Known address, or in the live service, gives it to all.
// 6. Input that may skip waits for at most Settings::max_wait.
class ScreeningPolicy {
 public:
  struct Settings {
    // Execution filters cover every proven bug, and the operator allows skipping.
    bool may_skip = true;
    SkipLevel min_level = SkipLevel::None;  // Unless the priorities below it are attacked.
    Duration max_wait = std::chrono::seconds(30);
  };

  struct Budget {
    double mean_backlog_count = 0;  // The rate of repayment: this many inputs can wait forever.
    Duration max_debt{};
  };

  // By priority. A client that awaits each reply can exceed only the first, however slow the host
  // is. A flood of variants must show its first hit before it has spent one.
  static constexpr std::array<Budget, 3> kQuietBudgets = {{{0.5, std::chrono::seconds(4)},
                                                           {1.5, std::chrono::seconds(8)},
                                                           {1.5, std::chrono::seconds(32)}}};
  static constexpr Budget kAttackBudget{128, std::chrono::seconds(512)};
  static constexpr Duration kAttackDuration = std::chrono::seconds(30);
  static constexpr Duration kGraceDuration = std::chrono::milliseconds(100);
  // What an account may spend after a period of skipping.
  static constexpr Duration kProbeCredit = std::chrono::milliseconds(100);
  // By priority. The period doubles until the account is repaid. A connection that has skipped must
  // replay its history, so the long ones are probed least often.
  static constexpr std::array<Duration, 3> kMinSkipPeriods = {
      std::chrono::seconds(16), std::chrono::seconds(1), std::chrono::seconds(1)};
  static constexpr int kMaxSkipPeriodFactor = 16;
  // All skipping and debt end when the input of one interval falls to an eighth of its maximum.
  static constexpr Duration kLoadInterval = std::chrono::milliseconds(250);
  static constexpr int kLoadDropFactor = 8;
  // A later update follows a pause of the whole process, which is not charged.
  static constexpr Duration kMaxUpdateInterval = std::chrono::milliseconds(50);
  static constexpr Duration kMinOutageDuration = std::chrono::milliseconds(500);
  static constexpr Duration kContentionDuration = std::chrono::seconds(2);

  // Call it for each input, before should_skip.
  void record_input(const asio::ip::address& client, TimePoint current_time);
  [[nodiscard]] bool should_skip(const InputOrigin& origin, TimePoint current_time) const;
  [[nodiscard]] ScreeningEntry make_queue_entry(std::uint64_t input_id, const InputOrigin& origin,
                                                bool has_hit, TimePoint current_time) const;

  // For input that waits, and that `update` may release. Other input is not registered.
  void add_waiting_input(std::uint64_t input_id, const InputOrigin& origin, TimePoint current_time);
  // After its verdict, or once it has caused a hit. Does nothing if it is not registered.
  void remove_waiting_input(std::uint64_t input_id) { waiting_inputs_.erase(input_id); }
  // Charges the accounts, and returns the inputs that now pass unscreened. input_count is the
  // service's total, skipped input included. Call it every few milliseconds while input is
  // registered, and within kMaxUpdateInterval while the level is not None.
  [[nodiscard]] std::vector<std::uint64_t> update(TimePoint current_time,
                                                  std::uint64_t input_count);

  // For a hit in a replica, which proves nothing yet.
  void record_hit(const asio::ip::address& client, TimePoint current_time);
  void record_exploit(const asio::ip::address& client, TimePoint current_time);
  void record_live_hit(TimePoint current_time);
  // Gives all accounts kAttackBudget for kGraceDuration. Call it while nothing
  // shows yet whether the backlog is a flood of variants.
  void extend_grace(TimePoint current_time) { grace_deadline_ = current_time + kGraceDuration; }
  // No replica can start from start_time on. The level is then All after kMinOutageDuration.
  void start_outage(TimePoint start_time) { outage_time_ = outage_time_.value_or(start_time); }
  void end_outage() { outage_time_.reset(); }

  [[nodiscard]] SkipLevel get_skip_level(TimePoint current_time) const;
  [[nodiscard]] bool is_attacked(InputPriority priority, TimePoint current_time) const {
    return current_time < get_account(priority).attack_deadline;
  }
  // Whether other clients need the capacity that Suspect and Attacker addresses use. False during a
  // flood from Known addresses, because the benign clients are then among the attackers.
  [[nodiscard]] bool is_contended(TimePoint current_time) const;
  [[nodiscard]] const AddressTable& get_addresses() const { return addresses_; }

  Settings settings;

 private:
  struct Account {
    Duration debt{};
    TimePoint attack_deadline;
    TimePoint skip_deadline;
    Duration skip_period{};  // The last one, or zero if the debt has been repaid since.
  };
  struct WaitingInput {
    InputOrigin origin;
    TimePoint start_time;
  };

  [[nodiscard]] const Account& get_account(InputPriority priority) const {
    return accounts_.at(static_cast<std::size_t>(priority));
  }
  // Nothing for a Suspect or Attacker address.
  [[nodiscard]] std::optional<InputPriority> get_priority(const InputOrigin& origin,
                                                          TimePoint current_time) const;
  void start_attack(InputPriority min_priority, TimePoint current_time);
  void charge_account(std::size_t priority_index, std::size_t backlog_count,
                      TimePoint current_time);
  void measure_load(TimePoint current_time, std::uint64_t input_count);

  AddressTable addresses_;
  std::array<Account, 3> accounts_;  // By priority.
  std::map<std::uint64_t, WaitingInput> waiting_inputs_;
  TimePoint update_time_;
  TimePoint grace_deadline_;
  TimePoint contention_deadline_;
  TimePoint known_attack_deadline_;
  std::optional<TimePoint> outage_time_;
  TimePoint interval_start_time_;
  std::uint64_t interval_start_count_ = 0;
  double max_input_rate_ = 0;  // Since the level left None.
};

}  // namespace tocsin
