// The clock, the random number generator, the heap, the CPU load and signals.
#include "platform/windows/win32.h"
// These need <windows.h>.
#include <bcrypt.h>
#include <malloc.h>

#include <bit>
#include <mutex>

#include "platform/clock.h"
#include "platform/heap.h"
#include "platform/oom_score.h"
#include "platform/random.h"
#include "platform/signals.h"
#include "platform/system_load.h"

namespace tocsin {
namespace {

struct CpuTimes {
  std::uint64_t idle_ticks = 0;
  std::uint64_t total_ticks = 0;
};

CpuTimes read_cpu_times() {
  FILETIME idle_time{};
  FILETIME kernel_time{};  // Includes idle_time.
  FILETIME user_time{};
  GetSystemTimes(&idle_time, &kernel_time, &user_time);
  return {std::bit_cast<std::uint64_t>(idle_time),
          std::bit_cast<std::uint64_t>(kernel_time) + std::bit_cast<std::uint64_t>(user_time)};
}

}  // namespace

// The performance counter is common to all processes, and includes standby and hibernation.
TimePoint get_current_time() {
  LARGE_INTEGER counter;
  LARGE_INTEGER frequency;
  QueryPerformanceCounter(&counter);
  QueryPerformanceFrequency(&frequency);
  const auto [seconds, ticks] = std::lldiv(counter.QuadPart, frequency.QuadPart);
  return TimePoint(std::chrono::seconds(seconds) +
                   Duration(ticks * 1'000'000'000 / frequency.QuadPart));
}

Bytes generate_random_bytes(std::size_t length) {
  Bytes bytes(length, '\0');
  if (BCryptGenRandom(nullptr, reinterpret_cast<PUCHAR>(bytes.data()), static_cast<ULONG>(length),
                      BCRYPT_USE_SYSTEM_PREFERRED_RNG) != 0) {
    throw std::runtime_error("BCryptGenRandom failed");
  }
  return bytes;
}

// The process heap is already common to all threads, and maps each large block by itself.
void configure_compact_heap() {}

void release_free_heap() { _heapmin(); }

OomScore::OomScore() = default;

void OomScore::set_raised(bool is_raised) { is_raised_ = is_raised; }

std::size_t count_usable_cores() { return GetActiveProcessorCount(ALL_PROCESSOR_GROUPS); }

// Windows has no cheap count of runnable threads. This reports whether the processors were idle for
// under 2% of the time since the previous call.
bool is_cpu_saturated() {
  static std::mutex mutex;
  static CpuTimes last_times;
  const std::lock_guard lock(mutex);
  const CpuTimes previous_times = std::exchange(last_times, read_cpu_times());
  return 50 * (last_times.idle_ticks - previous_times.idle_ticks) <
         last_times.total_ticks - previous_times.total_ticks;
}

const int kReloadSignal = SIGBREAK;

// No write raises a signal.
void ignore_write_signals() {}

}  // namespace tocsin
