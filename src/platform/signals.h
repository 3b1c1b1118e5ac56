#pragma once

#include <csignal>

namespace tocsin {

inline constexpr int kKillSignal = 9;
// SIGHUP on Linux. On Windows, Ctrl-Break and the service control PARAMCHANGE raise it.
extern const int kReloadSignal;

// Makes a closed pipe or a file size limit fail the write, and not end the process.
void ignore_write_signals();

}  // namespace tocsin
