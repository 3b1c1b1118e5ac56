#include "guard/screening/screening_queue.h"

#include <algorithm>

namespace tocsin {

void ScreeningQueue::enqueue_entry(const ScreeningEntry& entry) {
  ClientTurns& turns = clients_[entry.client];
  ++turns.entry_count;
  turns.last_turn_number = std::max(turns.last_turn_number, turn_number_);
  // A probable exploit uses no turn, or it would delay the benign clients at its address.
  if (entry.risk <= kMaxBenignRisk) ++turns.last_turn_number;
  const Key key{std::max(entry.risk, kMaxBenignRisk), turns.last_turn_number, entry.screening_id};
  entries_.emplace(key, entry.client);
  keys_.emplace(entry.screening_id, key);
}

void ScreeningQueue::remove_entry(std::uint64_t screening_id) {
  const auto key = keys_.extract(screening_id);
  if (!key) return;
  const auto client = clients_.find(entries_.extract(key.mapped()).mapped());
  if (--client->second.entry_count == 0) clients_.erase(client);
}

std::optional<std::uint64_t> ScreeningQueue::dequeue_entry() {
  if (entries_.empty()) return std::nullopt;
  auto [risk, turn_number, screening_id] = entries_.begin()->first;
  turn_number_ = std::max(turn_number_, turn_number);
  if (++dequeued_count_ % kFairTurnPeriod == 0) screening_id = keys_.begin()->first;
  remove_entry(screening_id);
  return screening_id;
}

}  // namespace tocsin
