#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/time.h"
#include "platform/files.h"

// The operating system calls that only the drill needs.
namespace tocsin::drill {

// Moves this single-threaded process into new network and mount namespaces that have only a
// loopback interface. Without privileges it enters a user namespace too, and keeps its user ID.
[[nodiscard]] Result<> enter_private_network();

// Gives this process, but not its children, the highest nice priority if it is privileged. With an
// equal share among 1,000 busy hosts it would send its traffic late.
void raise_own_priority();

// Makes everything on the file system of `directory` durable.
[[nodiscard]] Result<> sync_file_system(const Path& directory);

// The size of this process's CPU affinity mask.
[[nodiscard]] int count_usable_cores();

// Cumulative clock ticks of all CPUs.
struct CpuTimes {
  std::uint64_t total = 0;
  std::uint64_t idle = 0;
  std::uint64_t steal = 0;
};

[[nodiscard]] CpuTimes read_cpu_times();

// Returns the value of a "FIELD: N kB" line of a /proc file in MiB, or 0 if it is unreadable.
[[nodiscard]] double read_memory_mib(const Path& path, const std::string& field);

// Returns agent_id and those of its descendants that are Tocsin programs, parents first.
[[nodiscard]] std::vector<int> list_agent_processes(int agent_id);

}  // namespace tocsin::drill
