#include "guard/screening_queue.h"

namespace tocsin {

void ScreeningQueue::enqueue_entry(std::uint64_t screening_id, const asio::ip::address& client,
                                   TimePoint current_time) {
  const auto [queue, is_new] = queues_.try_emplace(client);
  queue->second.screening_ids.insert(screening_id);
  if (is_new) assign_last_turn(client, current_time);
}

void ScreeningQueue::remove_entry(std::uint64_t screening_id, const asio::ip::address& client) {
  const auto queue = queues_.find(client);
  if (queue == queues_.end()) return;
  queue->second.screening_ids.erase(screening_id);
  if (!queue->second.screening_ids.empty()) return;
  turns_.erase(queue->second.turn);
  queues_.erase(queue);
}

std::optional<std::uint64_t> ScreeningQueue::dequeue_entry(TimePoint current_time) {
  if (turns_.empty()) return std::nullopt;
  const asio::ip::address client = turns_.begin()->second;
  const std::uint64_t screening_id = *queues_.at(client).screening_ids.begin();
  remove_entry(screening_id, client);
  assign_last_turn(client, current_time);
  return screening_id;
}

void ScreeningQueue::mark_attacker(const asio::ip::address& client, TimePoint current_time) {
  if (attacker_expiry_times_.insert_or_assign(client, current_time + kAttackerExpiry).second) {
    attacker_order_.push_back(client);
  }
  if (attacker_order_.size() > kMaxAttackerCount) {
    attacker_expiry_times_.erase(attacker_order_.front());
    attacker_order_.pop_front();
  }
  assign_last_turn(client, current_time);
}

void ScreeningQueue::assign_last_turn(const asio::ip::address& client, TimePoint current_time) {
  const auto queue = queues_.find(client);
  if (queue == queues_.end()) return;
  const auto expiry = attacker_expiry_times_.find(client);
  const bool is_attacker = expiry != attacker_expiry_times_.end() && current_time < expiry->second;
  turns_.erase(queue->second.turn);
  queue->second.turn = {is_attacker, ++last_sequence_};
  turns_.emplace(queue->second.turn, client);
}

}  // namespace tocsin
