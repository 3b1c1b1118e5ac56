#include "verifier/package_version.h"

#include <algorithm>

#include "common/text.h"
#include "platform/linux/io/open_file.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {
namespace {

// Returns the name of the package whose file info/NAME[:ARCHITECTURE].list has the path.
std::string find_owning_package(const Path& database_directory, const std::string& path) {
  // A package may list a file of /usr/bin under /bin.
  const std::string unmerged_path = path.starts_with("/usr/") ? path.substr(4) : path;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(database_directory / "info", error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().extension() != ".list") continue;
    const Bytes paths = '\n' + read_file(entry->path()).value_or("");
    if (paths.find('\n' + path + '\n') == Bytes::npos &&
        paths.find('\n' + unmerged_path + '\n') == Bytes::npos)
      continue;
    const std::string name = entry->path().stem();
    return name.substr(0, name.find(':'));
  }
  return {};
}

}  // namespace

std::string find_package_version(const OpaqueReplicaSpec& spec, const std::string& code_location,
                                 const Path& database_directory) {
  const ReplicaSpec build = spec;
  std::error_code error;
  const Path program = std::filesystem::canonical(build.program, error);
  const auto file = std::ranges::find_if(build.files, [&](const auto& entry) {
    if (code_location.empty()) return entry.first == program;
    return entry.second.role == FileRole::Code &&
           code_location.starts_with(Path(entry.first).filename().string() + '+');
  });
  if (file == build.files.end() || !file->second.descriptor ||
      read_file_metadata(file->second.descriptor->get()) != read_file_metadata(Path(file->first)))
    return {};
  const std::string package = find_owning_package(database_directory, file->first);
  constexpr std::string_view kPackageField = "Package: ";
  constexpr std::string_view kVersionField = "Version: ";
  bool is_in_stanza = false;
  for (const std::string& line :
       split_words(read_file(database_directory / "status").value_or(""), "\n")) {
    if (line.starts_with(kPackageField))
      is_in_stanza = line.substr(kPackageField.size()) == package;
    if (is_in_stanza && line.starts_with(kVersionField))
      return escape_bytes(package + ' ' + line.substr(kVersionField.size()));
  }
  return {};
}

}  // namespace tocsin
