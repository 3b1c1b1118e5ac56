#pragma once

#include <array>
#include <csignal>
#include <map>
#include <vector>

#include "sandbox/linux/checkpoint/descriptor_snapshot.h"
#include "sandbox/linux/checkpoint/memory_snapshot.h"

namespace tocsin {

// system() changes the actions of the first two, and the first pthread_create that of the third.
inline constexpr std::array<std::uint64_t, 3> kRestoredSignals = {SIGINT, SIGQUIT, __SIGRTMIN + 1};

// Bit n - 1 stands for signal n.
struct SignalDispositions {
  std::uint64_t handled_signals = 0;
  std::uint64_t ignored_signals = 0;

  bool operator==(const SignalDispositions&) const = default;
};

struct ThreadSnapshot {
  Registers registers{};  // At a `syscall` instruction.
  Bytes extended_state;
  std::uint64_t signal_mask = 0;
};

// One process of a replica before any input, and what the current run has done to it.
struct ProcessSnapshot {
  MemorySnapshot memory;
  DescriptorSnapshot descriptors;
  std::map<int, ThreadSnapshot> threads;
  std::uint64_t program_break = 0;
  std::map<std::uint64_t, Bytes> signal_actions;
  SignalDispositions signal_dispositions;

  bool has_changed_mappings = false;
  bool has_changed_signal_actions = false;
  std::map<std::uint64_t, Bytes> original_code;  // By address; see Checkpoint::save_code.
  std::vector<SystemCall>
      reserving_calls;  // They renew the parts of its reservations that it used.
};

using ProcessSnapshots = std::map<int, ProcessSnapshot>;  // By process ID.

}  // namespace tocsin
