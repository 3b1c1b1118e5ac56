#include "verifier/redaction.h"

#include <algorithm>
#include <functional>
#include <set>

#include "binding/login_requests.h"
#include "binding/replica_login.h"
#include "binding/request_values.h"
#include "verifier/minimiser.h"
#include "verifier/verifier.h"

namespace tocsin {
namespace {

using binding::ByteRange;
using binding::ConfigurationValue;
using binding::MessageRange;
using binding::RequestValue;

// A request can repeat a shorter value of the configuration by chance.
constexpr std::size_t kMinUnlabelledSecretBytes = 8;
constexpr std::size_t kMaxValueCount = 64;
constexpr std::size_t kMaxProbeCount = 8;  // Each costs up to three replays.

Alert replace_script(Alert alert, ReplayScript script) {
  alert.messages = std::move(script.messages);
  alert.layout = std::move(script.layout);
  return alert;
}

ByteView trim_punctuation(ByteView text) {
  const auto is_punctuation = [](char byte) {
    return binding::is_text_byte(byte) && !binding::is_word_byte(byte);
  };
  while (!text.empty() && is_punctuation(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_punctuation(text.back())) text.remove_suffix(1);
  return text;
}

std::vector<binding::ConfigurationText> list_all_texts(const ReplayBackend& backend) {
  std::vector<binding::ConfigurationText> texts = backend.list_configuration_texts();
  std::ranges::move(backend.list_shared_texts(), std::back_inserter(texts));
  return texts;
}

bool withholds_credentials(CredentialDisclosure disclosure) {
  return disclosure == CredentialDisclosure::Never || disclosure == CredentialDisclosure::Auto;
}

// An array of small numbers also decodes as UTF-16LE, but to any characters of its range.
bool resembles_words(ByteView wide_text) {
  constexpr std::size_t kMinUnitCount = 8;
  const std::size_t unit_count = wide_text.size() / 2;
  std::size_t ascii_count = 0;
  std::size_t word_count = 0;
  std::set<char> high_bytes;
  for (std::size_t offset = 0; offset < 2 * unit_count; offset += 2) {
    const char low = wide_text[offset];
    high_bytes.insert(wide_text[offset + 1]);
    if (wide_text[offset + 1] != 0) continue;
    if (!binding::is_text_byte(low)) return false;
    ++ascii_count;
    word_count += binding::is_word_byte(low) || low == ' ' ? 1 : 0;
  }
  return unit_count >= kMinUnitCount && high_bytes.size() <= 2 && ascii_count > 0 &&
         5 * word_count >= 4 * ascii_count;
}

// A date, an address or a version.
bool is_number_sequence(ByteView text) {
  return text.find_first_not_of("0123456789-./") == ByteView::npos &&
         std::ranges::count_if(text, std::not_fn(binding::is_digit)) >= 2;
}

bool is_letter(char byte) {
  return binding::is_word_byte(byte) || static_cast<std::uint8_t>(byte) > INT8_MAX;
}

bool is_not_control_byte(char byte) { return static_cast<std::uint8_t>(byte) >= ' '; }
bool is_string_byte(char byte) { return is_not_control_byte(byte) && byte != '"'; }

struct Credential {
  MessageRange position;
  bool may_be_hashed = false;  // Otherwise it is a constant of the build, or likely no password.
  bool is_delimited = false;   // In a binary message, its range can include a length or a tag.
  ByteRange labelled_range;
};

// Whether the service judges the value at `position` before the rest of the last message has
// arrived, as it does a pipelined login: its replies to the message's start differ with filler.
bool is_judged_before_exploit(Replayer& replayer, const Alert& alert, const MessageRange& position,
                              bool is_in_text) {
  const auto [message_index, range] = position;
  ReplayScript script = to_script(alert);
  const ByteView message = alert.messages[message_index];
  const std::size_t end = is_in_text
                              ? std::min(message.find('\n', range.end), message.size()) + 1
                              : binding::widen_range(message, range, is_not_control_byte).end;
  if (end >= message.size()) return false;
  replace_bytes(script, message_index, end, message.size() - end, {});
  ReplayScript blanked = script;
  replace_bytes(blanked, message_index, range.begin, range.size(),
                binding::blank_value(range.slice(message)));
  const Result<ReplayOutcome> outcome = replayer.replay_script(script);
  if (!outcome || outcome->end != ReplayEnd::Completed) return false;
  const Result<ReplayOutcome> blanked_outcome = replayer.replay_script(blanked);
  if (!blanked_outcome || blanked_outcome->replies == outcome->replies) return false;
  if (count_session_bytes(blanked_outcome->replies) != count_session_bytes(outcome->replies))
    return true;
  // Replies of one length may differ only in a time or a nonce.
  const Result<ReplayOutcome> repeated_outcome = replayer.replay_script(script);
  return !repeated_outcome || repeated_outcome->replies == outcome->replies;
}

// Says whether a value of the last message is in a request of its own.
using PipelinePredicate = std::function<bool(const MessageRange&, bool is_in_text)>;

class Redactor {
 public:
  Redactor(const ReplayBackend& backend, const Alert& alert)
      : backend_(backend), controlling_range_(to_input_range(alert.messages, alert.location)) {}

  // Returns whether it has changed the script.
  bool add_placeholders(ReplayScript& script, std::span<const Effect> effects) const {
    const binding::ValuePrefilter prefilter(script.messages);
    const auto configured_values = binding::list_configuration_values(
        backend_.list_configuration_texts(),
        [&](ByteView value) { return prefilter.may_contain_value(value); });
    std::size_t count = 0;
    const auto replace_value = [&](const MessageRange& position,
                                   std::span<const ConfigurationValue> values,
                                   const auto& is_secret) {
      if (count == binding::kMaxPlaceholderCount) return false;
      const auto match = binding::find_configured_value(script, position, values);
      if (!match || is_controlling(script, match->target) || !is_secret(match->value)) return false;
      binding::add_placeholder(script, *match);
      ++count;
      return true;
    };
    // A password can consist of delimiters and of parts that are too short to be values.
    for (const ConfigurationValue& value : list_repeated_secrets(script, configured_values)) {
      for (std::size_t index = 0; index < script.messages.size(); ++index) {
        while (replace_value({index, {0, script.messages[index].size()}}, {&value, 1},
                             [](const ConfigurationValue& /*value*/) { return true; }))
          continue;
      }
    }
    std::vector<RequestValue> values = list_values(script, /*includes_assigned=*/false);
    values.resize(std::min(values.size(), kMaxValueCount));
    for (const RequestValue& value : values) {
      replace_value(value.position, configured_values, [&](const ConfigurationValue& configured) {
        return is_secret(value, configured);
      });
    }
    // The shared texts hold many common words, so they explain only what resembles a password.
    const std::vector<Credential> credentials = list_credentials(script, effects);
    if (credentials.empty() || backend_.list_shared_texts().empty()) return count > 0;
    const auto all_values = binding::list_configuration_values(
        list_all_texts(backend_),
        [&](ByteView value) { return prefilter.may_contain_value(value); });
    for (const Credential& credential :
         std::span(credentials).first(std::min(credentials.size(), kMaxValueCount))) {
      replace_value(credential.position, all_values, [&](const ConfigurationValue& configured) {
        return configured.text.size() == credential.position.range.size();
      });
    }
    return count > 0;
  }

  // Returns the values that may be passwords. `effects` are those of the script's proof.
  [[nodiscard]] std::vector<Credential> list_credentials(
      const ReplayScript& script, std::span<const Effect> effects,
      const PipelinePredicate& is_pipelined = {}) const {
    std::vector<Credential> credentials;
    // After kMaxValueCount searches of the code, each further value counts as a secret.
    std::size_t search_count = 0;
    const auto add_value = [&](const Session& messages, const RequestValue& value,
                               const MessageRange& position) {
      if (!binding::resembles_credential(messages, value, /*may_be_login=*/true)) return;
      const bool needs_login =
          !binding::resembles_credential(messages, value, /*may_be_login=*/false);
      if (needs_login && !value.is_in_login_request && !has_digest()) return;
      const ByteView text = value.position.slice(messages);
      const bool is_searched = ++search_count <= kMaxValueCount;
      if (!value.has_credential_label && is_searched && is_explained(text, effects)) return;
      // Without a hash, a replica can accept only a password that its code holds.
      const bool may_be_hashed =
          value.has_credential_label
              ? has_digest() || !is_searched || !backend_.is_program_constant(text)
              : has_login_evidence(script, value, text, position, is_pipelined);
      if (needs_login && !may_be_hashed) return;
      credentials.push_back(
          {position, !value.is_name && may_be_hashed,
           value.has_credential_label || value.is_in_text,
           &messages == &script.messages ? value.labelled_range : position.range});
    };
    for (const RequestValue& value : list_values(script, /*includes_assigned=*/true))
      add_value(script.messages, value, value.position);
    for (const auto& [position, text] : binding::list_wide_texts(script.messages)) {
      if (!resembles_words(position.slice(script.messages))) continue;
      const ReplayScript narrow{{text}};
      for (const RequestValue& value : binding::list_request_values(narrow)) {
        const auto [begin, end] = value.position.range;
        const MessageRange wide{position.message_index,
                                {position.range.begin + 2 * begin, position.range.begin + 2 * end}};
        if (!is_controlling(script, wide)) add_value(narrow.messages, value, wide);
      }
    }
    return credentials;
  }

  // A password can hold delimiters, so `credential` may be only a part of it. No host that needs
  // the withheld part can verify the alert, so this overwrites the rest of its labelled value, or
  // else of its line or quoted string. Punctuation, a command, small numbers and words of the build
  // stay.
  void blank_surrounding_text(ReplayScript& script, const Credential& credential) const {
    constexpr std::size_t kMinPublicWordBytes = 4;
    const auto [message_index, position] = credential.position;
    Bytes& message = script.messages[message_index];
    const bool is_labelled = credential.labelled_range.size() > 0;
    const ByteRange text = is_labelled ? credential.labelled_range
                                       : binding::widen_range(message, position, is_string_byte);
    const ByteRange field = binding::widen_range(
        message, position, [](char byte) { return byte != ' ' && is_string_byte(byte); });
    for (std::size_t offset = text.begin, search_count = 0; offset < text.end; ++offset) {
      if (!is_letter(message[offset])) continue;
      const ByteRange range = binding::widen_range(message, {offset, offset}, is_letter);
      const ByteView word = range.slice(message);
      offset = range.end;
      if (is_controlling(script, {message_index, range}) ||
          is_bound(script.layout, message_index, range.begin, range.size()))
        continue;
      const bool is_command =
          range.begin == text.begin && std::ranges::all_of(word, binding::is_upper_case);
      const bool is_syntax =
          !is_labelled &&
          (is_command || (word.size() < kMinPublicWordBytes
                              ? !range.overlaps(field) && binding::is_decimal(word)
                              : ++search_count <= kMaxValueCount && is_public(word)));
      if (is_syntax) continue;
      for (char& byte : std::span(message).subspan(range.begin, range.size()))
        byte = binding::get_filler(byte);
    }
  }

 private:
  [[nodiscard]] bool has_digest() const {
    if (!has_digest_) has_digest_ = binding::has_digest(backend_.list_configuration_texts());
    return *has_digest_;
  }

  // For an unlabelled value. Most of those that an exploit needs are a part of it.
  [[nodiscard]] bool has_login_evidence(const ReplayScript& script, const RequestValue& value,
                                        ByteView text, const MessageRange& position,
                                        const PipelinePredicate& is_pipelined) const {
    if (value.is_in_login_request) return true;
    if (is_number_sequence(text) || text.starts_with('/')) return false;
    if (position.message_index + 1 < script.messages.size())
      return has_digest() || !backend_.get_settings().seed_data.empty();
    return is_pipelined && has_digest() && is_pipelined(position, value.is_in_text);
  }

  // Returns the likely passwords that the script holds as they are, longest first.
  [[nodiscard]] std::vector<ConfigurationValue> list_repeated_secrets(
      const ReplayScript& script, std::span<const ConfigurationValue> values) const {
    constexpr std::size_t kMaxSearchedBytes = std::size_t{256} << 20;
    const Bytes input = concatenate_messages(script.messages);
    std::vector<ConfigurationValue> secrets;
    std::size_t searched_bytes = 0;
    for (const ConfigurationValue& value : values) {
      if (!value.has_credential_label && (value.text.size() < kMinUnlabelledSecretBytes ||
                                          (searched_bytes += input.size()) > kMaxSearchedBytes))
        continue;
      if (value.text.size() >= binding::kMinConfiguredValueBytes &&
          !binding::is_decimal(value.text) && input.find(value.text) != Bytes::npos &&
          value.text.find_first_not_of(binding::kCredentialFiller) != Bytes::npos &&
          !is_public(value.text))
        secrets.push_back(value);
    }
    std::ranges::stable_sort(secrets, std::greater(),
                             [](const ConfigurationValue& value) { return value.text.size(); });
    return secrets;
  }

  // Those with a credential's label come first, because each value costs a search.
  [[nodiscard]] std::vector<RequestValue> list_values(const ReplayScript& script,
                                                      bool includes_assigned) const {
    std::vector<RequestValue> values = binding::list_request_values(script);
    std::erase_if(values, [&](const RequestValue& value) {
      return (value.is_keyword && !(includes_assigned && value.is_assigned)) ||
             is_controlling(script, value.position);
    });
    std::ranges::stable_sort(values, {},
                             [](const RequestValue& value) { return !value.has_credential_label; });
    return values;
  }

  [[nodiscard]] bool is_controlling(const ReplayScript& script,
                                    const MessageRange& position) const {
    const InputLocation location{static_cast<std::uint32_t>(position.message_index),
                                 static_cast<std::uint32_t>(position.range.begin),
                                 static_cast<std::uint32_t>(position.range.size())};
    return count_overlapping_bytes(to_input_range(script.messages, location), controlling_range_) >
           0;
  }

  [[nodiscard]] bool is_public(ByteView word) const {
    return backend_.get_settings().probe_request.find(word) != Bytes::npos ||
           backend_.is_code_word(word, /*includes_c_library=*/true);
  }

  // Whether an unlabelled value is a word of the build, or names a file or an effect's subject.
  [[nodiscard]] bool is_explained(ByteView text, std::span<const Effect> effects) const {
    // In a binary message, the last byte of a length can precede it.
    if (binding::count_binary_bytes(text) == 1 && binding::count_binary_bytes(text.substr(1)) == 0)
      text.remove_prefix(1);
    const ByteView word = trim_punctuation(text);
    const ByteView name = word.substr(word.rfind('/') + 1);
    return std::ranges::any_of(
               effects,
               [&](const Effect& effect) { return effect.subject.find(name) != Bytes::npos; }) ||
           backend_.is_file_name(name) || is_public(word) || backend_.is_program_constant(word);
  }

  [[nodiscard]] bool is_secret(const RequestValue& value,
                               const ConfigurationValue& configured) const {
    return value.has_credential_label || configured.is_secret() || !is_public(configured.text);
  }

  const ReplayBackend& backend_;
  InputRange controlling_range_;
  mutable std::optional<bool> has_digest_;
};

// `alert` is proven_alert with placeholders.
bool proves_bug(Replayer& replayer, const Alert& alert, const Alert& proven_alert, const Bug& bug,
                const KnownBugs& known_bugs) {
  // A program that a client names has no proof with a placeholder.
  if (alert.type != ViolationType::FunctionArgument &&
      fill_alert(replayer.get_backend(), alert).alert == proven_alert)
    return true;
  for (int attempt = 0; attempt < kMaxRemovalAttemptCount; ++attempt) {
    const auto verification =
        verify_alert(replayer, alert, ClaimMatching::Exact, TracingPolicy::Never, known_bugs);
    if (verification) return verification->proof && verification->proof->bug == bug;
  }
  return false;
}

}  // namespace

RedactedAlert redact_alert(Replayer& replayer, const Alert& alert, const Bug& bug,
                           std::span<const Effect> effects, const KnownBugs& known_bugs) {
  const CredentialDisclosure disclosure =
      replayer.get_backend().get_settings().credential_disclosure;
  const Redactor redactor(replayer.get_backend(), alert);
  ReplayScript script = to_script(alert);
  const bool has_configured_secret = redactor.add_placeholders(script, effects);
  if (has_configured_secret && !withholds_credentials(disclosure) &&
      (disclosure == CredentialDisclosure::Always ||
       !proves_bug(replayer, replace_script(alert, script), alert, bug, known_bugs)))
    return {alert, /*may_hold_credential=*/true};

  bool has_credential = false;
  std::vector<Credential> withheld;
  std::size_t probe_count = 0;
  const auto is_pipelined = [&](const MessageRange& position, bool is_in_text) {
    return withholds_credentials(disclosure) && ++probe_count <= kMaxProbeCount &&
           is_judged_before_exploit(replayer, alert, position, is_in_text);
  };
  for (const Credential& credential : redactor.list_credentials(script, effects, is_pipelined)) {
    const bool is_withheld = disclosure == CredentialDisclosure::Never ||
                             (disclosure == CredentialDisclosure::Auto && credential.may_be_hashed);
    if (is_withheld) {
      binding::add_empty_placeholder(script, credential.position);
      withheld.push_back(credential);
    }
    has_credential |= !is_withheld;
  }
  withheld.resize(std::min(withheld.size(), kMaxValueCount));
  for (const Credential& credential : withheld) redactor.blank_surrounding_text(script, credential);
  return {replace_script(alert, std::move(script)), has_credential};
}

std::optional<ReplayScript> withhold_credentials(const ReplayBackend& backend,
                                                 ReplayScript script) {
  const ReplicaSettings& settings = backend.get_settings();
  if (!withholds_credentials(settings.credential_disclosure) || !settings.login.empty())
    return std::nullopt;
  const Redactor redactor(backend, {.messages = script.messages});
  ReplayScript redacted = script;
  redactor.add_placeholders(redacted, {});
  bool is_changed = false;
  for (const Credential& credential : redactor.list_credentials(redacted, {})) {
    if (!credential.may_be_hashed || !credential.is_delimited) continue;
    const MessageRange& position = credential.position;
    script.messages[position.message_index].replace(position.range.begin, position.range.size(),
                                                    position.range.size(),
                                                    binding::kCredentialFiller);
    is_changed = true;
  }
  return is_changed ? std::optional(std::move(script)) : std::nullopt;
}

FilledAlert fill_alert(const ReplayBackend& backend, const Alert& alert) {
  ReplayScript script = to_script(alert);
  if (!binding::has_placeholders(script)) return {alert};
  const auto texts = list_all_texts(backend);
  Alert filled = alert;
  const bool is_certain = binding::fill_placeholders(script, filled.location,
                                                     binding::list_configuration_values(texts));
  return {replace_script(std::move(filled), std::move(script)), true, is_certain};
}

void fill_script(const ReplayBackend& backend, ReplayScript& script) {
  const FilledAlert filled = fill_alert(backend, replace_script({}, script));
  if (filled.has_placeholders) script = to_script(filled.alert);
}

}  // namespace tocsin
