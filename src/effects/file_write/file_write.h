#pragma once

#include "effects/effect_class.h"

// A client chooses where a file is written. The subject of an effect is the resolved path, and the
// values of a profile are the directories in which the proven call puts a plain name. The canary
// is an entry of the root directory, and its parameter is the site that must write it.
namespace tocsin {

// The detail of an effect. The effect monitor knows only `argument`.
struct WriteDetail {
  std::string argument;  // These three are as in ResolvedPath.
  std::string branch_directory{};
  std::string absent_directory{};
  // In a replica: the path is below a directory that the service's command or start has named.
  // In a live check: the argument leaves a directory of the profile through "..".
  bool is_marked = false;
};

[[nodiscard]] Bytes encode_write_detail(const WriteDetail& detail);
[[nodiscard]] WriteDetail decode_write_detail(ByteView encoding);

// Whether the input that has caused `replayed` in a replica can have caused `live`. A service may
// vary a name, but neither whether it passes ".." on nor whether it continues a client's word.
[[nodiscard]] bool may_be_same_write(const Effect& replayed, const Effect& live);

// The root directory stands only for its own entries, or nothing would be outside.
[[nodiscard]] bool is_in_upload_directory(std::string_view path, std::string_view directory);

[[nodiscard]] const EffectClass& get_file_write_class();

}  // namespace tocsin
