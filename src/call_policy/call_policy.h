#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "call_policy/shell_lexer.h"
#include "common/bytes.h"

// The critical-call policy: which bytes of an execve name a program, and when a client chose one.
namespace tocsin {

// Directories that hold general-purpose programs, so a prefix of one confines nothing.
inline constexpr std::string_view kSystemPath =
    "/bin:/sbin:/usr/bin:/usr/sbin:/usr/local/bin:/usr/local/sbin";

struct CallPolicy {
  std::vector<std::string> allowed_programs;  // From CallPolicySettings.
  std::string search_path;                    // The service's PATH.
};

[[nodiscard]] constexpr bool is_word_character(char byte) {
  return (byte >= '0' && byte <= '9') || ((byte | 0x20) >= 'a' && (byte | 0x20) <= 'z');
}

// Returns the path and the arguments, each followed by a NUL.
[[nodiscard]] Bytes flatten_exec_call(const std::string& path,
                                      const std::vector<std::string>& arguments);

// Returns the path, the command words of a `sh -c` or `cmd /c` script, and the programs that
// wrappers such as env, eval or timeout run. Offsets refer to the result of flatten_exec_call.
[[nodiscard]] std::vector<SourceText> find_program_names(const std::string& path,
                                                         const std::vector<std::string>& arguments);

// Likewise, with the markers of shell_lexer.h. An injected redirection writes a file without a
// program.
[[nodiscard]] std::vector<SourceText> find_call_elements(const std::string& path,
                                                         const std::vector<std::string>& arguments);

// Equal for two calls that have the same elements in the same order, whatever their other
// arguments.
[[nodiscard]] Bytes get_exec_signature(const std::string& path,
                                       const std::vector<std::string>& arguments);

// Whether `path` is a shell of the operating system, whose script names the programs that count.
[[nodiscard]] bool is_system_interpreter(std::string_view path);

// Returns the part of `name` after its last directory separator.
[[nodiscard]] std::string_view get_program_file_name(std::string_view name);
// Returns the index of the first "../", or on Windows also "..\", from start_index on, or npos.
[[nodiscard]] std::size_t find_parent_reference(std::string_view name, std::size_t start_index = 0);
// Returns, in descending order, the lengths at which a client's part of `name` may end: that of the
// name, and on Windows, which has no tracer, each that leaves a suffix such as ".exe".
[[nodiscard]] std::vector<std::size_t> list_client_end_indices(std::string_view name);

// Decides whether a client that supplies `name` from first_client_index on chooses the program.
// It does not if the service's own prefix confines it to programs that the service provides, as
// "/srv/cgi-bin/" or "report-" do.
[[nodiscard]] bool is_program_chosen_by_client(std::string_view name,
                                               std::size_t first_client_index,
                                               const CallPolicy& policy);

}  // namespace tocsin
