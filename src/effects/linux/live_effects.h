#pragma once

#include <unordered_map>

#include "common/effect.h"
#include "common/time.h"
#include "platform/linux/process/ptrace.h"

// The effect monitor's events. They only select sessions, so a path's symlinks stay unresolved.
namespace tocsin {

// A relative `argument` starts from the task's directory_descriptor, or from its working directory.
[[nodiscard]] Effect make_write_event(int task_id, int directory_descriptor,
                                      const std::string& argument);
// Returns std::nullopt unless it is an IP address.
[[nodiscard]] std::optional<Effect> make_connection_event(ByteView socket_address);

// Does for a traced service what process_hooks.bpf.c does for an attached one.
class TracedEffects {
 public:
  // At a Seccomp stop. Returns the call's effect, if the limits of watched_calls.h admit it.
  [[nodiscard]] std::optional<Effect> read_effect(int task_id, const Registers& registers);

 private:
  [[nodiscard]] bool take_tokens(ByteView subject, ByteView directory);

  std::unordered_map<std::uint64_t, unsigned long long> full_times_ns_;  // By a scope's hash.
  unsigned long long service_full_time_ns_ = 0;
};

}  // namespace tocsin
