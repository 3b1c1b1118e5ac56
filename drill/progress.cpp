#include "drill/progress.h"

#include <iostream>

namespace tocsin::drill {

void ProgressDisplay::print_changes(const DrillContext& context) {
  constexpr std::size_t kBarWidth = 40;
  const Duration elapsed = get_unix_time() - context.release_time;
  std::size_t vulnerable_count = 0;
  std::size_t protected_count = 0;
  std::size_t infected_count = 0;
  for (const std::size_t host : context.plan.local_hosts) {
    if (context.plan.get_role(host) != scenario::Role::Vulnerable) continue;
    ++vulnerable_count;
    if (!context.get_host(host).is_honest()) {
      ++infected_count;
    } else if (!context.lacks_filter(host)) {
      ++protected_count;
    }
  }
  if (elapsed < Duration::zero() || vulnerable_count == 0) return;

  // Infected hosts fill the bar from the right, rounded up so that a single one is visible.
  std::string bar(kBarWidth * protected_count / vulnerable_count, '#');
  bar.resize(kBarWidth * (vulnerable_count - infected_count) / vulnerable_count, '.');
  bar.resize(kBarWidth, 'X');
  std::string counts =
      fmt::format("[{}] {} filtered, {} exposed, {} infected", bar, protected_count,
                  vulnerable_count - protected_count - infected_count, infected_count);
  if (counts == previous_counts_) return;
  print_progress_message(fmt::format("{:6.1f} s {}", to_milliseconds(elapsed) / 1000, counts));
  previous_counts_ = std::move(counts);
}

void print_progress_message(const std::string& message) { std::cerr << message + '\n'; }

}  // namespace tocsin::drill
