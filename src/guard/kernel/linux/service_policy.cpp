#include "guard/kernel/linux/service_policy.h"

#include <algorithm>

#include "guard/kernel/linux/capture_rings.h"
#include "network_hooks/linux/flow_key.h"
#include "platform/clock.h"

namespace tocsin {
namespace {

static_assert(kMaxKernelNetworkCount == kNetworkListCapacity &&
              kMaxListenerCount == kPortListCapacity);

constexpr unsigned kMappedPrefixLength = 96;

MaskedNetwork to_masked_network(const IpNetwork& network) {
  const bool is_ipv4 = network.address.is_v4();
  const MappedAddress address = to_mapped_address(network.address);
  MappedAddress mask{};
  for (unsigned bit = 0; bit < network.prefix_length + (is_ipv4 ? kMappedPrefixLength : 0); ++bit)
    mask.at(bit / 8) |= 0x80U >> bit % 8;
  return std::bit_cast<MaskedNetwork>(std::array{address, mask});
}

void write_networks(const std::vector<IpNetwork>& networks, NetworkList& list) {
  const std::size_t count = std::min(networks.size(), kMaxKernelNetworkCount);
  std::ranges::transform(std::span(networks).first(count), list.networks, to_masked_network);
  store_shared(list.count, count);
}

// A directive's observe mode ends at its time even if no process runs.
__u64 get_enforce_time(const GuardServiceSettings& settings) {
  if (settings.mode == GuardMode::Enforce) return 0;
  if (settings.observe_expiry_unix_ms == 0) return UINT64_MAX;
  return to_kernel_time(
      get_current_time() +
      std::chrono::milliseconds(settings.observe_expiry_unix_ms - get_unix_time_ms()));
}

}  // namespace

void write_service_policy(const InspectionContext& context, const PortTable& ports,
                          ServicePolicy& policy) {
  const GuardServiceSettings& settings = context.settings;
  for (std::size_t index = 0; index < kPortListCapacity; ++index) {
    ServicePort entry{};
    if (index < ports.get_ports().size()) {
      const ListenerSettings& port = ports.get_ports()[index];
      entry = {port.listen.port,
               static_cast<__u8>(port.protocol == Protocol::Udp ? kIpProtocolUdp : kIpProtocolTcp),
               static_cast<__u8>(ports.has_plain_text(index))};
    }
    policy.ports[index] = entry;
  }
  write_networks(settings.allow, policy.allowed_networks);
  write_networks(settings.exempt_networks, policy.exempt_networks);
  store_shared(policy.sample_threshold, static_cast<__u64>(settings.shadow_share * 0x1p32));
  store_shared(policy.screens_without_lease, settings.gate_policy == GatePolicy::Screen);
  const Gate& gate = context.gate;
  if (!gate.has_filters) store_shared(policy.is_started, 0);
  store_shared(policy.has_filters, !context.filters.empty());
  store_shared(policy.open_deadline_ns,
               to_kernel_time(std::max(gate.lease_deadline, gate.override_deadline)));
  store_shared(policy.checked_start_ns, to_kernel_time(gate.checked_start_time));
  store_shared(policy.is_started, gate.has_filters);
  store_shared(policy.enforce_time_ns, get_enforce_time(settings));
}

}  // namespace tocsin
