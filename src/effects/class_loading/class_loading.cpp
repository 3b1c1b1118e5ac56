#include "effects/class_loading/class_loading.h"

#include <algorithm>
#include <array>

#include "effects/class_loading/canary_class.h"
#include "effects/runtime_hooks/hook_message.h"
#include "effects/runtime_hooks/name_substitution.h"

namespace tocsin {
namespace {

using namespace std::string_view_literals;

// In a serialisation stream, a class name is followed by its serialVersionUID and its flags.
constexpr std::size_t kClassDescriptionBytes = 9;

std::vector<NameSubstitution> find_substitutions(NameFinder& finder, const Effect& effect) {
  std::vector<NameSubstitution> substitutions;
  if (effect.site.ends_with(hooks::kLookupSuffix)) {
    for (InputField& field : finder.find_fields(effect.subject, {})) {
      Bytes description(field.text.get_text().substr(field.range.end, kClassDescriptionBytes));
      substitutions.push_back({std::move(field), {std::move(description)}});
    }
  } else if (effect.subject.starts_with(hooks::kClassFileMagic) ||
             effect.subject.starts_with(hooks::kArchiveMagic)) {
    const auto encode_token = [&effect](const Bytes& token) {
      hooks::CanaryClass canary = hooks::parse_class_outline(effect.detail);
      canary.text = token;
      canary.min_bytes = effect.subject.size();
      return effect.subject.starts_with(hooks::kArchiveMagic) ? write_canary_archive(canary)
                                                              : write_canary_class(canary);
    };
    for (InputField& field : finder.find_fields(effect.subject, {}))
      substitutions.push_back({std::move(field), {}, encode_token});
  } else {
    // The host of the service itself may precede it, in an HTTP header.
    const auto [host, port] = parse_url_authority(effect.subject);
    const Bytes suffix = port.empty() ? "/" : fmt::format(":{}", port);
    for (InputField& field : finder.find_fields(host, std::array{ByteView(suffix)}))
      substitutions.push_back({std::move(field)});
  }
  return substitutions;
}

// As in "depot.Report" or "Server$Report".
bool has_class_name(ByteView input) {
  const auto is_lower = [](char byte) { return byte >= 'a' && byte <= 'z'; };
  for (std::size_t index = 2; index + 3 < input.size(); ++index) {
    if ((input[index] == '.' || input[index] == '$') && input[index + 1] >= 'A' &&
        input[index + 1] <= 'Z' && std::ranges::all_of(input.substr(index - 2, 2), is_lower) &&
        std::ranges::all_of(input.substr(index + 2, 2), is_lower))
      return true;
  }
  return false;
}

class ClassLoading final : public EffectClass {
 public:
  [[nodiscard]] ViolationType get_type() const override { return ViolationType::ClassLoading; }

  [[nodiscard]] InputRole find_input_role(ByteView input, const Effect& effect) const override {
    // Each is raw, in base64 or in hexadecimal.
    static constexpr std::array kStreams = {"\xac\xed\0\5"sv, "rO0AB"sv, "aced0005"sv,
                                            "ACED0005"sv};
    static constexpr std::array kClasses = {"\xca\xfe\xba\xbe\0"sv, "yv66vg"sv, "cafebabe00"sv};
    static constexpr std::array kArchives = {"PK\3\4"sv, "UEsDB"sv, "504b0304"sv};
    static constexpr std::array kUrls = {"://"sv, "%3A%2F%2F"sv, "%3a%2f%2f"sv, ":\\/\\/"sv};
    const auto is_in_input = [&](ByteView text) { return input.find(text) != ByteView::npos; };
    const auto has_any = [&](const auto& texts) { return std::ranges::any_of(texts, is_in_input); };
    const auto has_class_entry = [](const InputText& text) {
      return text.get_text().find(".class") != ByteView::npos;
    };
    if (has_any(kClasses) ||
        (has_any(kArchives) &&
         std::ranges::any_of(InputText::list_decodings(input), has_class_entry)))
      return InputRole::Supplier;
    // The monitor reports a connection with this type, and the hooks report their own subjects.
    const bool is_cause = effect.type == get_type() ? is_in_input(effect.subject) || has_any(kUrls)
                                                    : has_class_name(input);
    return is_cause || has_any(kStreams) ? InputRole::Cause : InputRole::None;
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
    if (profile.site.ends_with(hooks::kLookupSuffix)) {
      return fmt::format(
          "  {} admits only data, the types that its code expects, and classes that only compute\n"
          "  It lets pass: an expected type, and an effect of a method that the service calls\n",
          profile.site);
    }
    return fmt::format(
        "  {} defines classes only from configured origins and installed files\n"
        "  It lets pass: any class of a configured host, and one without an origin that only "
        "computes\n",
        profile.site);
  }
};

}  // namespace

const EffectClass& get_class_loading_class() {
  static const ClassLoading instance;
  return instance;
}

UrlAuthority parse_url_authority(ByteView url) {
  const std::size_t separator = url.find("://");
  if (separator == ByteView::npos || separator > url.find('/')) return {};
  ByteView authority = url.substr(separator + 3);
  authority = authority.substr(0, authority.find_first_of("/?#"));
  authority = authority.substr(authority.rfind('@') + 1);
  const std::size_t colon = authority.ends_with(']') ? ByteView::npos : authority.rfind(':');
  if (colon == ByteView::npos) return {authority};
  return {authority.substr(0, colon), authority.substr(colon + 1)};
}

}  // namespace tocsin
