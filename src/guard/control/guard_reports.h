#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/digest.h"
#include "common/endpoint.h"
#include "common/time.h"

// What the guard reports to the agent.
namespace tocsin {

// The gate of one service, as it applies to a client outside exempt_networks.
enum class GateState : std::uint8_t {
  Starting,    // The agent has not yet supplied filters and a back end. Exempt clients wait too.
  Open,        // The lease is valid.
  Overridden,  // No lease, but an operator has opened the gate.
  Screening,   // No lease; every frame is screened.
  Holding,     // No lease; input waits.
};

// Totals since the guard started to serve the service.
struct GuardCounters {
  std::uint64_t session_count = 0;         // TCP connections or UDP flows.
  std::uint64_t denied_count = 0;          // Outside `allow`, or with a bad PROXY header.
  std::uint64_t frame_count = 0;           // Forwarded frames.
  std::uint64_t input_bytes = 0;           // Client to service.
  std::uint64_t output_bytes = 0;          // Service to client.
  std::uint64_t blocked_count = 0;         // By a filter or by a screening proof.
  std::uint64_t screened_frame_count = 0;  // Forwarded frames that waited for a verdict.
  std::uint64_t screening_count = 0;       // Screening requests; one can cover many frames.
  std::uint64_t inconclusive_count = 0;
  std::uint64_t held_count = 0;  // Waits for the gate.
  std::uint64_t hold_timeout_count = 0;
  std::uint64_t dropped_datagram_count = 0;  // Other than blocked or denied.
  std::uint64_t connect_failure_count = 0;
  std::uint64_t tls_failure_count = 0;   // Clients that did not complete their handshake.
  std::uint64_t accept_pause_count = 0;  // At max_connection_count or the descriptor limit.
  // Frames that observe mode forwarded.
  std::uint64_t would_block_count = 0;
  std::uint64_t would_screen_count = 0;
  std::uint64_t would_hold_count = 0;
  std::uint64_t unscreened_frame_count = 0;  // Forwarded under execution filters alone.
  std::uint64_t shed_count = 0;              // Input that could be neither screened nor forwarded.
  std::uint64_t diverged_count = 0;  // Exchanges that the shared replica answered differently.
  // The kernel data path.
  std::uint64_t capture_gap_count = 0;        // Sessions that were rebuilt with missing input.
  std::uint64_t backstop_drop_count = 0;      // Packets that had to wait, and were not queued.
  std::uint64_t queue_overflow_count = 0;     // Each stands for one or more dropped packets.
  std::uint64_t conflict_count = 0;           // Connections reset for contradictory segments.
  std::uint64_t decrypted_session_count = 0;  // TLS sessions that were rebuilt with their secrets.
  std::uint64_t missing_secret_count = 0;     // Recent ones for which the library exported none.
  std::uint64_t lost_input_count = 0;  // Connections that the service closed before their input.
};

struct GuardCounterField {
  std::string_view name;
  std::uint64_t GuardCounters::*member;
};

// Every counter, for status output, metrics and the wire format.
inline constexpr auto kGuardCounterFields = std::to_array<GuardCounterField>({
    {"session_count", &GuardCounters::session_count},
    {"denied_count", &GuardCounters::denied_count},
    {"frame_count", &GuardCounters::frame_count},
    {"input_bytes", &GuardCounters::input_bytes},
    {"output_bytes", &GuardCounters::output_bytes},
    {"blocked_count", &GuardCounters::blocked_count},
    {"screened_frame_count", &GuardCounters::screened_frame_count},
    {"screening_count", &GuardCounters::screening_count},
    {"inconclusive_count", &GuardCounters::inconclusive_count},
    {"held_count", &GuardCounters::held_count},
    {"hold_timeout_count", &GuardCounters::hold_timeout_count},
    {"dropped_datagram_count", &GuardCounters::dropped_datagram_count},
    {"connect_failure_count", &GuardCounters::connect_failure_count},
    {"accept_pause_count", &GuardCounters::accept_pause_count},
    {"tls_failure_count", &GuardCounters::tls_failure_count},
    {"would_block_count", &GuardCounters::would_block_count},
    {"would_screen_count", &GuardCounters::would_screen_count},
    {"would_hold_count", &GuardCounters::would_hold_count},
    {"unscreened_frame_count", &GuardCounters::unscreened_frame_count},
    {"shed_count", &GuardCounters::shed_count},
    {"diverged_count", &GuardCounters::diverged_count},
    {"capture_gap_count", &GuardCounters::capture_gap_count},
    {"backstop_drop_count", &GuardCounters::backstop_drop_count},
    {"queue_overflow_count", &GuardCounters::queue_overflow_count},
    {"conflict_count", &GuardCounters::conflict_count},
    {"decrypted_session_count", &GuardCounters::decrypted_session_count},
    {"missing_secret_count", &GuardCounters::missing_secret_count},
    {"lost_input_count", &GuardCounters::lost_input_count},
});

struct GuardServiceStatus {
  std::string name;
  GateState gate = GateState::Starting;
  bool has_backend = false;
  std::string version = TOCSIN_VERSION;  // Of the guard. Empty before 0.6.0.
  std::string listen_error;  // The public port cannot be opened, or the hooks are not in place.
  std::uint64_t open_session_count = 0;
  std::uint64_t waiting_session_count = 0;    // For the gate or the back end.
  std::uint64_t screening_session_count = 0;  // Queued or being screened.
  std::uint64_t session_log_bytes = 0;
  GuardCounters counters;
  std::uint64_t screener_count = 0;
  bool has_screener_failed = false;
  double divergent_share = 0;  // Of the recent exchanges in the shared replica.
  std::vector<std::string> screening_warnings;
};

inline constexpr std::size_t kMaxBlockSampleBytes = 512;

// One blocked frame.
struct BlockEvent {
  BugId bug_id;
  Endpoint client;
  std::int64_t time_unix_ns = 0;
  Bytes sample;                        // The first kMaxBlockSampleBytes of the frame.
  bool is_screened = false;            // The proof came from screening, not from a specific filter.
  bool is_forwarded = false;           // Observe mode: the frame reached the live service.
  std::uint64_t suppressed_count = 0;  // Earlier ones of this bug and client, over the rate limit.
};

struct ClientHitCount {
  std::string address;
  std::uint64_t hit_count = 0;
};

// The frames blocked for one bug since the guard started.
struct FilterHits {
  BugId bug_id;
  std::uint64_t hit_count = 0;
  std::int64_t first_hit_unix_ns = 0;
  std::vector<ClientHitCount> clients;  // The 64 most recent, latest first.
  std::vector<BlockEvent> samples;      // The 4 most recent, latest first.
};

[[nodiscard]] constexpr std::string_view to_string(GateState state) {
  constexpr std::array kNames = {"starting", "open", "overridden", "screening", "holding"};
  return kNames.at(static_cast<std::size_t>(state));
}

}  // namespace tocsin
