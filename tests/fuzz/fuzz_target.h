#pragma once

#include <vector>

#include "common/bytes.h"

namespace tocsin::fuzz {

// One parser, together with the code that consumes its result.
struct Target {
  const char* name;
  // Returns valid inputs, made by the product's encoders where the format has one.
  std::vector<Bytes> (*make_seeds)();
  // Accepts any bytes and returns whether the parser did. Throws if an invariant is violated.
  bool (*run_input)(ByteView input);
};

[[nodiscard]] std::vector<Target> list_targets();
[[nodiscard]] std::vector<Target> list_agent_targets();
[[nodiscard]] std::vector<Target> list_binary_targets();
[[nodiscard]] std::vector<Target> list_binding_targets();
[[nodiscard]] std::vector<Target> list_client_targets();
[[nodiscard]] std::vector<Target> list_enrolment_targets();
[[nodiscard]] std::vector<Target> list_execution_filter_targets();
[[nodiscard]] std::vector<Target> list_file_targets();
[[nodiscard]] std::vector<Target> list_helper_targets();
[[nodiscard]] std::vector<Target> list_peer_targets();
[[nodiscard]] std::vector<Target> list_process_targets();
[[nodiscard]] std::vector<Target> list_screener_targets();

// A target with several inputs separates them by a token, which survives insertions and deletions.
// split_parts returns at least one part. Each has its own allocation, so that ASan sees overreads.
[[nodiscard]] std::vector<Bytes> split_parts(ByteView input);
[[nodiscard]] Bytes join_parts(const std::vector<Bytes>& parts);

// Returns an address that no other test process uses.
[[nodiscard]] std::string get_private_loopback_address();

// Throws std::logic_error unless `is_satisfied`.
void check_invariant(bool is_satisfied, const char* description);
// Requires lines without ASCII control characters.
void check_printable(std::string_view text);

// Returns whether `result` has a value. An error must be safe to print on a terminal.
template <typename Value>
bool check_result(const Result<Value>& result) {
  if (!result) check_printable(result.error().message);
  return result.has_value();
}

}  // namespace tocsin::fuzz
