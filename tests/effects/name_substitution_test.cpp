#include "effects/runtime_hooks/name_substitution.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "effects/class_loading/class_loading.h"
#include "effects/runtime_hooks/hook_message.h"
#include "effects/script_injection/script_injection.h"

namespace tocsin {
namespace {

// Proves the effect of `name` with a service that reaches a canary at `canary_site`, if its request
// has at most max_bytes. Returns the challenges, or none if there is no proof.
std::vector<Bytes> prove_name(const Bytes& message, const Bytes& name, std::size_t max_bytes,
                              const std::string& canary_site = "site") {
  const ReplayScript script{{message}};
  const ReplayOutcome outcome{.effects = {{ViolationType::ScriptInjection, name, "", "site"}}};
  const EffectPolicy policy;
  std::vector<Bytes> challenges;
  const auto replay = [&](const ReplayScript& challenge, const std::optional<Canary>& canary) {
    const Bytes& request = challenge.messages.front();
    if (request.size() > max_bytes || request.find(canary.value().token + '(') == Bytes::npos)
      return Result<ReplayOutcome>(ReplayOutcome());
    challenges.push_back(request);
    return Result<ReplayOutcome>(ReplayOutcome{.canary_effect = Effect{.site = canary_site}});
  };
  const EffectClass& effect_class = get_script_injection_class();
  for (const EffectCandidate& candidate : effect_class.find_candidates(script, outcome, policy)) {
    if (effect_class.prove_candidate(candidate, {script, outcome, policy, replay}).value())
      return challenges;
  }
  return {};
}

TEST(NameSubstitution, repeats_a_short_challenge_until_it_has_enough_bits) {
  EXPECT_EQ(prove_name("mark(1)", "mark", 100).size(), 1);
  EXPECT_EQ(prove_name("mark(1)", "mark", 7).size(), 3);
  EXPECT_EQ(prove_name("run_marker(1)", "run_marker", 13).size(), 1);
}

TEST(NameSubstitution, prefers_a_call_to_another_copy_of_the_name) {
  EXPECT_THAT(prove_name("/mark?a=mark(1)", "mark", 100),
              testing::ElementsAre(testing::StartsWith("/mark?a=q")));
}

TEST(NameSubstitution, proves_no_name_of_the_service_and_no_other_site) {
  EXPECT_TRUE(prove_name("remark(1)", "mark", 100).empty());
  EXPECT_TRUE(prove_name("mark(1)", "mark", 100, "other").empty());
}

TEST(UrlAuthority, is_the_host_that_a_loader_connects_to) {
  EXPECT_EQ(parse_url_authority("jar:http://depot@other:81/a.jar!/").host, "other");
  EXPECT_EQ(parse_url_authority("http://other:81#@depot/").port, "81");
  EXPECT_EQ(parse_url_authority("http://[::1]/").host, "[::1]");
  EXPECT_EQ(parse_url_authority("file:/srv/http://depot/").host, "");
}

RC_GTEST_PROP(HookMessage, fields_survive_and_any_bytes_decode, (const hooks::Fields& fields)) {
  RC_ASSERT(hooks::decode_fields(hooks::encode_fields(fields, hooks::kMaxRequestBytes)) == fields);
  for (const Bytes& field : fields)
    RC_ASSERT(hooks::decode_fields(field).size() <= field.size() / 4);
}

}  // namespace
}  // namespace tocsin
