#include "effects/script_injection/script_injection.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "effects/runtime_hooks/name_substitution.h"

namespace tocsin {
namespace {

std::vector<NameSubstitution> find_substitutions(NameFinder& finder, const Effect& effect) {
  static constexpr std::array<ByteView, 3> kUses = {"(", ".", "["};
  std::vector<NameSubstitution> substitutions;
  for (InputField& field : finder.find_fields(effect.subject, kUses))
    substitutions.push_back({std::move(field)});
  return substitutions;
}

// Random bytes rarely hold a name before a parenthesis amid this much text.
bool has_call(ByteView text) {
  constexpr std::size_t kMinTextBytes = 6;
  for (std::size_t index = 0; (index = text.find('(', index + 1)) != ByteView::npos;) {
    const auto previous = static_cast<unsigned char>(text[index - 1]);
    const ByteView context = text.substr(index - std::min(index, kMinTextBytes - 2), kMinTextBytes);
    if ((std::isalnum(previous) != 0 || ByteView("_])").find(text[index - 1]) != ByteView::npos) &&
        is_printable_ascii(context))
      return true;
  }
  return false;
}

class ScriptInjection final : public EffectClass {
 public:
  [[nodiscard]] ViolationType get_type() const override { return ViolationType::ScriptInjection; }

  // Injected code can have any effect.
  [[nodiscard]] InputRole find_input_role(ByteView input, const Effect& effect) const override {
    const auto is_cause = [&](const InputText& text) {
      if (effect.type == get_type()) return text.get_text().find(effect.subject) != ByteView::npos;
      return has_call(text.get_text());
    };
    return std::ranges::any_of(InputText::list_decodings(input), is_cause) ? InputRole::Cause
                                                                           : InputRole::None;
  }

  [[nodiscard]] std::vector<EffectCandidate> find_candidates(
      const ReplayScript& script, const ReplayOutcome& outcome,
      const EffectPolicy& policy) const override {
    return find_name_candidates(get_type(), script, outcome, policy, find_substitutions);
  }

  [[nodiscard]] Result<std::optional<EffectProof>> prove_candidate(
      const EffectCandidate& candidate, const ProofContext& context) const override {
    return prove_name_candidate(candidate, context, find_substitutions);
  }

  [[nodiscard]] std::string describe_check(const EffectProfile& profile) const override {
    return fmt::format(
        "  text evaluated at {} names only data, pure functions, and what the service supplies\n"
        "  It lets pass: reading the service's variables, and the calls of its own templates\n",
        profile.site);
  }
};

}  // namespace

const EffectClass& get_script_injection_class() {
  static const ScriptInjection instance;
  return instance;
}

}  // namespace tocsin
