#pragma once

#include <span>

#include "directive/directive.h"

namespace tocsin {

inline constexpr std::size_t kMaxDirectiveCount = 128;

enum class DirectiveState : std::uint8_t { Premature, Current, Expired };

// A directive that was issued over a day ahead of the host's clock is premature. Otherwise a peer
// could replay any old directive to a host whose clock is unset. It supersedes nothing, because the
// issuer's clock may be the wrong one.
[[nodiscard]] bool is_premature(const Directive& directive, std::int64_t unix_time_ms);
[[nodiscard]] DirectiveState get_directive_state(const Directive& directive,
                                                 std::int64_t unix_time_ms);

struct DirectiveTarget {
  DirectiveKind kind = DirectiveKind::DisableFilters;
  std::string_view site;
  std::string_view service;
  std::string_view filter_id;  // Hexadecimal.
};

// The newest kMaxDirectiveCount directives, expired ones included. No I/O.
// Invariants:
// - The content depends neither on the order of additions nor on a clock, so all hosts converge.
// - Only the newest directive for a target counts, and it is dropped after all that it supersedes.
//   So adding an old directive again has no effect.
class DirectiveSet {
 public:
  struct Entry {
    Directive directive;
    Bytes encoding;
  };

  // Returns whether the set changed.
  [[nodiscard]] Result<bool> add_directive(ByteView encoding, const PublicKey& operator_key);

  [[nodiscard]] bool has_encoding(ByteView encoding) const;
  // Returns null unless the newest directive for `target` is current.
  [[nodiscard]] const Directive* find_current_directive(const DirectiveTarget& target,
                                                        std::int64_t unix_time_ms) const;
  // Whether one newer directive covers the whole scope of `directive`, which is an entry's.
  // `site` and `service` narrow that scope.
  [[nodiscard]] bool is_superseded(const Directive& directive, std::int64_t unix_time_ms,
                                   std::string_view site = {}, std::string_view service = {}) const;

  // Newest first.
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] std::vector<Bytes> list_encodings() const;

 private:
  std::vector<Entry> entries_;
};

}  // namespace tocsin
