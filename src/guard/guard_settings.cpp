#include "guard/guard_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

#include "common/replay_script.h"

namespace tocsin {
namespace {

using Names = std::span<const std::string_view>;

// Indexed by enumerator value.
constexpr std::array<std::string_view, 5> kFramingNames = {"stream", "line", "length-prefixed",
                                                           "http", "datagram"};
constexpr std::array<std::string_view, 2> kDataPathNames = {"proxy", "kernel"};
constexpr std::array<std::string_view, 2> kModeNames = {"enforce", "observe"};
constexpr std::array<std::string_view, 2> kPolicyNames = {"hold", "screen"};
constexpr std::array<std::string_view, 3> kSkipNames = {"never", "overload", "clean-clients"};
constexpr std::array<std::string_view, 3> kClientAddressNames = {"none", "proxy-v1", "proxy-v2"};

template <typename Enumeration>
Result<Enumeration> parse_name(std::string_view name, Names names) {
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) {
    return make_error("\"{}\" is not one of: {}", escape_bytes(name), fmt::join(names, ", "));
  }
  return static_cast<Enumeration>(match - names.begin());
}

Result<> validate_ranges(const GuardServiceSettings& settings) {
  struct Range {
    std::string_view key;
    double value;
    double minimum;
    double maximum;
  };
  const auto to_double = [](auto value) { return static_cast<double>(value); };
  const LengthPrefix& prefix = settings.length_prefix;
  const double max_timeout_ms = to_milliseconds(std::chrono::hours(24));
  const std::initializer_list<Range> ranges = {
      {"length_prefix.offset", to_double(prefix.offset), 0, 1016},
      {"length_prefix.width", to_double(prefix.width), 1, 8},
      {"length_prefix.adjustment", to_double(prefix.adjustment), -65536, 65536},
      {"shadow_share", settings.shadow_share, 0, 1},
      {"max_connection_count", to_double(settings.max_connection_count), 1, 1 << 24},
      {"max_session_bytes", to_double(settings.max_session_bytes), 4096,
       kMaxSessionBytes - kMaxScreeningBatchBytes},
      {"max_frame_bytes", to_double(settings.max_frame_bytes), 1024,
       to_double(settings.max_session_bytes / 4)},
      {"max_session_frame_count", to_double(settings.max_session_frame_count), 16,
       kMaxSessionMessageCount - kMaxScreeningBatchFrameCount},
      {"hold_timeout (ms)", to_milliseconds(settings.hold_timeout), 1, max_timeout_ms},
      {"partial_frame_timeout (ms)", to_milliseconds(settings.partial_frame_timeout), 1,
       max_timeout_ms},
      {"half_close_timeout (ms)", to_milliseconds(settings.half_close_timeout), 1, max_timeout_ms},
      {"udp_flow_timeout (ms)", to_milliseconds(settings.udp_flow_timeout), 1, max_timeout_ms}};
  for (const Range& range : ranges) {
    const bool is_in_range = range.value >= range.minimum && range.value <= range.maximum;
    if (!is_in_range) {
      return make_error("{}={} is outside the range {} to {}", range.key, range.value,
                        range.minimum, range.maximum);
    }
  }
  return {};
}

Result<> validate_listener(const GuardServiceSettings& settings, const ListenerSettings& listener) {
  const bool is_udp = listener.protocol == Protocol::Udp;
  if (is_udp != (listener.framing == Framing::Datagram)) {
    return make_error("framing=\"{}\" does not apply to protocol=\"{}\"",
                      to_string(listener.framing), to_string(listener.protocol));
  }
  if (settings.data_path == DataPath::Kernel) return {};
  if (is_udp && sends_proxy_header(settings)) {
    return make_error("client_address=\"{}\" does not apply to protocol=\"udp\"",
                      to_string(settings.client_address));
  }
  if (is_udp && !settings.trusted_proxies.empty()) {
    return make_error("trusted_proxies does not apply to protocol=\"udp\"");
  }
  // Clients behind a trusted proxy can be remote even if the listener is on loopback.
  const bool has_remote_clients =
      !is_loopback(listener.listen) || !settings.trusted_proxies.empty();
  if (has_remote_clients && settings.client_address == ClientAddressMode::None &&
      settings.allow.empty()) {
    return make_error(
        "listen=\"{}\" serves remote clients, which the service would see as local: set `allow` "
        "to the client networks, `client_address` to proxy-v1 or proxy-v2, or data_path=\"kernel\"",
        to_string(listener.listen));
  }
  return {};
}

Result<> validate_kernel_settings(const GuardServiceSettings& settings) {
  if (sends_proxy_header(settings) || !settings.trusted_proxies.empty()) {
    return make_error(
        "data_path=\"kernel\" neither adds nor reads a PROXY header: remove client_address and "
        "trusted_proxies");
  }
  const std::size_t network_count =
      std::max(settings.exempt_networks.size(), settings.allow.size());
  if (network_count > kMaxKernelNetworkCount) {
    return make_error("exempt_networks or `allow` has {} entries; data_path=\"kernel\" accepts {}",
                      network_count, kMaxKernelNetworkCount);
  }
  return {};
}

}  // namespace

ListenerSettings GuardServiceSettings::get_listener(std::size_t listener_index) const {
  if (listener_index > 0) return extra_listeners.at(listener_index - 1);
  return {protocol, listen, framing, length_prefix, 0, tls.has_value()};
}

bool sends_proxy_header(const GuardServiceSettings& settings) {
  return settings.client_address == ClientAddressMode::ProxyV1 ||
         settings.client_address == ClientAddressMode::ProxyV2;
}

Result<> validate_guard_settings(const GuardServiceSettings& settings) {
  if (settings.count_listeners() > kMaxListenerCount) {
    return make_error("listener_count={} exceeds max_listener_count={}", settings.count_listeners(),
                      kMaxListenerCount);
  }
  for (std::size_t index = 0; index < settings.count_listeners(); ++index) {
    TOCSIN_RETURN_IF_ERROR(validate_listener(settings, settings.get_listener(index)));
  }
  if (settings.data_path == DataPath::Kernel)
    TOCSIN_RETURN_IF_ERROR(validate_kernel_settings(settings));
  return validate_ranges(settings);
}

Result<Framing> parse_framing(std::string_view name) {
  return parse_name<Framing>(name, kFramingNames);
}

Result<DataPath> parse_data_path(std::string_view name) {
  return parse_name<DataPath>(name, kDataPathNames);
}

Result<GuardMode> parse_guard_mode(std::string_view name) {
  return parse_name<GuardMode>(name, kModeNames);
}

Result<GatePolicy> parse_gate_policy(std::string_view name) {
  return parse_name<GatePolicy>(name, kPolicyNames);
}

Result<ScreeningSkip> parse_screening_skip(std::string_view name) {
  return parse_name<ScreeningSkip>(name, kSkipNames);
}

Result<ClientAddressMode> parse_client_address_mode(std::string_view name) {
  return parse_name<ClientAddressMode>(name, kClientAddressNames);
}

std::string_view to_string(DataPath data_path) {
  return kDataPathNames.at(static_cast<std::size_t>(data_path));
}

std::string_view to_string(Framing framing) {
  return kFramingNames.at(static_cast<std::size_t>(framing));
}

std::string_view to_string(GuardMode mode) { return kModeNames.at(static_cast<std::size_t>(mode)); }

std::string_view to_string(GatePolicy policy) {
  return kPolicyNames.at(static_cast<std::size_t>(policy));
}

std::string_view to_string(ScreeningSkip skip) {
  return kSkipNames.at(static_cast<std::size_t>(skip));
}

std::string_view to_string(ClientAddressMode mode) {
  return kClientAddressNames.at(static_cast<std::size_t>(mode));
}

}  // namespace tocsin
