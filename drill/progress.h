#pragma once

#include <string>

#include "drill/context.h"

namespace tocsin::drill {

// Writes live progress to stderr: a line whenever the number of protected or infected hosts
// changes.
class ProgressDisplay {
 public:
  void print_changes(const DrillContext& context);

 private:
  std::string previous_counts_;
};

void print_progress_message(const std::string& message);

}  // namespace tocsin::drill
