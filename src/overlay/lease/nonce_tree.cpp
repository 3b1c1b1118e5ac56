#include "overlay/lease/nonce_tree.h"

namespace tocsin::overlay::lease {
namespace {

// The inputs of a leaf and of an inner node differ in length, so neither can stand for the other.
ShortHash hash_leaf(const Nonce& nonce) {
  Bytes input;
  append_big_endian(input, nonce.code);
  return NonceTree::compute_hash(input);
}

std::vector<ShortHash> hash_leaves(std::span<const Nonce> nonces) {
  std::vector<ShortHash> leaves(nonces.size());
  std::ranges::transform(nonces, leaves.begin(), hash_leaf);
  return leaves;
}

}  // namespace

NonceTree::NonceTree(std::span<const Nonce> nonces) : MerkleTree(hash_leaves(nonces)) {}

ShortHash compute_root(const Nonce& nonce, std::size_t leaf_index,
                       std::span<const ShortHash> path) {
  return NonceTree::compute_root(hash_leaf(nonce), leaf_index, path);
}

}  // namespace tocsin::overlay::lease
