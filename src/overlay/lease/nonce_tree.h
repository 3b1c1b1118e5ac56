#pragma once

#include <span>
#include <vector>

#include "overlay/lease/datagrams.h"

namespace tocsin::overlay::lease {

// A Merkle tree, with which one signature answers the nonces of a whole cell. Nobody can compute a
// root that contains a nonce before that nonce exists.
class NonceTree {
 public:
  // Requires at least one nonce.
  explicit NonceTree(std::span<const Nonce> nonces);

  [[nodiscard]] const ShortHash& get_root() const { return nodes_[1]; }
  // The siblings from the leaf up.
  [[nodiscard]] std::vector<ShortHash> get_path(std::size_t leaf_index) const;

 private:
  std::vector<ShortHash> nodes_;  // Node N has the children 2N and 2N + 1.
};

[[nodiscard]] ShortHash compute_root(const Nonce& nonce, std::size_t leaf_index,
                                     std::span<const ShortHash> path);

}  // namespace tocsin::overlay::lease
