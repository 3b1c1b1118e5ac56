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

bool is_open_code_file(const std::pair<const std::string, ReplicaFile>& entry) {
  return entry.second.role == FileRole::Code && entry.second.descriptor;
}

// True if the run of `other` has each code file of `spec`, or would load the same version.
bool can_load_code_files(const ReplicaSpec& spec, const ReplicaSpec& other) {
  return std::ranges::all_of(spec.files, [&](const auto& entry) {
    if (!is_open_code_file(entry)) return true;
    const FileMetadata metadata = read_file_metadata(entry.second.descriptor->get());
    const auto match = other.files.find(entry.first);
    if (match != other.files.end() && match->second.descriptor)
      return metadata == read_file_metadata(match->second.descriptor->get());
    const Path path = entry.first;
    return metadata == read_file_metadata(path) &&
           std::ranges::none_of(other.files, [&](const auto& candidate) {
             return !spec.files.contains(candidate.first) &&
                    Path(candidate.first).filename() == path.filename();
           });
  });
}

}  // namespace

bool is_same_installation(ReplicaSpec first, ReplicaSpec second) {
  const bool has_changed_symlink = std::ranges::any_of(first.symlinks, [&](const auto& entry) {
    const auto match = second.symlinks.find(entry.first);
    return match != second.symlinks.end() && match->second != entry.second;
  });
  if (first.program != second.program || has_changed_symlink ||
      !can_load_code_files(first, second) || !can_load_code_files(second, first)) {
    return false;
  }
  std::erase_if(first.files, is_open_code_file);
  std::erase_if(second.files, is_open_code_file);
  BuildHasher hasher;
  return hasher.compute_build_id(first) == hasher.compute_build_id(second);
}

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
