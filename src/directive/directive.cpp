#include "directive/directive.h"

#include <array>

#include "alert/alert.h"
#include "directive/directive.pb.h"
#include "roster/roster.h"

namespace tocsin {
namespace {

constexpr ByteView kMagic = "TOCSIN DIRECTIVE 1\n";
constexpr std::int64_t kMaxIssueUnixMs = std::int64_t{1} << 47;

Result<> validate_directive(const Directive& directive) {
  if (directive.issue_unix_ms < 0 || directive.issue_unix_ms > kMaxIssueUnixMs) {
    return make_error("issue_unix_ms={} is outside 0..{}", directive.issue_unix_ms,
                      kMaxIssueUnixMs);
  }
  if (directive.duration_ms < 0 || directive.duration_ms > kMaxDirectiveDurationMs) {
    return make_error("duration={}ms exceeds 30 days", directive.duration_ms);
  }
  if (!directive.site.empty()) TOCSIN_RETURN_IF_ERROR(validate_roster_name("site", directive.site));
  if (!directive.querier.empty())
    TOCSIN_RETURN_IF_ERROR(validate_roster_name("host", directive.querier));
  if (!directive.service.empty()) TOCSIN_RETURN_IF_ERROR(validate_service_name(directive.service));
  for (const std::string& prefix : directive.filter_id_prefixes) {
    if (prefix.size() < kMinFilterPrefixLength || prefix.size() > 2 * sizeof(BugId) ||
        prefix.find_first_not_of("0123456789abcdef") != std::string::npos) {
      return make_error("id=\"{}\" is not {} to {} hexadecimal digits of a filter ID",
                        escape_bytes(prefix), kMinFilterPrefixLength, 2 * sizeof(BugId));
    }
  }
  return {};
}

}  // namespace

Result<Bytes> sign_directive(const Directive& directive, const PrivateKey& operator_key) {
  TOCSIN_RETURN_IF_ERROR(validate_directive(directive));
  directive_wire::Body body;
  body.set_kind(static_cast<std::uint32_t>(directive.kind));
  body.set_issue_unix_ms(directive.issue_unix_ms);
  body.set_duration_ms(directive.duration_ms);
  body.set_site(directive.site);
  body.set_service(directive.service);
  for (const std::string& prefix : directive.filter_id_prefixes)
    body.add_filter_id_prefixes(prefix);
  body.set_reason(directive.reason);
  body.set_querier(directive.querier);
  Bytes encoding = Bytes(kMagic) + body.SerializeAsString();
  encoding += operator_key.sign_message(encoding);
  if (encoding.size() > kMaxDirectiveBytes) {
    return make_error("directive_bytes={} exceeds {}; shorten the reason or the filter IDs",
                      encoding.size(), kMaxDirectiveBytes);
  }
  return encoding;
}

Result<Directive> decode_directive(ByteView encoding, const PublicKey& operator_key) {
  if (!encoding.starts_with(kMagic) || encoding.size() < kMagic.size() + kSignatureBytes ||
      encoding.size() > kMaxDirectiveBytes) {
    return make_error("not a signed directive of format version 1");
  }
  const ByteView content = encoding.substr(0, encoding.size() - kSignatureBytes);
  if (!operator_key.verify_signature(content, encoding.substr(content.size()))) {
    return make_error("the directive is damaged, or not signed by operator_key={}",
                      operator_key.to_string());
  }
  directive_wire::Body body;
  if (!body.ParseFromString(Bytes(content.substr(kMagic.size()))) ||
      body.kind() > static_cast<std::uint32_t>(DirectiveKind::AllowQueries)) {
    return make_error("the directive is malformed, or kind={} is unknown", body.kind());
  }
  Directive directive{static_cast<DirectiveKind>(body.kind()),
                      static_cast<std::int64_t>(body.issue_unix_ms()),
                      static_cast<std::int64_t>(body.duration_ms()),
                      body.site(),
                      body.service(),
                      {body.filter_id_prefixes().begin(), body.filter_id_prefixes().end()},
                      body.reason(),
                      body.querier()};
  TOCSIN_RETURN_IF_ERROR(validate_directive(directive));
  return directive;
}

std::string_view get_action_name(DirectiveKind kind, bool is_cancellation) {
  constexpr std::array<std::string_view, 8> kNames = {
      "disable-filters", "enable-filters", "observe",       "reset-mode",
      "open-gates",      "reset-gates",    "allow-queries", "reset-queries"};
  return kNames.at(2 * static_cast<std::size_t>(kind) + (is_cancellation ? 1 : 0));
}

}  // namespace tocsin
