#include "guard/screening/screening_queue.h"

#include <algorithm>
#include <bit>

namespace tocsin {

std::size_t ScreeningQueue::get_size_class(std::size_t frame_bytes) {
  const std::size_t width = std::bit_width(frame_bytes);
  const std::size_t half_octave = width < 2 ? width : 2 * width + (frame_bytes >> (width - 2) & 1);
  return std::min(half_octave, kSizeClassCount - 1);
}

void ScreeningQueue::enqueue_entry(const ScreeningEntry& entry, TimePoint current_time) {
  const auto [queue, is_new] = queues_.try_emplace(entry.client);
  const std::size_t size_class = get_size_class(entry.frame_bytes);
  queue->second.entries.emplace(size_class, entry.screening_id);
  queue->second.size_classes.set(size_class);
  assign_turn(queue, is_new ? ++last_turn_number_ : queue->second.turn.second, current_time);
}

void ScreeningQueue::remove_entry(const ScreeningEntry& entry, TimePoint current_time) {
  const auto queue = queues_.find(entry.client);
  if (queue == queues_.end()) return;
  erase_entry(queue->second, get_size_class(entry.frame_bytes), entry.screening_id);
  assign_turn(queue, queue->second.turn.second, current_time);
}

void ScreeningQueue::erase_entry(ClientQueue& queue, std::size_t size_class,
                                 std::uint64_t screening_id) {
  queue.entries.erase({size_class, screening_id});
  const auto next = queue.entries.lower_bound({size_class, 0});
  queue.size_classes[size_class] = next != queue.entries.end() && next->first == size_class;
}

ScreeningQueue::Queues::iterator ScreeningQueue::find_next_queue(Suspicion max_suspicion) {
  auto next = turns_.begin();
  if (next == turns_.end() || next->first.first > max_suspicion) return queues_.end();
  if (++dequeued_count_ % kFairTurnPeriod == 0) {
    for (const Suspicion suspicion : {Suspicion::SameAddress, Suspicion::SameSize}) {
      const auto oldest = turns_.lower_bound({suspicion, 0});
      if (oldest == turns_.end() || oldest->first.first > max_suspicion) break;
      if (oldest->first.second < next->first.second) next = oldest;
    }
  }
  return queues_.find(next->second);
}

std::optional<std::uint64_t> ScreeningQueue::dequeue_entry(Suspicion max_suspicion,
                                                           TimePoint current_time) {
  const auto next = find_next_queue(max_suspicion);
  if (next == queues_.end()) return std::nullopt;
  ClientQueue& queue = next->second;
  const SizeClassSet suspect_classes =
      queue.size_classes & get_exploit_classes(next->first, current_time);
  const bool is_fair_turn =
      ++queue.dequeued_count % kFairTurnPeriod == 0 && max_suspicion == Suspicion::SameSize;
  const bool is_suspect =
      suspect_classes == queue.size_classes || (is_fair_turn && suspect_classes.any());
  const SizeClassSet candidates =
      is_suspect ? suspect_classes : queue.size_classes & ~suspect_classes;
  std::size_t& next_size_class = is_suspect ? queue.next_suspect_class : queue.next_size_class;
  std::size_t size_class = next_size_class;
  while (!candidates[size_class]) size_class = (size_class + 1) % kSizeClassCount;
  next_size_class = (size_class + 1) % kSizeClassCount;

  const std::uint64_t screening_id = queue.entries.lower_bound({size_class, 0})->second;
  erase_entry(queue, size_class, screening_id);
  assign_turn(next, ++last_turn_number_, current_time);
  return screening_id;
}

void ScreeningQueue::mark_attacker(const asio::ip::address& client, std::size_t frame_bytes,
                                   TimePoint current_time) {
  const Attacker attacker{
      current_time + kAttackerExpiry,
      get_exploit_classes(client, current_time).set(get_size_class(frame_bytes))};
  if (attackers_.insert_or_assign(client, attacker).second) attacker_order_.push_back(client);
  if (attacker_order_.size() > kMaxAttackerCount) {
    attackers_.erase(attacker_order_.front());
    attacker_order_.pop_front();
  }
  const auto queue = queues_.find(client);
  if (queue != queues_.end()) assign_turn(queue, queue->second.turn.second, current_time);
}

ScreeningQueue::SizeClassSet ScreeningQueue::get_exploit_classes(const asio::ip::address& client,
                                                                 TimePoint current_time) const {
  const auto attacker = attackers_.find(client);
  const bool is_marked =
      attacker != attackers_.end() && current_time < attacker->second.expiry_time;
  return is_marked ? attacker->second.size_classes : SizeClassSet();
}

Suspicion ScreeningQueue::get_lowest_suspicion(const asio::ip::address& client,
                                               SizeClassSet size_classes,
                                               TimePoint current_time) const {
  const SizeClassSet exploit_classes = get_exploit_classes(client, current_time);
  if (exploit_classes.none()) return Suspicion::None;
  return (size_classes & ~exploit_classes).any() ? Suspicion::SameAddress : Suspicion::SameSize;
}

Suspicion ScreeningQueue::get_suspicion(const ScreeningEntry& entry, TimePoint current_time) const {
  return get_lowest_suspicion(entry.client, SizeClassSet().set(get_size_class(entry.frame_bytes)),
                              current_time);
}

void ScreeningQueue::assign_turn(Queues::iterator queue, std::uint64_t turn_number,
                                 TimePoint current_time) {
  auto& [client, contents] = *queue;
  turns_.erase(contents.turn);
  if (contents.entries.empty()) {
    queues_.erase(queue);
    return;
  }
  contents.turn = {get_lowest_suspicion(client, contents.size_classes, current_time), turn_number};
  turns_.emplace(contents.turn, client);
}

}  // namespace tocsin
