#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/endpoint.h"
#include "common/result.h"
#include "common/session.h"
#include "common/time.h"
#include "guard/ip_network.h"
#include "tls/identity.h"

namespace tocsin {

// Limits on the held frames that one screening request adds to the retained session. Input that
// awaits its continuation is one message, and can have more frames.
inline constexpr std::size_t kMaxScreeningBatchBytes = kMaxSessionBytes / 4;
inline constexpr std::size_t kMaxScreeningBatchFrameCount = 256;
// Each batch can await a timer of the service, and a UDP sender does not wait. So the batches of a
// flow with a backlog grow up to this. Only replicas take more than kMaxScreeningBatchFrameCount.
inline constexpr std::size_t kMaxDatagramBatchFrameCount = 2048;

// Proxy: clients connect to the guard. Kernel: the service keeps its sockets, and kernel programs
// capture and hold its input (docs/data-path.md).
enum class DataPath : std::uint8_t { Proxy, Kernel };

// The most entries of exempt_networks, and of `allow`, on the kernel path.
inline constexpr std::size_t kMaxKernelNetworkCount = 64;

enum class Framing : std::uint8_t { Stream, Line, LengthPrefixed, Http, Datagram };

// Observe forwards everything, and counts what Enforce would have blocked or held.
enum class GuardMode : std::uint8_t { Enforce, Observe };

// What happens to client input without a valid lease: it waits, or is screened first.
enum class GatePolicy : std::uint8_t { Hold, Screen };

// When input may skip screening, if execution filters cover every proven bug. CleanClients serves
// known addresses at full speed. It is off by default because the first variant from such an
// address restarts the service; turn it on where CPU time matters more
// (journal/native-screening.md).
enum class ScreeningSkip : std::uint8_t { Never, Overload, CleanClients };

// How the service learns the client's address. The PROXY protocol is for TCP only.
enum class ClientAddressMode : std::uint8_t { None, ProxyV1, ProxyV2 };

// A frame is `offset + width + value + adjustment` bytes long, where `value` is the unsigned
// integer of `width` bytes at `offset`. A length that counts its own header needs
// adjustment = -(offset + width).
struct LengthPrefix {
  std::uint32_t offset = 0;
  std::uint32_t width = 4;  // 1 to 8
  bool is_big_endian = true;
  std::int32_t adjustment = 0;

  bool operator==(const LengthPrefix&) const = default;
};

// One public port of a service.
struct ListenerSettings {
  Protocol protocol = Protocol::Tcp;
  Endpoint listen;
  Framing framing = Framing::Stream;
  LengthPrefix length_prefix;
  std::uint16_t backend_port = 0;  // 0: the number of the first listener's private port.
  bool uses_tls = false;

  std::uint16_t service_port = 0;  // Only for PrivateListener.

  bool operator==(const ListenerSettings&) const = default;
};

// The guard's settings for one service. All can be reloaded; an open connection keeps the
// framing with which it was accepted.
struct GuardServiceSettings {
  std::string name;
  Protocol protocol = Protocol::Tcp;
  Endpoint listen;
  Framing framing = Framing::Stream;  // Datagram if and only if protocol is Udp.
  LengthPrefix length_prefix;

  GuardMode mode = GuardMode::Enforce;
  // If not 0, Observe comes from a directive, and becomes Enforce at this time without the agent.
  std::int64_t observe_expiry_unix_ms = 0;
  GatePolicy gate_policy = GatePolicy::Hold;
  ScreeningSkip skip_screening = ScreeningSkip::Overload;
  ClientAddressMode client_address = ClientAddressMode::None;
  std::vector<IpNetwork> exempt_networks;  // Served without a lease; filters still apply.
  std::vector<IpNetwork> allow;            // Clients that may connect; empty allows all.
  std::vector<IpNetwork> trusted_proxies;  // These, and only these, send a PROXY header.

  double shadow_share = 0.01;  // Share of sessions sampled for shadow replay, 0 to 1.

  // TCP clients beyond the limit wait in the listen backlog; a UDP flow replaces the idlest one.
  std::size_t max_connection_count = 65536;
  // A longer frame is classified and forwarded in fragments.
  std::size_t max_frame_bytes = std::size_t{64} * 1024;
  // A session beyond either limit retains its head and its tail.
  std::size_t max_session_bytes = std::size_t{512} * 1024;
  std::size_t max_session_frame_count = 256;

  // Longest wait of client input for the gate, a screening verdict or a restarting service.
  Duration hold_timeout = std::chrono::seconds(60);
  // An incomplete frame is classified and forwarded as a fragment this long after its first byte.
  Duration partial_frame_timeout = std::chrono::milliseconds(100);
  // A connection that one side has shut down is closed after this much silence.
  Duration half_close_timeout = std::chrono::seconds(60);
  Duration udp_flow_timeout = std::chrono::seconds(30);

  std::optional<tls::Identity> tls;               // The first listener uses TLS if this is set.
  std::vector<ListenerSettings> extra_listeners;  // Those from listener_index 1 on.
  // With Kernel, all ports of the service are guarded. The listeners above only select the framing
  // of theirs, and `listen` may be empty.
  DataPath data_path = DataPath::Proxy;

  [[nodiscard]] std::size_t count_listeners() const { return extra_listeners.size() + 1; }
  [[nodiscard]] ListenerSettings get_listener(std::size_t listener_index) const;
  bool operator==(const GuardServiceSettings&) const = default;
};

bool sends_proxy_header(const GuardServiceSettings& settings);

// Checks ranges and combinations. A proxy on a non-loopback address needs client_address or
// `allow`, because the service would otherwise treat every client as local.
Result<> validate_guard_settings(const GuardServiceSettings& settings);

// Configuration names. Each error lists the accepted names.
Result<Framing> parse_framing(std::string_view name);  // stream line length-prefixed http datagram
Result<DataPath> parse_data_path(std::string_view name);      // proxy kernel
Result<GuardMode> parse_guard_mode(std::string_view name);    // enforce observe
Result<GatePolicy> parse_gate_policy(std::string_view name);  // hold screen
// never overload clean-clients
Result<ScreeningSkip> parse_screening_skip(std::string_view name);
// none proxy-v1 proxy-v2
Result<ClientAddressMode> parse_client_address_mode(std::string_view name);

std::string_view to_string(DataPath data_path);
std::string_view to_string(Framing framing);
std::string_view to_string(GuardMode mode);
std::string_view to_string(GatePolicy policy);
std::string_view to_string(ScreeningSkip skip);
std::string_view to_string(ClientAddressMode mode);

}  // namespace tocsin
