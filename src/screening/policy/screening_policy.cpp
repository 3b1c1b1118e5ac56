#include "screening/policy/screening_policy.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace tocsin {
namespace {

// By InputPriority.
constexpr std::array<std::uint32_t, 3> kQueueWeights = {4, 2, 1};

bool is_skipped(InputPriority priority, SkipLevel level) {
  return static_cast<int>(priority) < static_cast<int>(level);
}

}  // namespace

void ScreeningPolicy::record_input(const asio::ip::address& client, TimePoint current_time) {
  // During a grace period the input may be a flood's. An operator who lets Known addresses always
  // skip has accepted a weaker test.
  const AddressClass address_class =
      current_time < grace_deadline_ && settings.min_level == SkipLevel::None
          ? addresses_.classify_address(client, current_time)
          : addresses_.record_input(client, current_time,
                                    settings.min_level == SkipLevel::None
                                        ? AddressTable::kMinKnownInputCount
                                        : AddressTable::kMinFrequentInputCount);
  if (address_class <= AddressClass::New) contention_deadline_ = current_time + kContentionDuration;
}

std::optional<InputPriority> ScreeningPolicy::get_priority(const InputOrigin& origin,
                                                           TimePoint current_time) const {
  const AddressClass address_class = addresses_.classify_address(origin.client, current_time);
  if (address_class > AddressClass::New) return std::nullopt;
  if (address_class == AddressClass::New) return InputPriority::NewAddress;
  return origin.is_established ? InputPriority::EstablishedConnection
                               : InputPriority::NewConnection;
}

SkipLevel ScreeningPolicy::get_skip_level(TimePoint current_time) const {
  if (!settings.may_skip) return SkipLevel::None;
  if (outage_time_ && current_time - *outage_time_ >= kMinOutageDuration) return SkipLevel::All;
  std::size_t level = accounts_.size();
  while (level > 0 && accounts_.at(level - 1).skip_deadline <= current_time) --level;
  if (is_attacked(InputPriority::NewConnection, current_time)) return static_cast<SkipLevel>(level);
  return std::max(static_cast<SkipLevel>(level), settings.min_level);
}

bool ScreeningPolicy::should_skip(const InputOrigin& origin, TimePoint current_time) const {
  const SkipLevel level = get_skip_level(current_time);
  if (level == SkipLevel::None) return false;
  const std::optional<InputPriority> priority = get_priority(origin, current_time);
  return priority && is_skipped(*priority, level);
}

ScreeningEntry ScreeningPolicy::make_queue_entry(std::uint64_t input_id, const InputOrigin& origin,
                                                 bool has_hit, TimePoint current_time) const {
  ScreeningEntry entry{input_id, origin.client};
  if (const std::optional<InputPriority> priority = get_priority(origin, current_time)) {
    entry.weight = kQueueWeights.at(static_cast<std::size_t>(*priority));
  } else {
    entry.lane = has_hit ? QueueLane::SuspectHit : QueueLane::Suspect;
    if (addresses_.classify_address(origin.client, current_time) == AddressClass::Attacker)
      entry.weight = 2;
  }
  if (origin.is_in_progress && !has_hit) entry.weight = 0;
  return entry;
}

bool ScreeningPolicy::is_contended(TimePoint current_time) const {
  return current_time < contention_deadline_ &&
         is_attacked(InputPriority::NewAddress, current_time) &&
         known_attack_deadline_ <= current_time;
}

void ScreeningPolicy::add_waiting_input(std::uint64_t input_id, const InputOrigin& origin,
                                        TimePoint current_time) {
  waiting_inputs_.emplace_hint(waiting_inputs_.end(), input_id, WaitingInput{origin, current_time});
}

void ScreeningPolicy::record_hit(const asio::ip::address& client, TimePoint current_time) {
  const bool is_known = addresses_.classify_address(client, current_time) == AddressClass::Known;
  start_attack(is_known ? InputPriority::EstablishedConnection : InputPriority::NewAddress,
               current_time);
  if (is_known) known_attack_deadline_ = current_time + kAttackDuration;
  addresses_.record_hit(client, current_time);
}

void ScreeningPolicy::record_exploit(const asio::ip::address& client, TimePoint current_time) {
  record_hit(client, current_time);
  addresses_.record_exploit(client, current_time);
}

void ScreeningPolicy::record_live_hit(TimePoint current_time) {
  accounts_ = {};
  start_attack(InputPriority::EstablishedConnection, current_time);
}

// An account that has exceeded kAttackBudget keeps skipping.
void ScreeningPolicy::start_attack(InputPriority min_priority, TimePoint current_time) {
  for (auto index = static_cast<std::size_t>(min_priority); index < accounts_.size(); ++index) {
    Account& account = accounts_.at(index);
    if (account.attack_deadline <= current_time) account = {};
    account.attack_deadline = current_time + kAttackDuration;
  }
}

std::vector<std::uint64_t> ScreeningPolicy::update(TimePoint current_time,
                                                   std::uint64_t input_count) {
  measure_load(current_time, input_count);
  std::vector<std::pair<std::uint64_t, InputPriority>> priorities;
  std::array<std::size_t, 3> backlog_counts{};
  for (auto next = waiting_inputs_.begin(); settings.may_skip && next != waiting_inputs_.end();) {
    const auto entry = next++;
    if (const auto priority = get_priority(entry->second.origin, current_time)) {
      priorities.emplace_back(entry->first, *priority);
      ++backlog_counts.at(static_cast<std::size_t>(*priority));
    } else {
      waiting_inputs_.erase(entry);
    }
  }
  for (auto index = static_cast<std::size_t>(get_skip_level(current_time));
       index < accounts_.size(); ++index) {
    const auto counts = std::span(backlog_counts).subspan(index);
    charge_account(index, counts.front() == 0 ? 0 : std::reduce(counts.begin(), counts.end()),
                   current_time);
  }
  update_time_ = current_time;

  const SkipLevel level = get_skip_level(current_time);
  std::vector<std::uint64_t> released_ids;
  for (const auto& [input_id, priority] : priorities) {
    if (is_skipped(priority, level) ||
        current_time - waiting_inputs_.at(input_id).start_time >= settings.max_wait) {
      released_ids.push_back(input_id);
      waiting_inputs_.erase(input_id);
    }
  }
  return released_ids;
}

void ScreeningPolicy::charge_account(std::size_t priority_index, std::size_t backlog_count,
                                     TimePoint current_time) {
  Account& account = accounts_.at(priority_index);
  const Budget& budget = current_time < std::max(account.attack_deadline, grace_deadline_)
                             ? kAttackBudget
                             : kQuietBudgets.at(priority_index);
  const Duration interval = std::min(current_time - update_time_, budget.max_debt);
  account.debt += std::min(interval, kMaxUpdateInterval) * static_cast<int>(backlog_count) -
                  std::chrono::duration_cast<Duration>(interval * budget.mean_backlog_count);
  if (account.debt <= Duration::zero()) account.debt = account.skip_period = {};
  if (account.debt <= budget.max_debt) return;
  const Duration min_period = kMinSkipPeriods.at(priority_index);
  account.skip_period =
      std::clamp(2 * account.skip_period, min_period, kMaxSkipPeriodFactor * min_period);
  account.skip_deadline = current_time + account.skip_period;
  account.debt = kQuietBudgets.at(priority_index).max_debt - kProbeCredit;
}

void ScreeningPolicy::measure_load(TimePoint current_time, std::uint64_t input_count) {
  const bool is_skipping = std::ranges::any_of(
      accounts_, [&](const Account& account) { return current_time < account.skip_deadline; });
  const std::chrono::duration<double> interval = current_time - interval_start_time_;
  if (is_skipping && interval < kLoadInterval) return;
  interval_start_time_ = current_time;
  const std::uint64_t count = input_count - std::exchange(interval_start_count_, input_count);
  const double rate = is_skipping ? static_cast<double>(count) / interval.count() : 0;
  max_input_rate_ = is_skipping ? std::max(max_input_rate_, rate) : 0;
  if (!is_skipping || kLoadDropFactor * rate > max_input_rate_) return;
  for (Account& account : accounts_) account = {.attack_deadline = account.attack_deadline};
}

}  // namespace tocsin
