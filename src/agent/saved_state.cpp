#include "agent/saved_state.h"

#include <spdlog/spdlog.h>

#include <set>

namespace tocsin {
namespace {

constexpr std::string_view kDamagedPrefix = "damaged-";

}  // namespace

Result<> load_saved_message(const Path& path, google::protobuf::MessageLite& message) {
  std::error_code error;
  if (!exists(path, error) && !error) return {};
  TOCSIN_ASSIGN_OR_RETURN(content, read_file(path));
  if (message.ParseFromString(content)) return {};
  // The entries before the damage have been parsed.
  const Path copy_path =
      path.parent_path() / (std::string(kDamagedPrefix) + path.filename().string());
  spdlog::error("{} is damaged", path.string());
  std::filesystem::rename(path, copy_path, error);
  std::ignore = write_file_atomically(path, message.SerializeAsString());
  return {};
}

std::string describe_damaged_files(const Path& data_directory) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(data_directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (std::string name = entry->path().filename().string(); name.starts_with(kDamagedPrefix))
      names.insert(escape_bytes(name));
  }
  if (names.empty()) return {};
  return fmt::format("check `tocsin filter list`, then remove {} from {}", fmt::join(names, ", "),
                     data_directory.string());
}

}  // namespace tocsin
