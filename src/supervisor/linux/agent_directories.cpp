#include "supervisor/linux/agent_directories.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/text.h"
#include "platform/files.h"
#include "sandbox/linux/confinement/replica_root.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxScannedFileBytes = 256 << 10;
constexpr std::string_view kPathDelimiters = " \t\r\n\"'`=:;,()<>[]{}|";
// The agent's unit or shell sets these for the agent's own directories.
constexpr auto kAgentVariables = std::to_array<std::string_view>(
    {"RUNTIME_DIRECTORY=", "STATE_DIRECTORY=", "PWD=", "OLDPWD=", "SUDO_COMMAND=", "_="});

// The paths that a service's launch mentions.
class MentionedPaths {
 public:
  MentionedPaths(const ProgramInvocation& invocation, const std::string& working_directory)
      : working_directory_(working_directory), paths_{working_directory} {
    add_argument(invocation.program);
    for (const std::string& argument : invocation.arguments) add_argument(argument);
    for (const std::string& variable : invocation.environment) {
      const auto is_prefix = [&](std::string_view name) { return variable.starts_with(name); };
      if (std::ranges::none_of(kAgentVariables, is_prefix) &&
          variable.find('/') != std::string::npos) {
        add_argument(variable.substr(variable.find('=') + 1));
      }
    }
    for (const std::string& path : paths_) {
      const FileMetadata file = read_file_metadata(path);
      if (!S_ISREG(file.mode) || file.size_bytes == 0 || file.size_bytes > kMaxScannedFileBytes)
        continue;
      contents_ += read_file(path).value_or("") + '\n';
    }
    std::ranges::replace(contents_, '\0', '\n');
  }

  [[nodiscard]] bool mentions_directory(const std::string& directory) const {
    const auto is_inside = [&](const std::string& path) {
      return is_within_directory(path, directory);
    };
    if (std::ranges::any_of(paths_, is_inside) || contents_.find(directory) != std::string::npos)
      return true;
    // A file can also have a relative path, or one through a symlink.
    const std::string name = Path(directory).filename();
    for (std::size_t offset = 0; (offset = contents_.find(name, offset)) != std::string::npos;) {
      const std::size_t begin = contents_.find_last_of(kPathDelimiters, offset) + 1;
      offset = contents_.find_first_of(kPathDelimiters, offset + name.size());
      if (is_inside(resolve_path(contents_.substr(begin, offset - begin)))) return true;
    }
    return false;
  }

 private:
  [[nodiscard]] std::string resolve_path(const std::string& text) const {
    std::error_code error;
    return std::filesystem::weakly_canonical(working_directory_ / text, error);
  }

  void add_argument(const std::string& argument) {
    std::vector<std::string> words = split_words(argument, kPathDelimiters);
    words.push_back(argument);
    contents_ += argument + '\n';
    for (const std::string& word : words) paths_.insert(resolve_path(word));
  }

  Path working_directory_;
  std::set<std::string> paths_;
  std::string contents_;
};

bool is_named_for_agent(const Path& directory) {
  return directory.filename().native().find("tocsin") != std::string::npos;
}

std::optional<AgentDirectory> inspect_directory(const std::string& path,
                                                const std::vector<std::string>& private_paths,
                                                const std::vector<std::string>& private_links) {
  const unsigned mode = read_file_metadata(path).mode;
  if (!S_ISDIR(mode) || (mode & S_IWOTH) != 0 || path == "/") return std::nullopt;
  const bool is_reserved = is_named_for_agent(path) && access(path.c_str(), W_OK) != 0;
  bool has_private_file = false;
  AgentDirectory directory{path};
  for (const Path private_path : private_paths) {
    if (private_path.parent_path() != path) continue;
    directory.private_names.insert(private_path.filename());
    has_private_file |= S_ISREG(read_file_metadata(private_path).mode);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (directory.is_private_name(entry->path().filename())) continue;
    const bool is_agent_entry =
        entry->path().filename() == "inventory.csv" ||
        std::ranges::count(private_links, entry->path().native()) > 0 ||
        std::ranges::any_of(private_paths, [&](const std::string& private_path) {
          return is_within_directory(private_path, entry->path().native());
        });
    directory.is_shared |= !is_agent_entry && !is_reserved;
    if ((directory.is_shared && !has_private_file) ||
        directory.public_names.size() == kMaxPublicNameCount) {
      return std::nullopt;
    }
    directory.public_names.insert(entry->path().filename());
  }
  return error ? std::nullopt : std::optional(directory);
}

}  // namespace

// Editors and package managers keep copies under names such as ".tocsin.toml.swp".
bool AgentDirectory::is_private_name(const std::string& name) const {
  return std::ranges::any_of(private_names, [&](const std::string& private_name) {
    return name == private_name || (private_name.find('.') != std::string::npos &&
                                    name.find(private_name) != std::string::npos);
  });
}

std::vector<AgentDirectory> list_agent_directories(const std::vector<std::string>& private_paths,
                                                   const std::vector<std::string>& private_links,
                                                   const ProgramInvocation& invocation,
                                                   const std::string& working_directory) {
  std::set<std::string, std::greater<>> parents;
  for (const Path path : private_paths) {
    // Nobody replaces a directory, so the mount that hides it lasts.
    if (!S_ISDIR(read_file_metadata(path).mode) || access(path.parent_path().c_str(), W_OK) != 0 ||
        is_named_for_agent(path.parent_path()))
      parents.insert(path.parent_path());
  }
  for (const Path path : private_links) parents.insert(path.parent_path());
  std::vector<AgentDirectory> directories;
  std::optional<MentionedPaths> mentioned;
  for (const std::string& parent : parents) {
    const auto is_hidden = [&](const std::string& path) {
      return is_within_directory(parent, path);
    };
    if (std::ranges::any_of(private_paths, is_hidden)) continue;
    auto directory = inspect_directory(parent, private_paths, private_links);
    if (!directory) continue;
    if (!mentioned) mentioned.emplace(invocation, working_directory);
    if (!mentioned->mentions_directory(parent)) directories.push_back(std::move(*directory));
  }
  return directories;
}

}  // namespace tocsin
