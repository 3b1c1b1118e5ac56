#include "binding/replica_login.h"

#include <algorithm>
#include <array>
#include <map>

#include "binding/reply_comparison.h"

namespace tocsin::binding {
namespace {

// The user, the password and a length.
constexpr std::size_t kMaxDifferentFieldCount = 3;
constexpr std::size_t kBinaryHeaderBytes = 8;
constexpr std::size_t kMinCredentialBytes = 3;

constexpr auto kCredentialLabels =
    std::to_array<ByteView>({"basic", "bearer", "user", "username", "pass", "passwd", "password",
                             "secret", "apikey", "api_key", "x-api-key"});

ByteView get_head(ByteView message) { return message.substr(0, kMaxSearchedReplyBytes); }

Bytes to_lower_case(ByteView text) {
  Bytes result(text);
  for (char& byte : result) byte = is_upper_case(byte) ? static_cast<char>(byte - 'A' + 'a') : byte;
  return result;
}

std::vector<Bytes> list_words(ByteView message) {
  std::vector<Bytes> words;
  for (const ByteRange& field : split_fields(get_head(message))) {
    if (field.size() > 1 && !is_decimal(field.slice(message))) {
      words.push_back(to_lower_case(field.slice(message)));
    }
  }
  return words;
}

// Returns 0 if the message is another kind of request than login_message.
std::size_t measure_resemblance(ByteView message, ByteView login_message) {
  if (const std::size_t end = login_message.find(" HTTP/1."); end < login_message.find('\n')) {
    const ByteView target = login_message.substr(0, std::min(end, login_message.find('?')));
    return message.starts_with(Bytes(target) + ' ') || message.starts_with(Bytes(target) + '?') ? 1
                                                                                                : 0;
  }
  const std::vector<Bytes> words = list_words(message);
  const std::vector<Bytes> login_words = list_words(login_message);
  const std::size_t shared_count = std::ranges::count_if(
      login_words, [&](const Bytes& word) { return std::ranges::count(words, word) > 0; });
  if (shared_count + kMaxDifferentFieldCount < login_words.size()) return 0;
  if (!has_binary_header(login_message)) {
    const bool has_command_word = shared_count > 0 && (login_message.starts_with('{') ||
                                                       words.front() == login_words.front());
    return has_command_word ? shared_count : 0;
  }
  std::size_t equal_count = shared_count;
  for (std::size_t offset = 0;
       offset < std::min({kBinaryHeaderBytes, message.size(), login_message.size()}); ++offset) {
    if (message[offset] != '\0' && message[offset] == login_message[offset]) ++equal_count;
  }
  return equal_count;
}

// A client of a line protocol can send its login and later commands in one message.
std::vector<ByteView> split_login_lines(ByteView message, const Session& login) {
  const auto is_login_line = [&](ByteView line) {
    return std::ranges::any_of(login, [&](const Bytes& login_message) {
      return login_message.find('\n') + 1 == login_message.size() &&
             measure_resemblance(line, login_message) > 0;
    });
  };
  std::vector<ByteView> parts;
  std::size_t part_begin = 0;
  for (std::size_t begin = 0, end = 0;
       parts.size() < 4 * kMaxLoginMessageCount && (end = message.find('\n', begin) + 1) != 0;
       begin = end) {
    if (!is_login_line(message.substr(begin, end - begin))) continue;
    if (part_begin < begin) parts.push_back(message.substr(part_begin, begin - part_begin));
    parts.push_back(message.substr(begin, end - begin));
    part_begin = end;
  }
  if (part_begin < message.size() || parts.empty()) parts.push_back(message.substr(part_begin));
  return parts;
}

// The result has a route and a recorded reply for each message.
ReplayScript split_messages(const ReplayScript& script, const Session& login) {
  ReplayScript result;
  for (std::size_t index = 0; index < script.messages.size(); ++index) {
    for (const ByteView part : split_login_lines(script.messages[index], login)) {
      result.messages.emplace_back(part);
      result.layout.routes.push_back(script.layout.get_route(index));
    }
    result.recorded_replies.resize(result.messages.size());
    result.recorded_replies.back() = script.recorded_replies.at(index);
  }
  return result;
}

// The parts of the login that stand in for fields of other requests.
struct CredentialSources {
  std::map<Bytes, Binding, std::less<>> by_label;
  std::map<Bytes, Binding, std::less<>> by_value;
};

Binding make_login_binding(const Session& login, std::size_t login_index, ByteRange field) {
  return {.source = make_locator(login[login_index], field),
          .login_number = static_cast<std::uint8_t>(login_index + 1)};
}

void add_labelled_sources(const Session& login, CredentialSources& sources) {
  for (std::size_t login_index = 0; login_index < login.size(); ++login_index) {
    const std::vector<ByteRange> fields = split_fields(get_head(login[login_index]));
    for (std::size_t index = 1; index < fields.size(); ++index) {
      const Bytes label = to_lower_case(fields[index - 1].slice(login[login_index]));
      if (std::ranges::count(kCredentialLabels, label) == 0) continue;
      sources.by_label.emplace(label, make_login_binding(login, login_index, fields[index]));
    }
  }
}

// A value that is far longer than a credential may be what commits the violation.
bool can_be_credential(ByteView value, ByteView replacement) {
  return value.size() >= kMinCredentialBytes && value.size() <= replacement.size() + 48;
}

void bind_credentials(ReplayScript& script, const Session& login,
                      const CredentialSources& sources) {
  for (std::uint32_t message_index = 0; message_index < script.messages.size(); ++message_index) {
    Bytes& message = script.messages[message_index];
    const std::vector<ByteRange> fields = split_fields(message);
    for (std::size_t index = 1; index < fields.size(); ++index) {
      const ByteRange field = fields[index];
      auto source = sources.by_value.find(field.slice(message));
      if (source == sources.by_value.end()) {
        source = sources.by_label.find(to_lower_case(fields[index - 1].slice(message)));
        if (source == sources.by_label.end()) continue;
      }
      Binding binding = source->second;
      const auto replacement = locate_value(login[binding.login_number - 1], binding.source);
      if (!can_be_credential(field.slice(message), replacement.value_or(""))) continue;
      message.replace(field.begin, field.size(), field.size(), kCredentialFiller);
      binding.target = {message_index, static_cast<std::uint32_t>(field.begin),
                        static_cast<std::uint32_t>(field.size())};
      if (script.layout.bindings.size() < kMaxBindingCount)
        script.layout.bindings.push_back(binding);
    }
  }
}

}  // namespace

ReplayScript replace_login(const ReplayScript& script, const Session& login) {
  ReplayScript result = split_messages(script, login);
  CredentialSources sources;
  add_labelled_sources(login, sources);
  for (std::size_t login_index = 0; login_index < login.size(); ++login_index) {
    const Bytes& login_message = login[login_index];
    std::vector<std::size_t> scores;
    for (const Bytes& message : result.messages) {
      scores.push_back(measure_resemblance(message, login_message));
    }
    for (std::size_t index = 0; index + 1 < scores.size(); ++index) {
      if (scores[index] == 0 || scores[index] < std::ranges::max(scores)) continue;
      const Bytes message = std::exchange(result.messages[index], {});
      result.layout.routes[index].login_number = static_cast<std::uint8_t>(login_index + 1);
      // HTTP clients also differ in headers that are not credentials.
      const std::size_t header_end = message.find("\r\n\r\n");
      for (const ValuePair& pair : align_fields(get_head(message), get_head(login_message))) {
        if (header_end != Bytes::npos && pair.live.begin < header_end) continue;
        sources.by_value.emplace(pair.live.slice(message),
                                 make_login_binding(login, login_index, pair.replica));
      }
    }
  }
  bind_credentials(result, login, sources);
  normalise_routes(result.layout.routes);
  return result;
}

}  // namespace tocsin::binding
