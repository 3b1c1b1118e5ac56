#include "call_policy/exec_call.h"

#include <fmt/format.h>

#include <algorithm>

#include "call_policy/call_policy.h"
#include "common/digest.h"
#include "common/text.h"

namespace tocsin {

std::vector<SourceText> list_program_names(const ExecCall& call) {
  std::vector<SourceText> names = find_call_elements(call.path, call.arguments);
  std::ranges::stable_sort(names, {}, [](const SourceText& name) { return name.offsets.front(); });
  return names;
}

std::vector<std::string> list_program_file_names(const ExecCall& call) {
  std::vector<std::string> file_names;
  for (const SourceText& name : list_program_names(call))
    file_names.emplace_back(get_program_file_name(name.text));
  return file_names;
}

std::uint64_t hash_exec_signature(const ExecCall& call) {
  return hash_exec_signature(get_exec_signature(call.path, call.arguments));
}

std::uint64_t hash_exec_signature(ByteView signature) {
  Bytes file_names;
  for (const std::string& name : split_words(signature, std::string_view("\0", 1)))
    file_names.append(get_program_file_name(name)).push_back('\0');
  return load_big_endian<std::uint64_t>(compute_sha256(file_names).as_bytes());
}

bool matches_profile(const ExecCall& call, const CallProfile& profile) {
  const std::vector<std::string> programs = list_program_file_names(call);
  const std::vector<std::string>& leading = profile.leading_programs;
  if (programs == profile.service_programs || programs == leading) return false;
  if (programs.size() > leading.size() &&
      std::equal(leading.begin(), leading.end(), programs.begin()))
    return true;
  // "()" turns the first command into the name of a function, which is no program.
  if (leading.size() < 2 || programs.empty() || programs.front() != leading.front() ||
      call.arguments.empty())
    return false;
  const std::string_view script = call.arguments.back();
  return get_program_file_name(script.substr(0, script.find_first_of(" \t("))) == leading[1];
}

ExecCall remove_search_directory(ExecCall call, std::string_view search_path) {
  const std::size_t slash_index = call.path.rfind('/');
  if (slash_index == std::string::npos || call.arguments.empty() ||
      call.path.substr(slash_index + 1) != call.arguments.front()) {
    return call;
  }
  const std::string directory = fmt::format(":{}:", call.path.substr(0, slash_index));
  if (slash_index > 0 &&
      fmt::format(":{}:{}:", kSystemPath, search_path).find(directory) != std::string::npos) {
    call.path = call.arguments.front();
  }
  return call;
}

}  // namespace tocsin
