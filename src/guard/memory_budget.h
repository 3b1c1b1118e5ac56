#pragma once

#include <functional>

#include "platform/event_loop.h"
#include "platform/oom_score.h"

namespace tocsin {

class ServiceContext;

// Divides the guard's part of the host's memory (docs/resources.md) among its services, and returns
// what they have freed to the kernel. A service may use what the others leave, and at least an
// equal share.
class MemoryBudget {
 public:
  using ServiceVisitor = std::function<void(ServiceContext&)>;

  MemoryBudget(EventLoop& loop, std::function<void(const ServiceVisitor&)> visit_services,
               OomScore oom_score);

  void set_limit(std::size_t limit_bytes);
  // Call it whenever a service's use of memory may have changed.
  void schedule_review() { timer_.start_if_idle(kReviewDelay); }

 private:
  static constexpr Duration kReviewDelay = std::chrono::milliseconds(100);

  void review_usage();
  [[nodiscard]] std::size_t count_used_bytes() const;

  std::function<void(const ServiceVisitor&)> visit_services_;
  OomScore oom_score_;
  std::size_t limit_bytes_ = SIZE_MAX;
  std::size_t peak_bytes_ = 0;  // Since the heap was last trimmed.
  EventLoop::Timer timer_;
};

}  // namespace tocsin
