#include "guard/screening/kernel_bypass.h"

namespace tocsin {
namespace {

// A missing Known address only has its input queued, whereas a missing attacker would skip.
constexpr Duration kMinKnownInterval = std::chrono::milliseconds(50);
// For the addresses that have left a class.
constexpr Duration kMaxPublishInterval = std::chrono::seconds(1);

}  // namespace

void KernelBypass::publish_policy(const ScreeningPolicy& policy, KernelPath& kernel,
                                  TimePoint current_time) {
  kernel.queue_connections_until(policy.is_contended(current_time) ? current_time + kBypassDuration
                                                                   : TimePoint());
  const SkipLevel level = policy.get_skip_level(current_time);
  const SkipLevel previous_level = std::exchange(level_, level);
  if (level == SkipLevel::None) {
    if (previous_level != SkipLevel::None) kernel.revoke_bypasses();
    return;
  }
  const AddressTable& addresses = policy.get_addresses();
  const auto take_change = [&](PublishedSet& set, AddressClass address_class, Duration interval) {
    const std::uint64_t count = addresses.count_additions(address_class);
    if (current_time - set.time < (count == set.addition_count ? kMaxPublishInterval : interval))
      return false;
    set = {count, current_time};
    return true;
  };
  if (take_change(attackers_, AddressClass::Attacker, {}))
    kernel.set_attackers(addresses.list_addresses(AddressClass::Attacker, current_time));
  if (take_change(known_addresses_, AddressClass::Known, kMinKnownInterval))
    kernel.set_known_addresses(addresses.list_addresses(AddressClass::Known, current_time));
  const TimePoint deadline = current_time + kBypassDuration;
  kernel.bypass_known_until(level >= SkipLevel::KnownAddresses ? deadline : TimePoint());
  kernel.bypass_all_until(level == SkipLevel::All ? deadline : TimePoint());
}

}  // namespace tocsin
