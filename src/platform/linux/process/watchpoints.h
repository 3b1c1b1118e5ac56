#pragma once

#include <bitset>
#include <cstdint>
#include <span>

#include "platform/linux/process/ptrace.h"

// The x86 debug registers of a stopped tracee. A new task does not inherit them.
namespace tocsin {

inline constexpr std::size_t kWatchpointCount = 4;

// Raises SIGTRAP after each instruction that stores to one of the aligned 8-byte words. Stores by
// the kernel are not reported. No addresses clear the watchpoints.
[[nodiscard]] Result<> set_write_watchpoints(int task_id, std::span<const std::uint64_t> addresses);

// Allocates a disabled watchpoint. The first one on a host enables the kernel's perf hooks, which
// waits for an RCU grace period, so it should exist before a check needs one.
void reserve_watchpoint(int task_id);

// Replaces the watchpoints. Raises SIGTRAP before an instruction at one of the addresses runs.
[[nodiscard]] Result<> set_hardware_breakpoints(int task_id,
                                                std::span<const std::uint64_t> addresses);

// Bit i is set if the event reports a hit of addresses[i].
[[nodiscard]] std::bitset<kWatchpointCount> read_watchpoint_hits(const TaskEvent& event);

}  // namespace tocsin
