#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "directive/directive_set.h"
#include "tests/roster/sample_roster.h"

namespace tocsin {
namespace {

constexpr std::int64_t kTimeMs = 1'800'000'000'000;
constexpr DirectiveTarget kTarget{DirectiveKind::DisableFilters, "Hull", "manifest",
                                  "0123456789ab"};

Bytes sign_as_operator(const Directive& directive) {
  return require_value(sign_directive(directive, make_sample_key(0)));
}

bool add_signed_directive(DirectiveSet& set, const Directive& directive) {
  return require_value(
      set.add_directive(sign_as_operator(directive), make_sample_key(0).get_public_key()));
}

TEST(Directive, applies_only_within_its_scope) {
  for (auto [directive, expected] : std::vector<std::pair<Directive, bool>>{
           {{}, true},
           {{.site = "Hull", .service = "manifest", .filter_id_prefixes = {"ffffffff", "01234567"}},
            true},
           {{.kind = DirectiveKind::Observe}, false},
           {{.site = "Leeds"}, false},
           {{.service = "customs"}, false},
           {{.filter_id_prefixes = {"ffffffff"}}, false}}) {
    directive.issue_unix_ms = kTimeMs;
    directive.duration_ms = 10;
    DirectiveSet set;
    ASSERT_TRUE(add_signed_directive(set, directive));
    EXPECT_EQ(set.get_entries()[0].directive, directive);
    EXPECT_EQ(set.find_current_directive(kTarget, kTimeMs) != nullptr, expected);
  }
}

TEST(Directive, has_no_effect_after_its_expiry_or_with_an_unset_clock) {
  DirectiveSet set;
  add_signed_directive(set, {.issue_unix_ms = kTimeMs, .duration_ms = 10});
  EXPECT_NE(set.find_current_directive(kTarget, kTimeMs + 9), nullptr);
  EXPECT_EQ(set.find_current_directive(kTarget, kTimeMs + 10), nullptr);
  EXPECT_EQ(set.find_current_directive(kTarget, 0), nullptr);
}

TEST(Directive, is_not_superseded_by_one_from_a_clock_that_is_a_year_ahead) {
  DirectiveSet set;
  add_signed_directive(set, {.issue_unix_ms = kTimeMs + 31'536'000'000, .duration_ms = 1000});
  add_signed_directive(set, {.issue_unix_ms = kTimeMs, .duration_ms = 10});
  EXPECT_EQ(set.find_current_directive(kTarget, kTimeMs), &set.get_entries()[1].directive);
  EXPECT_FALSE(set.is_superseded(set.get_entries()[1].directive, kTimeMs));
}

TEST(Directive, cannot_be_replayed_after_its_cancellation_is_dropped) {
  DirectiveSet set;
  const Directive disablement{.issue_unix_ms = kTimeMs, .duration_ms = 100'000};
  add_signed_directive(set, {.issue_unix_ms = kTimeMs + 1});
  add_signed_directive(set, disablement);
  EXPECT_TRUE(set.is_superseded(set.get_entries()[1].directive, kTimeMs));
  for (std::int64_t index = 2; index < static_cast<std::int64_t>(kMaxDirectiveCount) + 4; ++index) {
    add_signed_directive(set, {DirectiveKind::OpenGates, kTimeMs + index});
    ASSERT_FALSE(add_signed_directive(set, disablement));
    ASSERT_EQ(set.find_current_directive(kTarget, kTimeMs + index), nullptr);
  }
}

TEST(Directive, converges_in_any_order) {
  std::vector<Directive> directives(kMaxDirectiveCount + 20);
  for (int index = 0; index < std::ssize(directives); ++index) {
    directives[index] = {.issue_unix_ms = index / 3, .reason = std::to_string(index)};
  }
  std::array<DirectiveSet, 2> sets;
  for (DirectiveSet& set : sets) {
    for (const Directive& directive : directives) add_signed_directive(set, directive);
    std::reverse(directives.begin(), directives.end());
  }
  EXPECT_EQ(sets[0].list_encodings(), sets[1].list_encodings());
}

TEST(Directive, names_each_invalid_value) {
  const PrivateKey key = make_sample_key(0);
  EXPECT_TRUE(
      has_error(sign_directive({.duration_ms = kMaxDirectiveDurationMs + 1}, key), "30 days"));
  EXPECT_TRUE(has_error(sign_directive({.filter_id_prefixes = {"abc"}}, key), "id=\"abc\""));
  EXPECT_TRUE(
      has_error(sign_directive({.reason = std::string(2000, 'x')}, key), "directive_bytes"));
  EXPECT_TRUE(has_error(decode_directive(sign_as_operator({}), make_sample_key(1).get_public_key()),
                        "not signed by"));
}

RC_GTEST_PROP(DirectiveProperty, rejects_any_modification,
              (std::size_t offset, std::uint8_t length, const Bytes& replacement)) {
  const Bytes encoding = sign_as_operator({.issue_unix_ms = kTimeMs, .site = "Hull"});
  const Bytes modified = Bytes(encoding).replace(offset % encoding.size(), length, replacement);
  RC_ASSERT(decode_directive(modified, make_sample_key(0).get_public_key()).has_value() ==
            (modified == encoding));
}

}  // namespace
}  // namespace tocsin
