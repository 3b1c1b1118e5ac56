#include "guard/screening/screening_queue.h"

namespace tocsin {

void ScreeningQueue::enqueue_entry(const ScreeningEntry& entry, TimePoint current_time) {
  const auto [queue, is_new] = queues_.try_emplace(entry.client);
  const std::size_t size_class = get_size_class(entry.frame_bytes);
  queue->second.entries.emplace(size_class, entry.screening_id);
  ++entry_count_;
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
  entry_count_ -= queue.entries.erase({size_class, screening_id});
  const auto next = queue.entries.lower_bound({size_class, 0});
  queue.size_classes[size_class] = next != queue.entries.end() && next->first == size_class;
}

ScreeningQueue::Queues::iterator ScreeningQueue::find_next_queue() {
  auto next = turns_.begin();
  if (next == turns_.end()) return queues_.end();
  if (++dequeued_count_ % kFairTurnPeriod == 0) {
    for (const ExploitSimilarity similarity :
         {ExploitSimilarity::None, ExploitSimilarity::SameAddress, ExploitSimilarity::SameSize}) {
      const auto oldest = turns_.lower_bound({similarity, 0});
      if (oldest == turns_.end()) break;
      if (oldest->first.second < next->first.second) next = oldest;
    }
  }
  return queues_.find(next->second);
}

std::optional<std::uint64_t> ScreeningQueue::dequeue_entry(TimePoint current_time) {
  // A client may have become a proven attacker since it was queued.
  while (!turns_.empty()) {
    const auto [turn, client] = *turns_.begin();
    const auto queue = queues_.find(client);
    if (get_lowest_similarity(client, queue->second.size_classes, current_time) <= turn.first)
      break;
    assign_turn(queue, turn.second, current_time);
  }
  const auto next = find_next_queue();
  if (next == queues_.end()) return std::nullopt;
  ClientQueue& queue = next->second;
  const SizeClassSet exploit_classes =
      queue.size_classes & clients_.get_exploit_classes(next->first, current_time);
  const bool is_fair_turn = ++queue.dequeued_count % kFairTurnPeriod == 0;
  const bool is_exploit_class =
      exploit_classes == queue.size_classes || (is_fair_turn && exploit_classes.any());
  const SizeClassSet candidates =
      is_exploit_class ? exploit_classes : queue.size_classes & ~exploit_classes;
  std::size_t& next_size_class =
      is_exploit_class ? queue.next_exploit_class : queue.next_size_class;
  std::size_t size_class = next_size_class;
  while (!candidates[size_class]) size_class = (size_class + 1) % kSizeClassCount;
  next_size_class = (size_class + 1) % kSizeClassCount;

  const std::uint64_t screening_id = queue.entries.lower_bound({size_class, 0})->second;
  erase_entry(queue, size_class, screening_id);
  assign_turn(next, ++last_turn_number_, current_time);
  return screening_id;
}

ExploitSimilarity ScreeningQueue::get_lowest_similarity(const asio::ip::address& client,
                                                        SizeClassSet size_classes,
                                                        TimePoint current_time) const {
  const SizeClassSet exploit_classes = clients_.get_exploit_classes(client, current_time);
  if (exploit_classes.none())
    return clients_.is_clean(client, current_time) ? ExploitSimilarity::CleanClient
                                                   : ExploitSimilarity::None;
  return (size_classes & ~exploit_classes).any() ? ExploitSimilarity::SameAddress
                                                 : ExploitSimilarity::SameSize;
}

void ScreeningQueue::assign_turn(Queues::iterator queue, std::uint64_t turn_number,
                                 TimePoint current_time) {
  auto& [client, contents] = *queue;
  turns_.erase(contents.turn);
  if (contents.entries.empty()) {
    queues_.erase(queue);
    return;
  }
  contents.turn = {get_lowest_similarity(client, contents.size_classes, current_time), turn_number};
  turns_.emplace(contents.turn, client);
}

}  // namespace tocsin
