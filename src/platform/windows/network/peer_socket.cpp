#include "platform/peer_socket.h"

#include "platform/windows/network/winsock.h"
// This needs <winsock2.h>.
#include <mstcpip.h>

namespace tocsin {
namespace {

constexpr DWORD kTcpInfoControlCode = _WSAIORW(IOC_VENDOR, 39);  // SIO_TCP_INFO
constexpr ULONG kSynSentState = 2;

// TCP_INFO_v0, which mingw-w64 10 lacks.
struct TcpInformation {
  ULONG state;
  ULONG segment_bytes;
  ULONG64 connection_time_ms;
  BOOLEAN has_timestamps;
  ULONG round_trip_us;
  ULONG min_round_trip_us;
  ULONG in_flight_bytes;
  ULONG congestion_window_bytes;
  ULONG send_window_bytes;
  std::array<ULONG, 12> unused_fields;
};
static_assert(sizeof(TcpInformation) == 88);

// Returns zeros if the system does not provide it.
TcpInformation read_tcp_information(NativeSocket socket) {
  DWORD version = 0;
  DWORD length = 0;
  TcpInformation information{};
  WSAIoctl(socket, kTcpInfoControlCode, &version, sizeof(version), &information,
           sizeof(information), &length, nullptr, nullptr);
  return information;
}

// A retransmission timeout reduces the congestion window to one segment (RFC 5681).
bool has_timed_out(const TcpInformation& information) {
  return information.in_flight_bytes > 0 &&
         information.congestion_window_bytes <= information.segment_bytes;
}

}  // namespace

// Windows sets retransmission timeouts for the whole system only.
void tune_peer_socket(NativeSocket descriptor) {
  set_option(static_cast<int>(descriptor), SOL_SOCKET, SO_EXCLUSIVEADDRUSE);
  set_option(static_cast<int>(descriptor), IPPROTO_TCP, TCP_NODELAY);
  tcp_keepalive keepalive{.onoff = 1, .keepalivetime = 60'000, .keepaliveinterval = 5'000};
  DWORD length = 0;
  WSAIoctl(descriptor, SIO_KEEPALIVE_VALS, &keepalive, sizeof(keepalive), nullptr, 0, &length,
           nullptr, nullptr);
}

// Windows applies the option only if its QoS policy permits that.
void set_dscp(NativeSocket descriptor, int dscp) {
  set_option(static_cast<int>(descriptor), IPPROTO_IP, IP_TOS, dscp << 2);
}

void defer_source_port_selection(NativeSocket descriptor) {
  constexpr int kPortScalabilityOption = 0x3006;  // SO_PORT_SCALABILITY
  set_option(static_cast<int>(descriptor), SOL_SOCKET, kPortScalabilityOption);
}

// Winsock gives no control over single acknowledgements.
void acknowledge_input(NativeSocket /*descriptor*/) {}

void reset_on_close_if_stalled(NativeSocket descriptor) {
  if (has_timed_out(read_tcp_information(descriptor)))
    enable_reset_on_close(static_cast<int>(descriptor));
}

bool is_tcp_stalled(NativeSocket descriptor) {
  const TcpInformation information = read_tcp_information(descriptor);
  if (information.state == 0)
    return !wait_until_writable(static_cast<int>(descriptor), Duration::zero());
  return information.state == kSynSentState || information.send_window_bytes == 0 ||
         has_timed_out(information);
}

// Options that were set before ConnectEx take effect only with this one.
void finish_peer_connect(asio::ip::tcp::socket& socket, const asio::ip::tcp& /*protocol*/,
                         std::error_code& /*error*/) {
  set_option(static_cast<int>(socket.native_handle()), SOL_SOCKET, SO_UPDATE_CONNECT_CONTEXT);
}

std::size_t count_unacknowledged_bytes(int descriptor) {
  return read_tcp_information(descriptor).in_flight_bytes;
}

}  // namespace tocsin
