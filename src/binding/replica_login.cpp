#include "binding/replica_login.h"

#include <algorithm>
#include <map>

#include "binding/credential_values.h"
#include "binding/login_requests.h"
#include "binding/reply_comparison.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kMinCredentialBytes = 3;
constexpr std::size_t kMaxPlainExcessBytes = 48;

ByteView get_head(ByteView message) { return message.substr(0, kMaxSearchedReplyBytes); }

// In "password=!x" the sign is a separator, although it looks like base64 padding.
ByteRange remove_padding(ByteView message, ByteRange field) {
  while (message[field.end - 1] == '=') --field.end;
  return field;
}

// The result has a route and a recorded reply for each message.
ReplayScript split_messages(const ReplayScript& script, const Session& login) {
  ReplayScript result;
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    for (const ByteView part : split_login_requests(script.messages[index], login)) {
      result.messages.emplace_back(part);
      result.layout.routes.push_back(script.layout.get_route(index));
    }
    result.recorded_replies.resize(result.messages.size());
    result.recorded_replies.back() = script.recorded_replies.at(index);
  }
  return result;
}

// Removes the credentials from one script.
class LoginReplacer {
 public:
  LoginReplacer(const ReplayScript& script, const Session& login)
      : login_(login),
        blanked_mask_(script.blanked_credential_mask),
        keeps_letters_(script.keeps_credential_letters),
        script_(split_messages(script, login)) {
    for (std::size_t index = 0; index < login.size(); ++index) add_labelled_sources(index);
    for (std::size_t index = 0; index < login.size(); ++index) replace_best_matches(index);
    for (std::size_t index = 0; index < login.size(); ++index) replace_other_attempts(index);
    for (std::uint32_t index = 0; index < script_.messages.size(); ++index) bind_credentials(index);
    normalise_routes(script_.layout.routes);
  }

  [[nodiscard]] ReplayScript take_script() { return std::move(script_); }
  [[nodiscard]] std::size_t get_unusual_count() const { return unusual_values_.size(); }

 private:
  struct Credential {
    ByteRange range;
    Binding binding;
  };

  [[nodiscard]] Binding make_binding(std::size_t login_index, ByteRange value) const {
    value.end = std::min(value.end, kMaxSearchedReplyBytes);
    return {.source = make_locator(login_[login_index], value),
            .login_number = static_cast<std::uint8_t>(login_index + 1)};
  }

  void add_labelled_sources(std::size_t login_index) {
    const ByteView message = get_head(login_[login_index]);
    for (const ByteRange& field : split_fields(message)) {
      const ByteRange label = remove_padding(message, field);
      const Bytes name = to_lower_case(label.slice(message));
      if (!is_credential_label(name)) continue;
      if (const auto value = find_labelled_value(message, label))
        sources_by_label_.emplace(name, make_binding(login_index, *value));
    }
  }

  void replace_message(std::size_t index, std::size_t login_index) {
    const Bytes message = std::exchange(script_.messages[index], {});
    const ByteView login_message = get_head(login_[login_index]);
    script_.layout.routes[index].login_number = static_cast<std::uint8_t>(login_index + 1);
    // HTTP clients also differ in headers that are not credentials.
    const std::size_t header_end = message.find("\r\n\r\n");
    for (const ValuePair& pair : align_fields(get_head(message), login_message)) {
      if (header_end != Bytes::npos && pair.live.begin < header_end) continue;
      if (const ByteView whole = widen_to_value(message, pair.live).slice(message);
          whole.size() > pair.live.size() && sources_by_whole_value_.size() < kMaxBindingCount) {
        sources_by_whole_value_.emplace(
            whole, make_binding(login_index, widen_to_value(login_message, pair.replica)));
      }
      if (pair.live.size() >= kMinCredentialBytes)
        sources_by_field_.emplace(pair.live.slice(message),
                                  make_binding(login_index, pair.replica));
    }
  }

  void replace_best_matches(std::size_t login_index) {
    std::vector<std::size_t> scores;
    scores.reserve(script_.messages.size());
    for (const Bytes& message : script_.messages)
      scores.push_back(measure_resemblance(message, login_[login_index]));
    const std::size_t best_score = scores.empty() ? 0 : std::ranges::max(scores);
    for (std::size_t index = 0; index + 1 < scores.size(); ++index) {
      if (scores[index] != 0 && scores[index] == best_score) replace_message(index, login_index);
    }
  }

  void replace_other_attempts(std::size_t login_index) {
    for (std::size_t index = 0; index + 1 < script_.messages.size(); ++index) {
      if (has_same_command(script_.messages[index], login_[login_index]))
        replace_message(index, login_index);
    }
  }

  // Returns the credential that `field` starts, is a part of, or names.
  [[nodiscard]] std::optional<Credential> find_credential(ByteView message, ByteRange field,
                                                          ByteRange whole) const {
    if (const auto source = sources_by_whole_value_.find(whole.slice(message));
        source != sources_by_whole_value_.end()) {
      return {{whole, source->second}};
    }
    const ByteRange label = remove_padding(message, field);
    if (const auto source = sources_by_label_.find(to_lower_case(label.slice(message)));
        source != sources_by_label_.end()) {
      if (const auto value = find_labelled_value(message, label)) return {{*value, source->second}};
    }
    const auto source = sources_by_field_.find(field.slice(message));
    if (source == sources_by_field_.end() || field.begin == 0) return std::nullopt;
    return {{field, source->second}};
  }

  // A long value, or one with punctuation, may be what commits the violation.
  bool should_blank(ByteView value, const Binding& binding) {
    const auto replacement = locate_value(login_[binding.login_number - 1], binding.source);
    if (value.size() <= replacement.value_or("").size() + kMaxPlainExcessBytes &&
        std::ranges::all_of(value.substr(0, value.find_last_not_of('=') + 1), is_word_byte)) {
      return false;
    }
    if (value.size() > kMaxBoundValueBytes) return true;
    const std::size_t index = unusual_values_.emplace(value, unusual_values_.size()).first->second;
    return (blanked_mask_ >> std::min<std::size_t>(index, 7) & 1) != 0;
  }

  void bind_credentials(std::uint32_t message_index) {
    const Bytes message = script_.messages[message_index];
    std::size_t handled_end = 0;
    ByteRange whole;
    for (const ByteRange& field : split_fields(message)) {
      if (field.begin < handled_end) continue;
      if (field.begin >= whole.end) whole = widen_to_value(message, field);
      auto credential = find_credential(message, field, whole);
      if (!credential || credential->range.begin < handled_end) continue;
      auto& [range, binding] = *credential;
      handled_end = range.end;
      const bool is_blanked = should_blank(range.slice(message), binding);
      if (is_blanked && keeps_letters_) continue;
      script_.messages[message_index].replace(range.begin, range.size(),
                                              is_blanked ? blank_credential(range.slice(message))
                                                         : Bytes(range.size(), kCredentialFiller));
      binding.target = {message_index, static_cast<std::uint32_t>(range.begin),
                        static_cast<std::uint32_t>(range.size())};
      if (!is_blanked && script_.layout.bindings.size() < kMaxBindingCount)
        script_.layout.bindings.push_back(binding);
    }
  }

  const Session& login_;
  std::uint8_t blanked_mask_;
  bool keeps_letters_;
  ReplayScript script_;
  // The parts of the login that stand in for values of other requests.
  std::map<Bytes, Binding, std::less<>> sources_by_label_;
  std::map<Bytes, Binding, std::less<>> sources_by_field_;
  std::map<Bytes, Binding, std::less<>> sources_by_whole_value_;
  std::map<Bytes, std::size_t, std::less<>> unusual_values_;  // With their bit indexes.
};

}  // namespace

ReplayScript replace_login(const ReplayScript& script, const Session& login) {
  return LoginReplacer(script, login).take_script();
}

std::size_t count_unusual_credentials(const ReplayScript& script, const Session& login) {
  if (login.empty() || script.recorded_replies.empty()) return 0;
  return LoginReplacer(script, login).get_unusual_count();
}

}  // namespace tocsin::binding
