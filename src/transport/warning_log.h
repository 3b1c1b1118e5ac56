#pragma once

#include <deque>
#include <string>
#include <vector>

#include "common/time.h"

namespace tocsin {

// Keeps peers from flooding the operator's log. It admits at most 16 warnings in any ten seconds,
// and no repetition of one of the last 16 within a minute. No I/O.
class WarningLog {
 public:
  // Returns whether the warning is admitted.
  [[nodiscard]] bool add_warning(const std::string& warning, TimePoint current_time);
  // The last 16 admitted warnings that are less than ten minutes old, oldest first.
  [[nodiscard]] std::vector<std::string> list_recent_warnings(TimePoint current_time) const;

 private:
  struct Entry {
    std::string warning;
    TimePoint time;
  };
  std::deque<Entry> entries_;
};

}  // namespace tocsin
