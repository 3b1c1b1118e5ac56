#pragma once

#include <string>
#include <vector>

#include "common/digest.h"
#include "roster/keys.h"

namespace tocsin {

// One datagram holds a directive.
inline constexpr std::size_t kMaxDirectiveBytes = 1024;
inline constexpr std::size_t kMinFilterPrefixLength = 8;
inline constexpr std::int64_t kMaxDirectiveDurationMs = std::int64_t{30} * 24 * 3600 * 1000;

// No kind can cause a filter or close a gate.
enum class DirectiveKind : std::uint8_t { DisableFilters, Observe, OpenGates, AllowQueries };

// An instruction of the operator to many hosts.
struct Directive {
  DirectiveKind kind = DirectiveKind::DisableFilters;
  std::int64_t issue_unix_ms = 0;  // On the operator's clock. It orders directives.
  std::int64_t duration_ms = 0;    // 0 only cancels the earlier directives within its scope.
  // The scope. An empty member selects all.
  std::string site;
  std::string service;
  std::vector<std::string> filter_id_prefixes;  // Lower-case hexadecimal.
  std::string reason;
  std::string querier;  // For AllowQueries: a host name.

  [[nodiscard]] std::int64_t get_expiry_unix_ms() const { return issue_unix_ms + duration_ms; }
  bool operator==(const Directive&) const = default;
};

[[nodiscard]] Result<Bytes> sign_directive(const Directive& directive,
                                           const PrivateKey& operator_key);
// Verifies the signature before it parses anything else.
[[nodiscard]] Result<Directive> decode_directive(ByteView encoding, const PublicKey& operator_key);

// The subcommand of `tocsin fleet` that issues such a directive.
[[nodiscard]] std::string_view get_action_name(DirectiveKind kind, bool is_cancellation);

}  // namespace tocsin
