#pragma once

#include <algorithm>

#include "platform/files.h"
#include "sandbox/linux/spec/replica_spec.h"

namespace tocsin {

// True if `path` is `directory` or lies below it. Both are absolute and normalised.
[[nodiscard]] bool is_within_directory(std::string_view path, std::string_view directory);

template <typename Container>
[[nodiscard]] bool is_within_any_directory(std::string_view path, const Container& directories) {
  return std::any_of(std::begin(directories), std::end(directories),
                     [&](const auto& directory) { return is_within_directory(path, directory); });
}

// True if the canonical `path` is in spec.hidden_paths or lies below one of them.
[[nodiscard]] bool is_hidden_path(const ReplicaSpec& spec, Path path);

// True if replicas see the host's own entry at `path`, which must be normalised.
[[nodiscard]] bool is_shared_path(const ReplicaSpec& spec, const Path& path);
// For a path that a replica lacks: true if the host lacks it too. The caller is a pool's owner.
[[nodiscard]] bool is_absent_shared_path(const ReplicaSpec& spec, Path path);

// Returns the scratch directories that do not lie inside another one.
[[nodiscard]] std::vector<std::string> get_scratch_roots(const ReplicaSpec& spec);

// Creates a file and its directory. Zeros, which take no space, extend `content` to its size.
[[nodiscard]] Result<> write_sparse_file(const Path& path, ByteView content,
                                         const DataFile& attributes);

enum class RootPurpose : std::uint8_t {
  Replica,    // With scratch space, and a /proc that shows only the replica's own processes.
  PoolOwner,  // Entirely read-only.
};

// Covers the caller's root with a read-only tmpfs that holds only what the spec names. The caller
// has just entered new mount and PID namespaces, and must then lose the right to mount. An open
// file is bind-mounted if its path still leads to it, so that it shares the page cache, and is
// copied otherwise.
[[nodiscard]] Result<> enter_replica_root(const ReplicaSpec& spec, RootPurpose purpose);

}  // namespace tocsin
