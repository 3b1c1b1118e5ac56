#include "directive/directive_set.h"

#include <algorithm>
#include <tuple>

namespace tocsin {
namespace {

constexpr std::int64_t kMaxClockLagMs = std::int64_t{24} * 3600 * 1000;

bool matches_target(const Directive& directive, const DirectiveTarget& target) {
  return directive.kind == target.kind &&
         (directive.site.empty() || directive.site == target.site) &&
         (directive.service.empty() || directive.service == target.service) &&
         (directive.filter_id_prefixes.empty() ||
          std::ranges::any_of(directive.filter_id_prefixes, [&](const std::string& prefix) {
            return target.filter_id.starts_with(prefix);
          }));
}

}  // namespace

bool is_premature(const Directive& directive, std::int64_t unix_time_ms) {
  return unix_time_ms + kMaxClockLagMs < directive.issue_unix_ms;
}

DirectiveState get_directive_state(const Directive& directive, std::int64_t unix_time_ms) {
  if (directive.duration_ms == 0 || unix_time_ms >= directive.get_expiry_unix_ms())
    return DirectiveState::Expired;
  return is_premature(directive, unix_time_ms) ? DirectiveState::Premature
                                               : DirectiveState::Current;
}

Result<bool> DirectiveSet::add_directive(ByteView encoding, const PublicKey& operator_key) {
  if (has_encoding(encoding)) return false;
  TOCSIN_ASSIGN_OR_RETURN(directive, decode_directive(encoding, operator_key));
  const auto position = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return std::pair(entry.directive.issue_unix_ms, ByteView(entry.encoding)) <
           std::pair(directive.issue_unix_ms, encoding);
  });
  if (position - entries_.begin() == kMaxDirectiveCount) return false;
  entries_.insert(position, {std::move(directive), Bytes(encoding)});
  if (entries_.size() > kMaxDirectiveCount) entries_.pop_back();
  return true;
}

bool DirectiveSet::has_encoding(ByteView encoding) const {
  return std::ranges::find(entries_, encoding, &Entry::encoding) != entries_.end();
}

const Directive* DirectiveSet::find_current_directive(const DirectiveTarget& target,
                                                      std::int64_t unix_time_ms) const {
  for (const auto& [directive, encoding] : entries_) {
    if (!matches_target(directive, target) || is_premature(directive, unix_time_ms)) continue;
    return get_directive_state(directive, unix_time_ms) == DirectiveState::Current ? &directive
                                                                                   : nullptr;
  }
  return nullptr;
}

bool DirectiveSet::is_superseded(const Directive& directive, std::int64_t unix_time_ms,
                                 std::string_view site, std::string_view service) const {
  if (site.empty()) site = directive.site;
  if (service.empty()) service = directive.service;
  for (const Entry& newer : entries_) {
    if (&newer.directive == &directive) break;
    if (is_premature(newer.directive, unix_time_ms) && !is_premature(directive, unix_time_ms))
      continue;
    const auto is_covered = [&](std::string_view prefix) {
      // A prefix is long enough to select one filter, which a longer one names too.
      for (const std::string& longer : newer.directive.filter_id_prefixes) {
        if (!prefix.empty() && longer.starts_with(prefix)) prefix = longer;
      }
      return matches_target(newer.directive, {directive.kind, site, service, prefix});
    };
    const auto& prefixes = directive.filter_id_prefixes;
    if (prefixes.empty() ? is_covered("") : std::ranges::all_of(prefixes, is_covered)) return true;
  }
  return false;
}

std::vector<Bytes> DirectiveSet::list_encodings() const {
  std::vector<Bytes> encodings;
  encodings.reserve(entries_.size());
  for (const Entry& entry : entries_) encodings.push_back(entry.encoding);
  return encodings;
}

}  // namespace tocsin
