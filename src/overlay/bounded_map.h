#pragma once

#include <cstddef>
#include <unordered_map>
#include <vector>

namespace tocsin::overlay {

// A hash map of at most Capacity entries that evicts in insertion order.
template <typename Key, typename Value, std::size_t Capacity>
class BoundedMap {
 public:
  // Returns a default value for an absent key.
  [[nodiscard]] Value get_value(const Key& key) const {
    const auto entry = values_.find(key);
    return entry == values_.end() ? Value{} : entry->second;
  }

  Value& operator[](const Key& key) {
    const auto [entry, is_new] = values_.try_emplace(key);
    if (!is_new) return entry->second;
    if (keys_.size() < Capacity) {
      keys_.push_back(key);
    } else {
      values_.erase(keys_[oldest_index_]);
      keys_[oldest_index_] = key;
      oldest_index_ = (oldest_index_ + 1) % Capacity;
    }
    return entry->second;
  }

 private:
  std::unordered_map<Key, Value> values_;
  std::vector<Key> keys_;  // A ring buffer once it is full.
  std::size_t oldest_index_ = 0;
};

}  // namespace tocsin::overlay
