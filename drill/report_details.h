#pragma once

#include "drill/history.h"

// The parts of a report that describe a run without classifying it.
namespace tocsin::drill {

// Returns the keys hosts, sites, timeline, stages_ms, sources, alert, faults, max_per_host,
// resources, origin_count, dropped_packet_count and clock_error_ms.
[[nodiscard]] Json describe_details(const FleetHistory& history);

// Returns the host's name, site and machine, and that machine's CPU use during the flood.
[[nodiscard]] Json describe_host_location(const FleetHistory& history, std::size_t index);

void add_count(Json& object, const std::string& key, std::size_t increment = 1);

[[nodiscard]] bool is_delayed_by_fault(const HostHistory& host, UnixTime saved_time);

// The host is honest, has saved a filter for each bug and has passed the audit.
[[nodiscard]] bool is_protected(const FleetHistory& history, const HostHistory& host);

// Returns kNever if the worm was not released.
[[nodiscard]] UnixTime get_release_time(const FleetHistory& history);

// Returns JSON null if either time is kNever.
[[nodiscard]] Json encode_elapsed_ms(UnixTime start_time, UnixTime end_time);

}  // namespace tocsin::drill
