#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "overlay/topology/membership.h"

namespace tocsin::overlay {

// The distinct hosts adjacent to one host on rings 0, 1, 2 and so on, computed on demand. Every
// prefix is a uniform sample, and two hosts list each other at about the same position.
class CandidateList {
 public:
  // `membership` must outlive the list.
  CandidateList(const Membership& membership, HostIndex self);

  // The number of other hosts in the site.
  [[nodiscard]] std::size_t get_population() const { return population_; }
  // The population, up to two hosts per ring.
  [[nodiscard]] std::size_t get_max_size() const;
  // Returns min(count, get_max_size()) hosts. A call with a greater count invalidates the span.
  [[nodiscard]] std::span<const HostIndex> get_prefix(std::size_t count);

 private:
  void add_candidate(HostIndex host);

  const Membership* membership_;
  HostIndex self_;
  std::size_t population_;
  std::size_t next_ring_ = 0;
  std::vector<HostIndex> hosts_;
};

}  // namespace tocsin::overlay
