#include "supervisor/linux/build_identity.h"

#include <algorithm>
#include <cctype>
#include <set>

#include "platform/linux/io/open_file.h"
#include "sandbox/linux/spec/host_paths.h"

namespace tocsin {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{64} << 10;

// Replaces each occurrence of `word` that is not part of a longer name or number.
void replace_word(std::string& text, std::string_view word, std::string_view replacement) {
  const auto is_word_character = [&](std::size_t index) {
    return index < text.size() && std::isalnum(static_cast<unsigned char>(text[index])) != 0;
  };
  for (std::size_t index = 0; (index = text.find(word, index)) != std::string::npos; ++index) {
    if (!is_word_character(index - 1) && !is_word_character(index + word.size())) {
      text.replace(index, word.size(), replacement);
    }
  }
}

Digest hash_configuration(const ReplicaSpec& spec, const Path& path, Bytes content) {
  if (path.parent_path() != "/") replace_word(content, path.parent_path().native(), "{directory}");
  if (spec.working_directory != "/") replace_word(content, spec.working_directory, "{directory}");
  replace_word(content, std::to_string(spec.port), "{port}");
  return compute_sha256(content);
}

std::string normalize_arguments(const ReplicaSpec& spec) {
  std::string text;
  for (std::size_t index = 1; index < spec.arguments.size(); ++index) {
    for (const std::string& word : split_argument(spec.arguments[index])) {
      text += word.find('/') == std::string::npos ? word + " " : "{path} ";
    }
    text += '\0';
  }
  replace_word(text, std::to_string(spec.port), "{port}");
  return text;
}

// An alert can refer to these, so it need not verify on a host where they differ.
std::string describe_script_settings(const ReplicaSettings& settings) {
  std::string text;
  if (!settings.login.empty()) text += fmt::format("login {}\n", settings.login.size());
  for (const PrivateListener& listener : settings.extra_listeners) {
    text += fmt::format("listener {}\n", to_string(listener.protocol));
  }
  return text;
}

}  // namespace

Digest BuildHasher::hash_open_file(const std::string& path, int descriptor) {
  const FileMetadata metadata = read_file_metadata(descriptor);
  HashedFile& hashed = hashed_files_[path];
  if (hashed.metadata == metadata) return hashed.digest;
  Bytes chunk_digests;
  for (std::uint64_t offset = 0; offset < metadata.size_bytes; offset += kChunkBytes) {
    const Bytes chunk = read_open_file(descriptor, offset, kChunkBytes).value_or("");
    chunk_digests += compute_sha256(chunk).as_bytes();
  }
  hashed = {metadata, compute_sha256(chunk_digests)};
  return hashed.digest;
}

BuildId BuildHasher::compute_build_id(const ReplicaSpec& spec) {
  std::set<Bytes> entries;  // Sorted by content, since the order of paths depends on directories.
  for (const auto& [path, file] : spec.files) {
    if (file.role != FileRole::Code && file.role != FileRole::Configuration) continue;
    const Digest digest = file.descriptor ? hash_open_file(path, file.descriptor->get())
                                          : hash_configuration(spec, path, file.content);
    // Code locations, and therefore bug identities, contain the names of code files.
    const std::string name = file.role == FileRole::Code ? Path(path).filename() : "";
    entries.insert(Bytes(digest.as_bytes()) + name + '\0');
  }
  Bytes input = fmt::format("tocsin build 1 {} {}\n", to_string(spec.protocol), entries.size());
  for (const Bytes& entry : entries) input += entry;
  return {
      compute_sha256(input + normalize_arguments(spec) + describe_script_settings(spec.settings))
          .bytes};
}

}  // namespace tocsin
