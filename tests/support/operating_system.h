#pragma once

#include <gtest/gtest.h>

#include <cstddef>

namespace tocsin {

#ifdef _WIN32
inline constexpr bool kIsWindows = true;
#else
inline constexpr bool kIsWindows = false;
#endif

[[nodiscard]] std::size_t count_open_descriptors(int process_id);
void set_process_paused(int process_id, bool is_paused);

}  // namespace tocsin

#define TOCSIN_SKIP_ON_WINDOWS(reason) \
  if (::tocsin::kIsWindows) GTEST_SKIP() << (reason)
