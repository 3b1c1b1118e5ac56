#pragma once

#include <set>
#include <string>
#include <vector>

#include "platform/linux/process/process_control.h"

// A mount that hides one file is lost when that file is replaced, and a missing file has none. So a
// service gets a read-only substitute for each directory of private paths that it does not use.
namespace tocsin {

inline constexpr std::size_t kMaxPublicNameCount = 256;

struct AgentDirectory {
  std::string path;
  std::set<std::string> public_names;  // The entries that the substitute shows.

  std::set<std::string> private_names;
  bool is_shared = false;  // It has other files too, so the substitute follows its entries.

  // Also true for an editor's copy of a private file.
  [[nodiscard]] bool is_private_name(const std::string& name) const;
  bool operator==(const AgentDirectory&) const = default;
};

// Returns the parents of private_paths and private_links that the service has no use for,
// subdirectories first:
// - Its working directory, command and environment, and the small files that they name, mention no
//   path in the directory.
// - The directory holds only the agent's files and symlinks. It may hold others if a private path
//   in it is a regular file, or if its name has "tocsin" and the service cannot write to it.
// - Unless its name has "tocsin", it is no writable directory whose private paths are all
//   directories, such as a new volume with the data_directory.
[[nodiscard]] std::vector<AgentDirectory> list_agent_directories(
    const std::vector<std::string>& private_paths, const std::vector<std::string>& private_links,
    const ProgramInvocation& invocation, const std::string& working_directory);

}  // namespace tocsin
