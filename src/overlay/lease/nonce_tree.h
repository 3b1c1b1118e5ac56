#pragma once

#include <span>

#include "overlay/lease/datagrams.h"
#include "overlay/merkle_tree.h"

namespace tocsin::overlay::lease {

// With it, one signature answers the nonces of a whole cell. Nobody can compute a root that
// contains a nonce before that nonce exists.
class NonceTree : public MerkleTree<ShortHash> {
 public:
  // Requires at least one nonce.
  explicit NonceTree(std::span<const Nonce> nonces);
};

[[nodiscard]] ShortHash compute_root(const Nonce& nonce, std::size_t leaf_index,
                                     std::span<const ShortHash> path);

}  // namespace tocsin::overlay::lease
