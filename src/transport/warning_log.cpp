#include "transport/warning_log.h"

#include <algorithm>

namespace tocsin {
namespace {

constexpr std::size_t kMaxEntryCount = 16;
constexpr std::chrono::seconds kRateWindow{10};
constexpr std::chrono::minutes kRepeatInterval{1};
constexpr std::chrono::minutes kMaxAge{10};

}  // namespace

bool WarningLog::add_warning(const std::string& warning, TimePoint current_time) {
  const auto duplicate = std::find_if(entries_.begin(), entries_.end(),
                                      [&](const Entry& entry) { return entry.warning == warning; });
  if (duplicate != entries_.end()) {
    if (current_time - duplicate->time < kRepeatInterval) {
      return false;
    }
    entries_.erase(duplicate);
  } else if (entries_.size() == kMaxEntryCount) {
    if (current_time - entries_.front().time < kRateWindow) {
      return false;
    }
    entries_.pop_front();
  }
  entries_.push_back({warning, current_time});
  return true;
}

std::vector<std::string> WarningLog::list_recent_warnings(TimePoint current_time) const {
  std::vector<std::string> warnings;
  for (const Entry& entry : entries_) {
    if (current_time - entry.time < kMaxAge) {
      warnings.push_back(entry.warning);
    }
  }
  return warnings;
}

}  // namespace tocsin
