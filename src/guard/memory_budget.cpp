#include "guard/memory_budget.h"

#include "guard/service_context.h"
#include "platform/heap.h"

namespace tocsin {
namespace {

constexpr std::size_t kMinTrimBytes = std::size_t{4} << 20;
// A service can grow faster than the agent lowers the limit. With this much, the guard is worth
// killing in its place.
constexpr std::size_t kMinOomVictimBytes = std::size_t{32} << 20;

}  // namespace

MemoryBudget::MemoryBudget(EventLoop& loop,
                           std::function<void(const ServiceVisitor&)> visit_services,
                           OomScore oom_score)
    : visit_services_(std::move(visit_services)),
      oom_score_(std::move(oom_score)),
      timer_(loop, [this] { review_usage(); }) {}

void MemoryBudget::set_limit(std::size_t limit_bytes) {
  limit_bytes_ = limit_bytes;
  timer_.start();
}

std::size_t MemoryBudget::count_used_bytes() const {
  std::size_t byte_count = 0;
  visit_services_([&](const ServiceContext& service) { byte_count += service.count_used_bytes(); });
  return byte_count;
}

void MemoryBudget::review_usage() {
  std::size_t service_count = 0;
  visit_services_([&](const ServiceContext&) { ++service_count; });
  const std::size_t total_bytes = count_used_bytes();
  visit_services_([&](ServiceContext& service) {
    const std::size_t other_bytes = total_bytes - std::min(total_bytes, service.count_used_bytes());
    service.set_memory_limit(
        std::max(limit_bytes_ / service_count, limit_bytes_ - std::min(limit_bytes_, other_bytes)));
  });
  const std::size_t used_bytes = count_used_bytes();
  peak_bytes_ = std::max({peak_bytes_, total_bytes, used_bytes});
  if (peak_bytes_ - used_bytes >= std::max(kMinTrimBytes, peak_bytes_ / 4)) {
    release_free_heap();
    peak_bytes_ = used_bytes;
  }
  oom_score_.set_raised(peak_bytes_ >= kMinOomVictimBytes);
}

}  // namespace tocsin
