#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include "platform/files.h"
#include "platform/linux/process/procfs.h"
#include "tests/support/result_matchers.h"

namespace tocsin {

inline constexpr std::size_t kMebibyte = std::size_t{1} << 20;

// Fails the test if, during this object's lifetime, a process's resident memory grows by more than
// max_growth_mib or the process uses a minute of CPU time. Records both as properties of the test.
class ResourceCap {
 public:
  explicit ResourceCap(int max_growth_mib, int process_id = getpid())
      : max_growth_mib_(max_growth_mib), process_id_(process_id) {
    require_value(
        write_file(fmt::format("/proc/{}/clear_refs", process_id), "5"));  // Resets VmHWM.
  }
  ResourceCap(const ResourceCap&) = delete;
  ResourceCap& operator=(const ResourceCap&) = delete;

  ~ResourceCap() {
    const int growth_mib = (read_kibibytes("VmHWM") - initial_kib_) / 1024;
    const Duration cpu_time = read_process_cpu_time(process_id_) - initial_cpu_time_;
    testing::Test::RecordProperty("growth_mib", growth_mib);
    testing::Test::RecordProperty("cpu_ms", static_cast<int>(to_milliseconds(cpu_time)));
    if (kIsSanitized) return;
    EXPECT_LE(growth_mib, max_growth_mib_);
    EXPECT_LE(cpu_time, std::chrono::minutes(1));
  }

 private:
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  static constexpr bool kIsSanitized = true;
#else
  static constexpr bool kIsSanitized = false;
#endif

  [[nodiscard]] int read_kibibytes(std::string_view field_name) const {
    return std::stoi(read_status_field(process_id_, field_name));
  }

  int max_growth_mib_;
  int process_id_;
  int initial_kib_ = read_kibibytes("VmRSS");
  Duration initial_cpu_time_ = read_process_cpu_time(process_id_);
};

}  // namespace tocsin
