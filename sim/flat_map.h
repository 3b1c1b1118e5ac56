#pragma once

#include <algorithm>
#include <utility>
#include <vector>

namespace tocsin::sim {

// A subset of std::unordered_map for some dozens of entries. A lookup scans adjacent keys and reads
// one entry, which takes fewer cache misses than a chain of nodes. Changes invalidate references.
template <typename Key, typename Value>
class FlatMap {
 public:
  [[nodiscard]] auto begin() const { return entries_.begin(); }
  [[nodiscard]] auto end() const { return entries_.end(); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }

  [[nodiscard]] auto find(Key key) {
    return entries_.begin() + (std::find(keys_.begin(), keys_.end(), key) - keys_.begin());
  }

  auto try_emplace(Key key, Value value) {
    if (const auto found = find(key); found != entries_.end()) return std::pair(found, false);
    keys_.push_back(key);
    entries_.emplace_back(key, std::move(value));
    return std::pair(entries_.end() - 1, true);
  }

  Value& operator[](Key key) { return try_emplace(key, {}).first->second; }

  void erase(typename std::vector<std::pair<Key, Value>>::iterator position) {
    keys_.erase(keys_.begin() + (position - entries_.begin()));
    entries_.erase(position);
  }

  void clear() { *this = {}; }

 private:
  std::vector<Key> keys_;
  std::vector<std::pair<Key, Value>> entries_;
};

}  // namespace tocsin::sim
