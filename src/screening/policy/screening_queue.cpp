#include "screening/policy/screening_queue.h"

#include <algorithm>

namespace tocsin {

void ScreeningQueue::enqueue_entry(const ScreeningEntry& entry) {
  Lane& lane = get_lane(entry.lane);
  ClientTurns& turns = lane.clients[entry.client];
  ++turns.entry_count;
  turns.last_turn_number = std::max(turns.last_turn_number, lane.turn_number) + entry.weight;
  const Key key{entry.weight == 0 ? lane.turn_number : turns.last_turn_number, entry.screening_id};
  lane.entries.emplace(key, entry);
  positions_.try_emplace(entry.screening_id, entry.lane, key);
}

void ScreeningQueue::remove_entry(std::uint64_t screening_id) {
  const auto position = positions_.extract(screening_id);
  if (!position) return;
  Lane& lane = get_lane(position.mapped().first);
  const auto client =
      lane.clients.find(lane.entries.extract(position.mapped().second).mapped().client);
  if (--client->second.entry_count == 0) lane.clients.erase(client);
}

QueueLane ScreeningQueue::choose_lane() {
  const bool has_suspects = !get_lane(QueueLane::Suspect).entries.empty();
  const bool has_hits = !get_lane(QueueLane::SuspectHit).entries.empty();
  if (!(has_suspects || has_hits) ||
      (last_lane_ != QueueLane::Ordinary && !get_lane(QueueLane::Ordinary).entries.empty()))
    return QueueLane::Ordinary;
  const bool is_hit_turn = has_hits && (!has_suspects || last_suspect_lane_ == QueueLane::Suspect);
  return last_suspect_lane_ = is_hit_turn ? QueueLane::SuspectHit : QueueLane::Suspect;
}

std::optional<ScreeningEntry> ScreeningQueue::dequeue_entry(bool is_only_ordinary) {
  Lane& lane = get_lane(is_only_ordinary ? QueueLane::Ordinary : choose_lane());
  if (lane.entries.empty()) return std::nullopt;
  const auto [key, entry] = *lane.entries.begin();
  lane.turn_number = std::max(lane.turn_number, key.first);
  last_lane_ = entry.lane;
  remove_entry(entry.screening_id);
  return entry;
}

}  // namespace tocsin
