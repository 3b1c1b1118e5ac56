#pragma once

#include <vector>

#include "platform/files.h"
#include "roster/inventory.h"

// Files that a command line names.
namespace tocsin {

// An error names the file. An inventory is the largest input of any command.
template <typename Value>
Result<Value> parse_file(const std::string& path, Result<Value> (*parse)(std::string_view)) {
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(path, kMaxInventoryBytes));
  Result<Value> value = parse(text);
  if (!value) {
    return make_error("{}: {}", path, value.error().message);
  }
  return value;
}

// Checks the signature against the key that the encoding names, which proves integrity only.
[[nodiscard]] Result<std::shared_ptr<const Roster>> decode_untrusted_roster(ByteView encoding);

// A mistyped --output must not destroy a key, an inventory or a log.
[[nodiscard]] Result<> check_output_path(const Path& output_path,
                                         const std::vector<Path>& input_paths);

}  // namespace tocsin
