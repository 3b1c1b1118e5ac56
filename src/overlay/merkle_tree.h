#pragma once

#include <bit>
#include <span>
#include <vector>

#include "common/digest.h"
#include "overlay/protocol/field_codec.h"

namespace tocsin::overlay {

// `Hash` is an array of bytes, to which SHA-256 is truncated. A leaf could pass for an inner node,
// so the caller must fix the length of paths, or give leaves inputs of another length.
template <typename Hash>
class MerkleTree {
 public:
  // Requires at least one leaf.
  explicit MerkleTree(std::span<const Hash> leaves) : nodes_(2 * std::bit_ceil(leaves.size())) {
    const std::size_t first_leaf = nodes_.size() / 2;
    std::ranges::copy(leaves, &nodes_[first_leaf]);
    for (std::size_t node = first_leaf - 1; node > 0; --node)
      nodes_[node] = hash_children(nodes_[2 * node], nodes_[2 * node + 1]);
  }

  [[nodiscard]] const Hash& get_root() const { return nodes_[1]; }

  // The siblings from the leaf up.
  [[nodiscard]] std::vector<Hash> get_path(std::size_t leaf_index) const {
    std::vector<Hash> path;
    for (std::size_t node = nodes_.size() / 2 + leaf_index; node > 1; node /= 2)
      path.push_back(nodes_[node ^ 1]);
    return path;
  }

  [[nodiscard]] static Hash compute_hash(ByteView input) {
    return copy_to_array<Hash>(compute_sha256(input).as_bytes());
  }

  [[nodiscard]] static Hash compute_root(Hash leaf, std::size_t leaf_index,
                                         std::span<const Hash> path) {
    for (const Hash& sibling : path) {
      leaf = leaf_index % 2 == 0 ? hash_children(leaf, sibling) : hash_children(sibling, leaf);
      leaf_index /= 2;
    }
    return leaf;
  }

 private:
  static Hash hash_children(const Hash& left, const Hash& right) {
    return compute_hash(Bytes(view_bytes(left)).append(view_bytes(right)));
  }

  std::vector<Hash> nodes_;  // Node N has the children 2N and 2N + 1.
};

}  // namespace tocsin::overlay
