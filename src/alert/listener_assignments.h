#pragma once

#include <cstdint>
#include <vector>

#include "common/replay_script.h"

// Each host numbers its own ports, so a listener_index of an alert says only which of its
// connections share a port. Any listener of this host can be the origin's.
namespace tocsin {

inline constexpr std::size_t kMaxListenerAssignmentCount = 64;

// The listener_index of each connection of a script.
using ListenerIndices = std::vector<std::uint8_t>;

struct ListenerAssignments {
  std::vector<ListenerIndices> entries;  // The script's own comes first, and then the nearest.
  bool is_complete = true;               // False if there are over kMaxListenerAssignmentCount.
};

[[nodiscard]] ListenerAssignments list_listener_assignments(const ScriptLayout& layout,
                                                            std::size_t listener_count);
[[nodiscard]] ReplayScript assign_listeners(ReplayScript script, const ListenerIndices& indices);

}  // namespace tocsin
