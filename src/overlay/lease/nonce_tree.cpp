#include "overlay/lease/nonce_tree.h"

#include <bit>

#include "common/digest.h"

namespace tocsin::overlay::lease {
namespace {

// The inputs of a leaf and of an inner node differ in length, so neither can stand for the other.
ShortHash hash_leaf(const Nonce& nonce) {
  Bytes input;
  append_big_endian(input, nonce.code);
  return copy_to_array<ShortHash>(compute_sha256(input).as_bytes());
}

ShortHash hash_children(const ShortHash& left, const ShortHash& right) {
  return copy_to_array<ShortHash>(
      compute_sha256(Bytes(view_bytes(left)).append(view_bytes(right))).as_bytes());
}

}  // namespace

NonceTree::NonceTree(std::span<const Nonce> nonces) : nodes_(2 * std::bit_ceil(nonces.size())) {
  const std::size_t first_leaf = nodes_.size() / 2;
  std::ranges::transform(nonces, &nodes_[first_leaf], hash_leaf);
  for (std::size_t node = first_leaf - 1; node > 0; --node) {
    nodes_[node] = hash_children(nodes_[2 * node], nodes_[2 * node + 1]);
  }
}

std::vector<ShortHash> NonceTree::get_path(std::size_t leaf_index) const {
  std::vector<ShortHash> path;
  for (std::size_t node = nodes_.size() / 2 + leaf_index; node > 1; node /= 2) {
    path.push_back(nodes_[node ^ 1]);
  }
  return path;
}

ShortHash compute_root(const Nonce& nonce, std::size_t leaf_index,
                       std::span<const ShortHash> path) {
  ShortHash hash = hash_leaf(nonce);
  for (const ShortHash& sibling : path) {
    hash = leaf_index % 2 == 0 ? hash_children(hash, sibling) : hash_children(sibling, hash);
    leaf_index /= 2;
  }
  return hash;
}

}  // namespace tocsin::overlay::lease
