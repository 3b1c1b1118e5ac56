#pragma once

#include "enrolment/roster_updates.h"
#include "tests/roster/sample_roster.h"

namespace tocsin {

using namespace std::chrono_literals;

inline constexpr TimePoint kStartTime{24h};

// Host I has make_sample_key(I), and is counted.
inline RosterHost make_counted_host(std::size_t index, std::string site = "site-0") {
  return {fmt::format("host-{:011}", index),
          std::move(site),
          {fmt::format("10.100.{}.{}", 100 + index / 100, 100 + index % 100), 17400},
          make_sample_key(index).get_public_key()};
}

// Host 0 is the issuer, and the last host is in site-1.
inline RosterPointer make_issued_roster(std::size_t host_count, IssuerGrant grant = {},
                                        std::uint64_t version = 1) {
  std::vector<RosterHost> hosts;
  for (std::size_t index = 0; index < host_count; ++index)
    hosts.push_back(
        make_counted_host(index, index > 0 && index + 1 == host_count ? "site-1" : "site-0"));
  grant.issuer_key = hosts.front().public_key;
  return require_value(
      authorise_issuer(make_sample_roster(hosts, version), grant, make_sample_operator_key()));
}

// The next revision, as a holder of the issuer's key can sign it.
inline Bytes sign_revision(const RosterPointer& roster,
                           const std::function<void(SupplementContent&)>& edit,
                           const PrivateKey& key = make_sample_key(0)) {
  SupplementContent content = get_supplement_content(*roster);
  ++content.revision;
  edit(content);
  return sign_supplement(content, *Roster::remove_supplement(roster), key);
}

inline void add_host(SupplementContent& content, const RosterHost& host) {
  content.added_hosts[host.public_key] = {host, content.tick};
}

}  // namespace tocsin
