#include "loader/linux/boot_exemptions.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

#include <atomic>
#include <cstring>
#include <memory>

#include "common/time.h"
#include "network_hooks/linux/pin_layout.h"
#include "network_hooks/linux/service_memory.h"

namespace tocsin {
namespace {

static_assert(offsetof(ServiceControl, policy) == 0);

constexpr __u64 kNoAlertStartTime = TimePoint::max().time_since_epoch().count();

std::shared_ptr<ServicePolicy> map_policy(const Path& pin_directory, ServiceId service_id) {
  const Path path =
      get_layout_directory(pin_directory) / kMemoryDirectory / std::to_string(service_id);
  const FileDescriptor memory(bpf_obj_get(path.c_str()));
  void* const address =
      mmap(nullptr, sizeof(ServicePolicy), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) return nullptr;
  return {static_cast<ServicePolicy*>(address),
          [](ServicePolicy* policy) { munmap(policy, sizeof(*policy)); }};
}

Bytes encode_networks(NetworkList& list) {
  const __u64 count = std::min<__u64>(std::atomic_ref(list.count).load(), kNetworkListCapacity);
  return {reinterpret_cast<const char*>(list.networks), count * sizeof(MaskedNetwork)};
}

void decode_networks(ByteView encoding, NetworkList& list) {
  const __u64 count =
      std::min<__u64>(encoding.size() / sizeof(MaskedNetwork), kNetworkListCapacity);
  std::memcpy(list.networks, encoding.data(), count * sizeof(MaskedNetwork));
  list.count = count;
}

}  // namespace

std::optional<loader_wire::BootExemptions> read_boot_exemptions(const Path& pin_directory,
                                                                ServiceId service_id) {
  const std::shared_ptr<ServicePolicy> policy = map_policy(pin_directory, service_id);
  if (!policy || std::atomic_ref(policy->is_started).load() == 0) return std::nullopt;
  loader_wire::BootExemptions exemptions;
  if (policy->checked_start_ns != kNoAlertStartTime || policy->exempt_networks.count == 0)
    return exemptions;
  exemptions.set_exempt_networks(encode_networks(policy->exempt_networks));
  exemptions.set_allowed_networks(encode_networks(policy->allowed_networks));
  return exemptions;
}

void restore_boot_exemptions(const Path& pin_directory, ServiceId service_id,
                             const loader_wire::BootExemptions& exemptions) {
  if (exemptions.exempt_networks().empty()) return;
  const std::shared_ptr<ServicePolicy> policy = map_policy(pin_directory, service_id);
  if (!policy) return;
  decode_networks(exemptions.exempt_networks(), policy->exempt_networks);
  decode_networks(exemptions.allowed_networks(), policy->allowed_networks);
  policy->checked_start_ns = kNoAlertStartTime;
  std::atomic_ref(policy->is_started).store(1);  // The lease stays expired.
}

}  // namespace tocsin
