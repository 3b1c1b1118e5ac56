#include "enrolment/change_budget.h"

#include <algorithm>
#include <cmath>

#include "roster/host_record.h"

namespace tocsin {
namespace {

struct Charge {
  Duration cost;
  Duration capacity;
};

// Ten years is beyond any wait, and far from an overflow.
Duration scale_duration(Duration duration, double factor) {
  constexpr std::chrono::duration<double> kMaxCost = std::chrono::years(10);
  const std::chrono::duration<double> cost = duration * factor;
  return std::chrono::floor<std::chrono::microseconds>(std::min(cost, kMaxCost));
}

std::array<Charge, 4> list_charges(const RosterChange& change, const ChangeBudget::Terms& terms) {
  const auto& [count, period] = terms.grant.rate;
  const Duration probation = terms.grant.probation;
  const Duration tick = probation / kTicksPerProbation;
  // Halving costs one probation, in whatever steps.
  const auto counted_count = static_cast<double>(terms.counted_host_count);
  const double halving_count =
      change.lost_counted_count == 0
          ? 0
          : std::log2(
                counted_count /
                std::max(counted_count - static_cast<double>(change.lost_counted_count), 0.25));
  return {{{scale_duration(period, static_cast<double>(change.admission_count) / count), period},
           {scale_duration(period, static_cast<double>(change.removal_count) / count), period},
           {scale_duration(probation, halving_count), probation},
           {change.tick_count * tick, kTickBurstCount * tick}}};
}

bool is_counted(const Roster& roster, HostIndex index) {
  const HostRecord record = view_host_record(roster.get_record_bytes(index));
  return record.is_installed && !record.is_intermittent && roster.get_age(index) == kMatureAge;
}

// Such a host needs no probation.
bool is_listed_by_operator(const Roster& roster, HostIndex index) {
  const Supplement* const supplement = roster.get_supplement();
  const std::size_t added_count = supplement != nullptr ? supplement->record_offsets.size() : 0;
  const std::size_t first_added_index = roster.get_host_count() - added_count;
  return supplement == nullptr || index < first_added_index ||
         supplement->get_join_tick(supplement->record_offsets[index - first_added_index]) == 0;
}

}  // namespace

RosterChange compare_rosters(const Roster& current, const Roster& next) {
  RosterChange change{.removal_count = current.get_host_count(),
                      .lost_counted_count = count_counted_hosts(current)};
  // The hosts of both rosters are mostly in the same order, which saves the search.
  HostIndex expected_index = 0;
  for (HostIndex index = 0; index < next.get_host_count(); ++index) {
    const HostRecord record = view_host_record(next.get_record_bytes(index));
    const bool is_expected = expected_index < current.get_host_count() &&
                             current.get_public_key_bytes(expected_index) == record.public_key;
    const std::optional<HostIndex> previous =
        is_expected ? expected_index : current.find_host_by_prefix(record.public_key);
    const std::uint32_t previous_age = previous ? current.get_age(*previous) : 0;
    if (next.get_age(index) > previous_age && !is_listed_by_operator(next, index))
      change.tick_count = std::max(change.tick_count, next.get_age(index) - previous_age);
    if (!previous) {
      ++change.admission_count;
      continue;
    }
    expected_index = *previous + 1;
    --change.removal_count;
    if (is_counted(current, *previous) && is_counted(next, index)) --change.lost_counted_count;
    HostRecord previous_record = view_host_record(current.get_record_bytes(*previous));
    previous_record.is_installed &= record.is_installed;
    if (record != previous_record ||
        next.get_site_names()[record.site_index] != current.get_site_names()[record.site_index])
      ++change.admission_count;
  }
  return change;
}

std::size_t count_counted_hosts(const Roster& roster) {
  std::size_t count = 0;
  for (HostIndex index = 0; index < roster.get_host_count(); ++index)
    count += is_counted(roster, index) ? 1 : 0;
  return count;
}

TimePoint ChangeBudget::get_ready_time(const RosterChange& change, const Terms& terms,
                                       TimePoint offer_time) const {
  TimePoint ready_time = offer_time;
  auto full_time = full_times_.begin();
  for (const auto& [cost, capacity] : list_charges(change, terms))
    ready_time = std::max(ready_time, std::max(*full_time++, offer_time) + cost - capacity);
  return ready_time;
}

void ChangeBudget::add_change(const RosterChange& change, const Terms& terms,
                              TimePoint offer_time) {
  auto full_time = full_times_.begin();
  for (const Charge& charge : list_charges(change, terms)) {
    *full_time = std::max(*full_time, offer_time) + charge.cost;
    ++full_time;
  }
}

}  // namespace tocsin
