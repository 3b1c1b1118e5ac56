#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "common/bytes.h"
#include "common/digest.h"
#include "common/endpoint.h"
#include "common/result.h"
#include "roster/keys.h"

namespace tocsin {

// A host's position in one roster version. Only the public key is stable across versions.
using HostIndex = std::uint32_t;

inline constexpr std::uint16_t kDefaultPeerPort = 17400;

inline constexpr std::size_t kMaxRosterHostCount = 250'000;
inline constexpr std::size_t kMaxRosterSiteCount = 10'000;
inline constexpr std::size_t kMaxRosterNameBytes = 253;
inline constexpr std::size_t kMaxRosterBytes = std::size_t{32} << 20;  // Also of a supplement.
inline constexpr std::size_t kMaxRosterFileBytes = 2 * kMaxRosterBytes + 64;

struct RosterHost {
  std::string name;
  std::string site;
  Endpoint address;  // Where the host's agent listens for peers.
  PublicKey public_key;
  bool is_intermittent = false;  // Often offline (a laptop): does not count towards leases.
  bool is_installed = true;      // False until the roll-out reaches it: does not count either.
  bool is_on_probation = false;  // An issuer has added it recently: does not count yet.

  [[nodiscard]] bool is_counted() const {
    return is_installed && !is_intermittent && !is_on_probation;
  }
  friend bool operator==(const RosterHost&, const RosterHost&) = default;
};

struct Supplement;

// A verified, immutable roster: the hosts that the operator has signed, with the changes in the
// issuer's supplement (supplement.h), if there is one. Thread-safe.
//
// Hosts are decoded on demand from the signed encoding, so memory use is that encoding (39 bytes
// per host, plus its name and address) and 8 bytes of index per host.
// Invariants: the signature is valid, there is at least one host, and public keys are unique.
// Every `index` parameter must be less than get_host_count().
class Roster {
 public:
  // Takes the content of a roster file. Verifies the signature with `operator_key` before it parses
  // a host.
  [[nodiscard]] static Result<std::shared_ptr<const Roster>> decode(Bytes encoding,
                                                                    const PublicKey& operator_key);
  [[nodiscard]] static Result<std::shared_ptr<const Roster>> load(const std::filesystem::path& path,
                                                                  const PublicKey& operator_key);
  // Replaces any supplement of `roster`. Checks the new one's signatures and sites, but not its
  // rate.
  [[nodiscard]] static Result<std::shared_ptr<const Roster>> add_supplement(
      const std::shared_ptr<const Roster>& roster, Bytes supplement_encoding);
  // The hosts that the operator has signed.
  [[nodiscard]] static std::shared_ptr<const Roster> remove_supplement(
      const std::shared_ptr<const Roster>& roster) {
    return roster->base_ ? roster->base_ : roster;
  }

  // These three describe what the operator has signed, which is all that version 0.5.0 knows.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] const Bytes& get_encoding() const { return base_ ? base_->encoding_ : encoding_; }
  [[nodiscard]] const Digest& get_digest() const { return digest_; }

  // Both are null without a supplement.
  [[nodiscard]] const Roster* get_base() const { return base_.get(); }
  [[nodiscard]] const Supplement* get_supplement() const { return supplement_.get(); }
  // The supplement's, or 0.
  [[nodiscard]] std::uint64_t get_revision() const;
  // By version and revision. The digests order two supplements that have the same revision.
  [[nodiscard]] bool is_newer_than(const Roster& other) const;
  // True for the host that the operator has authorised to enrol others.
  [[nodiscard]] bool is_issuer(HostIndex index) const;
  // The content of a roster file. Without a supplement that is get_encoding().
  [[nodiscard]] Bytes encode_file() const;

  [[nodiscard]] HostIndex get_host_count() const {
    return static_cast<HostIndex>(record_offsets_.size());
  }
  [[nodiscard]] const std::vector<std::string>& get_site_names() const { return site_names_; }

  [[nodiscard]] RosterHost get_host(HostIndex index) const;
  [[nodiscard]] std::vector<RosterHost> list_hosts() const;
  // These four do not allocate. A view is valid for the lifetime of the roster.
  [[nodiscard]] ByteView get_record_bytes(HostIndex index) const;  // Starts with a HostRecord.
  [[nodiscard]] std::uint32_t get_age(HostIndex index) const;      // See Supplement::get_age.
  [[nodiscard]] ByteView get_public_key_bytes(HostIndex index) const;
  [[nodiscard]] std::uint16_t get_site_index(HostIndex index) const;
  // Logarithmic in the host count.
  [[nodiscard]] std::optional<HostIndex> find_host(const PublicKey& public_key) const;
  // The host with the lowest public key that starts with `prefix`.
  [[nodiscard]] std::optional<HostIndex> find_host_by_prefix(ByteView prefix) const;
  // Like find_host, with an error that names the key and the roster version.
  [[nodiscard]] Result<HostIndex> get_host_index(const PublicKey& public_key) const;

 private:
  Roster() = default;
  Result<> parse_body(ByteView body);
  Result<> build_key_index();
  Result<> merge_supplement();
  [[nodiscard]] Result<> validate_added_hosts() const;

  std::shared_ptr<const Roster> base_;  // Set if supplement_ is. It then has the encoding.
  std::shared_ptr<const Supplement> supplement_;
  Bytes encoding_;
  Digest digest_;
  std::uint64_t version_ = 0;
  std::vector<std::string> site_names_;
  // By HostIndex. From first_added_index_ on they are offsets into the supplement's encoding.
  std::vector<std::uint32_t> record_offsets_;
  HostIndex first_added_index_ = kMaxRosterHostCount;
  std::vector<HostIndex> indexes_by_key_;  // Sorted by public key.
};

// Checks that a host or site name has 1..kMaxRosterNameBytes bytes of UTF-8 without control
// characters. `parameter` names it in the error.
[[nodiscard]] Result<> validate_roster_name(std::string_view parameter, std::string_view name);

// Detects a name, address or public key that two hosts share.
class UniqueHostFields {
 public:
  [[nodiscard]] Result<> add_host(const RosterHost& host);

 private:
  std::unordered_map<std::string, std::string> host_names_by_field_;
};

// Checks the limits above, and that names, addresses and public keys are unique.
[[nodiscard]] Result<> validate_roster_hosts(const std::vector<RosterHost>& hosts);

// Returns the signed encoding of `hosts`, whose order defines each HostIndex. `version` is >= 1.
[[nodiscard]] Result<Bytes> sign_roster(std::uint64_t version, const std::vector<RosterHost>& hosts,
                                        const PrivateKey& operator_key);

// The key that `encoding` names as its signer. Unauthenticated: use it only for display.
[[nodiscard]] Result<PublicKey> read_roster_signer(ByteView encoding);

}  // namespace tocsin
