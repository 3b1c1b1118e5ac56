#pragma once

#include <chrono>
#include <functional>
#include <system_error>
#include <thread>

#include "resources/thread_priority.h"

namespace tocsin {

// An idle writer thread ends after this time. Each thread holds a process ID, and a drill runs
// 1,000 agents under one `kernel.pid_max`.
inline constexpr std::chrono::seconds kThreadIdleTimeout{1};

// Joins `thread`, which must be ending, and runs `function` on a new one. Returns false if the
// system refuses a thread; the caller then writes synchronously.
[[nodiscard]] inline bool restart_thread(std::thread& thread, std::function<void()> function) {
  if (thread.joinable()) thread.join();
  try {
    thread = std::thread([function = std::move(function)] {
      inherit_main_thread_priority();
      function();
    });
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

}  // namespace tocsin
