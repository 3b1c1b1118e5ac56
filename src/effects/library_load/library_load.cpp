#include "effects/library_load/library_load.h"

#include <algorithm>

#include "effects/directories.h"
#include "effects/input_text.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxLibraryCount = 16;  // Of one replay.

struct LibraryContent {
  std::uint64_t size_bytes = 0;
  ByteView prefix = kLibraryMagic;
};

LibraryContent decode_content(ByteView detail) {
  if (detail.size() < sizeof(std::uint64_t) + kLibraryMagic.size()) return {};
  return {load_big_endian<std::uint64_t>(detail), detail.substr(sizeof(std::uint64_t))};
}

// Returns the first bytes of the input that hold the library's prefix.
std::optional<InputField> find_upload(std::span<const ByteView> messages, const Effect& effect) {
  if (effect.type != ViolationType::LibraryLoad) return std::nullopt;
  const ByteView prefix = decode_content(effect.detail).prefix;
  const std::boyer_moore_searcher searcher(prefix.begin(), prefix.end());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    for (InputText& input : InputText::list_decodings(messages[index])) {
      const ByteView text = input.get_text();
      const auto offset =
          static_cast<std::size_t>(searcher(text.begin(), text.end()).first - text.begin());
      if (offset < text.size())
        return InputField{index, std::move(input), {offset, offset + prefix.size()}};
    }
  }
  return std::nullopt;
}

std::optional<InputField> find_upload(const ReplayScript& script, const Effect& effect) {
  return find_upload(std::vector<ByteView>(script.messages.begin(), script.messages.end()), effect);
}

class LibraryLoadClass final : public EffectClass {
 public:
  [[nodiscard]] ViolationType get_type() const override { return ViolationType::LibraryLoad; }

  [[nodiscard]] InputRole find_input_role(ByteView input, const Effect& effect) const override {
    return find_upload({&input, 1}, effect) ? InputRole::Supplier : InputRole::None;
  }

  [[nodiscard]] std::vector<EffectCandidate> find_candidates(
      const ReplayScript& script, const ReplayOutcome& outcome,
      const EffectPolicy& /*policy*/) const override {
    std::vector<EffectCandidate> candidates;
    std::size_t library_count = 0;
    for (const Effect& effect : outcome.effects) {
      if (effect.type != get_type() || ++library_count > kMaxLibraryCount) continue;
      std::optional<InputField> upload = find_upload(script, effect);
      if (!upload) continue;
      // The minimiser then spends no replay on the rest of the library.
      upload->range.end =
          upload->range.begin +
          std::min<std::size_t>(decode_content(effect.detail).size_bytes,
                                upload->text.get_text().size() - upload->range.begin);
      candidates.push_back({effect, upload->get_location()});
    }
    return candidates;
  }

  // The canary travels in the input, so a service that checks a signature refuses it. The loader
  // ignores the rest of the client's library, which follows it.
  [[nodiscard]] Result<std::optional<EffectProof>> prove_candidate(
      const EffectCandidate& candidate, const ProofContext& context) const override {
    const std::optional<InputField> upload = find_upload(context.script, candidate.effect);
    if (!upload) return std::nullopt;
    EffectChallenge challenge{.canary = {get_type(), generate_token(kTokenBytes)}};
    Bytes library = make_canary_library(challenge.canary.token);
    library += upload->get_value().substr(std::min(library.size(), upload->range.size()));
    challenge.script = replace_field(context.script, *upload, library);
    TOCSIN_ASSIGN_OR_RETURN(outcome, context.replay(challenge.script, challenge.canary));
    if (!outcome.canary_effect || outcome.canary_effect->site != candidate.effect.site)
      return std::nullopt;
    // A service may give each upload a directory with a random name.
    std::string_view directory = get_parent_directory(candidate.effect.subject);
    while (directory.size() > 1 && !is_below_directory(outcome.canary_effect->subject, directory))
      directory = get_parent_directory(directory);
    return EffectProof{std::move(challenge),
                       {get_type(), candidate.effect.site, {Bytes(directory)}}};
  }

  [[nodiscard]] std::vector<Bytes> list_exploit_keys(ByteView input,
                                                     const Effect& effect) const override {
    if (find_input_role(input, effect) == InputRole::None) return {};
    return {"library directory " + Bytes(get_parent_directory(effect.subject))};
  }

  [[nodiscard]] std::string describe_check(const EffectProfile& profile) const override {
    std::string text = "  fails each mapping as code of a file that a client has supplied\n";
    for (const Bytes& directory : profile.values)
      text += fmt::format("  upload directory: {}\n", escape_bytes(directory));
    return text + "  not checked: a file in another directory whose upload is no longer logged\n";
  }
};

}  // namespace

Bytes encode_library_detail(std::uint64_t size_bytes, ByteView prefix) {
  Bytes detail;
  append_big_endian(detail, size_bytes);
  return detail.append(prefix);
}

const EffectClass& get_library_load_class() {
  static const LibraryLoadClass instance;
  return instance;
}

}  // namespace tocsin
