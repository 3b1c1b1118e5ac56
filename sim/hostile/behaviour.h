#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "alert/alert.h"
#include "common/result.h"
#include "common/time.h"
#include "overlay/types.h"

namespace tocsin::hostile {

// What a hostile peer does once it is activated. Each one also withholds every true alert
// and other hosts' evidence for the lease.
enum class Behaviour : std::uint8_t {
  Silent,         // Keeps its links and sends nothing.
  Withhold,       // Answers heartbeats.
  Garble,         // Forwards corrupted alerts, also under the true ID, and invalid frames.
  Forge,          // Streams alerts that do not reproduce.
  ForgeHanging,   // Streams alerts that make the replica run until its timeout.
  ForgeRelayed,   // Streams signed forgeries that claim another build, for honest hosts to relay.
  FloodVariants,  // Streams valid variants, once it has seen an honest alert.
  Trickle,        // Answers heartbeats, while its network sends frames one byte at a time.
  Reconnect,      // Forges, and reconnects after each forgery to reset its budget.
  Lie,      // Offers alerts that it never delivers, falsifies its digest and replays evidence.
  Collude,  // Streams the same hanging alerts as every other colluder.
  ForgeUnchecked,  // Streams forgeries as unchecked alerts, for honest hosts to pass on.
  ForgeFormat,     // Streams signed alerts of an unknown version, some compressed from 1 MiB.
  ForgeStripes,    // Sends large forgeries in stripes.
  SpoilStripes,  // Collects stripes for its site, and corrupts or withholds what it should forward.
  HoardStripes,  // Also fetches a whole copy for itself, which loads the links.
  FloodLease,    // Demands statements and boosts that it does not need.
  InventDigest,  // Signs a digest of alerts that do not exist.
  InventIndex,   // Also delivers the index of those alerts, but not the alerts.
  StallAlert,    // Also defers requests for them, or trickles chunks of the largest possible alert.
};

inline constexpr Duration kTrickleByteInterval = std::chrono::milliseconds(50);

[[nodiscard]] std::string_view to_string(Behaviour behaviour);
// Parses a comma-separated list of names, or "mixed" for every behaviour before Collude.
[[nodiscard]] Result<std::vector<Behaviour>> parse_behaviours(std::string_view text);

// The inert inputs that hostile peers share.
struct AttackInputs {
  overlay::ServiceBuild target;       // The vulnerable build, which the peer also claims to run.
  std::optional<BugId> bug_id;        // If absent, it is learnt from the first alert received.
  std::vector<Alert> forged_alerts;   // Benign sessions. Must not be empty. Copies are made unique.
  std::vector<Alert> hanging_alerts;  // If empty, ForgeHanging sends forged_alerts.
  std::vector<Alert> valid_alerts;    // If empty, FloodVariants repeats the alerts it receives.
  bool signs_forgeries = false;  // Hosts that cannot check them, or forward first, then relay them.
};

}  // namespace tocsin::hostile
