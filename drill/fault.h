#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "scenario/layout.h"

namespace tocsin::drill {

enum class FaultKind : std::uint8_t {
  Partition,
  InboundPartition,
  OutboundPartition,
  FlappingPartition,
  Transit,
  Pause,
  Crash,
  EmptyDisk,
  OldDisk,
  DamagedDisk,
  FullDisk,
  FailingDisk,
  SlowDisk,
};

struct FaultType {
  std::string_view name;
  FaultKind kind;
  bool interrupts_service;  // Affected hosts may refuse or hold requests until they recover.
  bool delays_filter;       // They may be unable to save a filter until the fault ends.
};

// The event from which a fault's start or end is counted.
enum class Anchor : std::uint8_t {
  Release,    // The worm is released.
  Saved,      // The origin has saved its filter.
  Protected,  // So has every honest host that no fault delays.
};

struct FaultTime {
  Anchor anchor = Anchor::Release;
  Duration delay{};
};

struct Fault {
  std::string text;
  FaultType type;
  std::vector<std::size_t> target_hosts;
  std::vector<std::size_t> affected_hosts;  // Every host for Transit, otherwise target_hosts.
  FaultTime start;
  FaultTime end;
};

// Parses KIND:TARGET:START:END (docs/drill.md). `seed` chooses the hosts of a percentage target.
[[nodiscard]] Result<Fault> parse_fault(const std::string& text,
                                        const scenario::FleetLayout& layout, std::uint64_t seed);

}  // namespace tocsin::drill
