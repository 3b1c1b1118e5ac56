#pragma once

#include <functional>

#include "call_policy/call_policy.h"
#include "sandbox/replay_outcome.h"

// The CriticalCall check: it tells the programs that a service names itself from all others.
namespace tocsin {

using FunctionLiterals = std::vector<std::string_view>;

// The text that a service could have used for one call.
struct ServiceConstants {
  struct Section {
    std::string_view text;
    // Whether code refers to the byte at this index. May be empty.
    std::function<bool(std::size_t index)> is_referenced;
  };

  std::vector<Section> sections;  // The calling modules' constants, and the configuration.
  std::function<std::vector<FunctionLiterals>()> list_literals;  // Of the calling functions.
  // Optional, and called only for a call that the above do not explain.
  std::function<std::vector<Bytes>()> read_data_files;
};

[[nodiscard]] bool has_foreign_program(const ObservedExec& call, const ServiceConstants& constants,
                                       const CallPolicy& policy);

[[nodiscard]] std::string_view get_text_prefix(ByteView bytes);
// Appends the string at the start of `bytes`, cut at printf conversions.
void append_string_literals(ByteView bytes, FunctionLiterals& literals);

}  // namespace tocsin
