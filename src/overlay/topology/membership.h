#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "overlay/topology/fleet_layout.h"
#include "overlay/types.h"

namespace tocsin::overlay {

// Identifies a host across roster versions, and determines its position in every ring.
using HostId = std::uint64_t;

// Requires a public key of at least 8 bytes.
[[nodiscard]] HostId compute_host_id(ByteView public_key);

struct Member {
  HostId host_id = 0;
  std::uint16_t site_index = 0;
  bool is_counted = true;  // False for intermittent and not yet installed hosts.
};

inline constexpr std::size_t kSiteRingCount = 32;

// The overlay's view of one roster version: pseudorandom rings over each site, and the roles in the
// lease. Adding or removing a host changes only that host's adjacencies, and no host can choose its
// own once it is enrolled. Immutable and thread-safe. Uses 40 bytes per host.
class Membership {
 public:
  // Scanning costs one pass over a ring's hosts per query, which suits one agent. Indexing sorts
  // every ring in advance (256 bytes per host), which suits a process that runs every host.
  enum class RingLookup : std::uint8_t { Scan, Index };
  // Successor and predecessor. Both equal the queried host if the ring has no other host.
  using AdjacentHosts = std::array<HostIndex, 2>;

  // `members` is ordered by HostIndex and is not empty.
  Membership(std::uint64_t version, std::vector<Member> members,
             RingLookup lookup = RingLookup::Scan, std::uint64_t revision = 0,
             std::shared_ptr<const Membership> base = nullptr);

  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  // Rises with each change that the issuer makes to one version. Hosts may differ by a few.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  // The operator's roster without the issuer's changes. Null if the two cannot differ in a way that
  // matters to release 0.5.0.
  [[nodiscard]] const Membership* get_base() const { return base_.get(); }
  [[nodiscard]] std::size_t get_host_count() const { return members_.size(); }
  [[nodiscard]] const FleetLayout& get_layout() const { return layout_; }
  [[nodiscard]] const Member& get_member(HostIndex host) const { return members_[host]; }
  [[nodiscard]] std::size_t get_site_count() const { return hosts_by_site_.size(); }
  [[nodiscard]] const std::vector<HostIndex>& get_site_hosts(std::size_t site_index) const {
    return hosts_by_site_[site_index];
  }
  [[nodiscard]] const std::vector<HostIndex>& get_counted_site_hosts(std::size_t site_index) const {
    return counted_hosts_by_site_[site_index];
  }
  // The number of hosts in the site of `host`.
  [[nodiscard]] std::size_t get_site_size(HostIndex host) const;
  [[nodiscard]] bool is_same_site(HostIndex first, HostIndex second) const {
    return members_[first].site_index == members_[second].site_index;
  }
  [[nodiscard]] std::optional<HostIndex> find_host(HostId host_id) const;

  // Requires ring < kSiteRingCount.
  [[nodiscard]] AdjacentHosts find_adjacent_in_site(HostIndex host, std::size_t ring) const;

 private:
  [[nodiscard]] std::uint64_t get_ring_position(HostIndex host, std::size_t ring) const;
  [[nodiscard]] AdjacentHosts scan_ring(const std::vector<HostIndex>& hosts, HostIndex host,
                                        std::size_t ring) const;
  void index_ring(const std::vector<HostIndex>& hosts, std::size_t ring);

  std::uint64_t version_;
  std::uint64_t revision_;
  std::shared_ptr<const Membership> base_;
  std::vector<Member> members_;
  std::vector<std::vector<HostIndex>> hosts_by_site_;
  std::vector<std::vector<HostIndex>> counted_hosts_by_site_;
  FleetLayout layout_;
  std::vector<HostIndex> hosts_by_id_;
  std::vector<AdjacentHosts> ring_index_;  // At host * kSiteRingCount + ring. Empty when scanning.
};

}  // namespace tocsin::overlay
