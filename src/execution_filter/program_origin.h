#pragma once

#include <functional>

#include "call_policy/call_policy.h"
#include "execution_filter/constant_search.h"
#include "sandbox/replay_outcome.h"

// The CriticalCall check: it tells the programs that a service names itself from all others.
namespace tocsin {

using FunctionLiterals = std::vector<std::string_view>;

// The text that a service could have used for one call.
struct ServiceConstants {
  std::vector<ConstantSection> sections;  // The calling modules' constants, and the configuration.
  // Of the calling functions, and of any others that may have built `script`.
  std::function<std::vector<FunctionLiterals>(std::string_view script)> list_literals;
  // Optional, and called only for a call that the above do not explain.
  std::function<std::vector<Bytes>()> read_data_files;
  // Optional: whether a client may have put the program at this path.
  std::function<bool(std::string_view path)> may_be_uploaded{};
  std::string working_directory;  // Empty if it is unknown.
};

[[nodiscard]] bool has_foreign_program(const ObservedExec& call, const ServiceConstants& constants,
                                       const CallPolicy& policy);

// Whether the function that has `literals` supplies the start of `script`, which no client chooses.
[[nodiscard]] bool starts_script(const FunctionLiterals& literals, std::string_view script);
[[nodiscard]] bool has_spaced_operator(std::string_view literal);

// Returns the printable ASCII, white space and UTF-8 sequences at the start of `bytes`.
[[nodiscard]] std::string_view get_text_prefix(ByteView bytes);
// Appends the parts of `text` between its printf conversions.
void append_format_literals(std::string_view text, FunctionLiterals& literals);
// Appends the string at the start of `bytes`, cut at printf conversions.
void append_string_literals(ByteView bytes, FunctionLiterals& literals);

}  // namespace tocsin
