#pragma once

#include <optional>
#include <set>

#include "common/bytes.h"
#include "common/time.h"

namespace tocsin {

// The file names of the programs that the live service has tried to run. No I/O; not thread-safe.
class ExecutedPrograms {
 public:
  void add_name(Bytes name, TimePoint current_time) {
    total_bytes_ += names_.contains(name) ? 0 : name.size() + kEntryOverheadBytes;
    names_.insert(std::move(name));
    if (total_bytes_ <= kMaxTotalBytes) return;
    *this = {};
    incomplete_until_ = current_time + kRetentionTime;
  }

  // Returns std::nullopt if names of recent calls have been discarded.
  [[nodiscard]] std::optional<std::set<Bytes>> get_names(TimePoint current_time) const {
    return current_time < incomplete_until_ ? std::nullopt : std::optional(names_);
  }

 private:
  static constexpr std::size_t kEntryOverheadBytes = 32;
  static constexpr std::size_t kMaxTotalBytes = std::size_t{32} << 10;
  static constexpr Duration kRetentionTime = std::chrono::minutes(2);

  std::set<Bytes> names_;
  std::size_t total_bytes_ = 0;
  TimePoint incomplete_until_ = TimePoint::min();
};

}  // namespace tocsin
