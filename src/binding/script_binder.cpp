#include "binding/script_binder.h"

#include <algorithm>

#include "binding/authentication_skipper.h"
#include "binding/replica_login.h"
#include "binding/substitution.h"
#include "binding/value_transform.h"

namespace tocsin::binding {
namespace {

constexpr std::size_t kMaxIndexBytes = std::size_t{8} << 20;
constexpr std::size_t kMinEqualTokenBytes = 8;
// A shorter value can be guessed.
constexpr std::size_t kMinSecretBytes = 4;
// Bounds the time spent on finding out whether the client sent a value before the server did.
constexpr std::size_t kMaxSearchBytes = std::size_t{16} << 20;

ByteRange get_range(const Binding& binding) {
  return {binding.target.offset, std::size_t{binding.target.offset} + binding.target.length};
}

void set_range(Binding& binding, ByteRange range) {
  binding.target.offset = static_cast<std::uint32_t>(range.begin);
  binding.target.length = static_cast<std::uint32_t>(range.size());
}

// Keeps a number a number, and a binary message binary.
void overwrite_byte(char& byte) { byte = is_digit(byte) ? '9' : is_text_byte(byte) ? 'x' : '\xfe'; }

// Basic credentials stay decodable, because each replay keeps their other part.
Bytes overwrite_value(ByteView text, ValueTransform transform) {
  const bool is_user = transform == ValueTransform::ReplaceBasicUser;
  Bytes value(text);
  if (is_user || transform == ValueTransform::ReplaceBasicPassword) {
    const Bytes credentials = transform_value(text, ValueTransform::DecodeBase64).value_or("");
    const std::size_t colon = credentials.find(':');
    if (colon != Bytes::npos) {
      const Bytes filler(is_user ? colon : credentials.size() - colon - 1, 'x');
      Bytes overwritten = transform_value(filler, transform, text).value_or("");
      if (overwritten.size() == text.size()) return overwritten;
    }
  }
  std::ranges::for_each(value, overwrite_byte);
  return value;
}

std::size_t get_message_index(const Binding& binding) { return binding.target.message_index; }

}  // namespace

ScriptBinder::ScriptBinder(const ReplayScript& script, const Session& login,
                           ByteView authentication_prefix)
    : script_(login.empty() || script.recorded_replies.empty() ? script
                                                               : replace_login(script, login)),
      login_(login),
      index_(kMaxIndexBytes),
      script_bytes_(count_session_bytes(script_.messages)),
      remaining_search_bytes_(kMaxSearchBytes) {
  if (authentication_prefix.empty() || script_.recorded_replies.empty()) return;
  std::array<AuthenticationSkipper, kMaxScriptConnectionCount> skippers;
  for (std::size_t index = 0; index < script_.messages.size(); ++index) {
    const Bytes& message = script_.messages[index];
    const ByteView rest = skippers.at(script_.layout.get_route(index).connection_index)
                              .filter_message(message, authentication_prefix);
    if (rest.size() < message.size())
      replace_bytes(script_, index, 0, message.size() - rest.size(), "");
  }
}

ByteView ScriptBinder::get_login_message(std::size_t login_number) const {
  return login_number <= login_.size() ? login_[login_number - 1] : ByteView();
}

Bytes ScriptBinder::prepare_message(std::size_t message_index, std::span<const Bytes> replies) {
  std::vector<BoundValue> values = fill_bindings(message_index, replies);
  if (message_index > 0 && !script_.recorded_replies.empty()) {
    add_chosen_values(message_index - 1, replies[message_index - 1]);
    find_bindings(message_index, replies, values);
  }
  if (const auto number = script_.layout.get_route(message_index).login_number; number != 0) {
    return Bytes(get_login_message(number));
  }
  Bytes& message = script_.messages[message_index];
  if (values.empty()) return message;

  std::ranges::sort(values, {},
                    [](const BoundValue& value) { return value.binding.target.offset; });
  std::vector<Substitution> substitutions;
  substitutions.reserve(values.size());
  for (BoundValue& value : values) {
    substitutions.push_back({get_range(value.binding), std::move(value.value)});
  }
  Bytes prepared = apply_substitutions(message, substitutions);
  if (script_bytes_ + prepared.size() - message.size() > kMaxSessionBytes) return message;
  script_bytes_ += prepared.size() - message.size();
  message = prepared;

  std::vector<Binding>& bindings = script_.layout.bindings;
  auto position =
      bindings.erase(std::ranges::lower_bound(bindings, message_index, {}, get_message_index),
                     std::ranges::upper_bound(bindings, message_index, {}, get_message_index));
  for (std::size_t index = 0; index < values.size(); ++index) {
    Binding& binding = values[index].binding;
    const ByteRange range = substitutions[index].range;
    set_range(binding, range);
    if (binding.login_number != 0) {
      message.replace(range.begin, range.size(), range.size(), kCredentialFiller);
    } else if (range.size() >= kMinSecretBytes) {
      // A replica shares the live service's secrets, so its tokens can be valid there.
      message.replace(range.begin, range.size(),
                      overwrite_value(range.slice(message), binding.transform));
    }
    position = bindings.insert(position, binding) + 1;
  }
  return prepared;
}

ReplayScript ScriptBinder::take_sent_script() {
  return {std::move(script_.messages), std::move(script_.layout)};
}

std::vector<ScriptBinder::BoundValue> ScriptBinder::fill_bindings(
    std::size_t message_index, std::span<const Bytes> replies) const {
  std::vector<BoundValue> values;
  for (const Binding& binding : script_.layout.bindings) {
    if (binding.target.message_index != message_index) continue;
    const ByteView source = binding.login_number != 0 ? get_login_message(binding.login_number)
                                                      : replies[binding.source_message_index];
    const auto located = locate_value(source, binding.source);
    const ByteView target = get_range(binding).slice(script_.messages[message_index]);
    std::optional<Bytes> value =
        located ? transform_value(*located, binding.transform, target) : std::nullopt;
    if (!value || value->empty() || value->size() > kMaxBoundValueBytes) {
      value = target;
    }
    values.push_back({binding, std::move(*value)});
  }
  return values;
}

void ScriptBinder::add_chosen_values(std::size_t message_index, ByteView replica_reply) {
  const ByteView live_reply = script_.recorded_replies[message_index];
  replica_reply = replica_reply.substr(0, kMaxSearchedReplyBytes);
  const auto was_sent = [&](ByteView value) {
    if (remaining_search_bytes_ < script_bytes_) return true;
    remaining_search_bytes_ -= script_bytes_;
    return std::ranges::any_of(
        std::span(script_.messages).first(message_index + 1),
        [&](ByteView message) { return message.find(value) != ByteView::npos; });
  };
  // A token that follows from the time or the host's name is equal here, and not on other hosts.
  for (const ByteRange& field : split_fields(replica_reply)) {
    const ByteView value = field.slice(replica_reply);
    if (value.size() < kMinEqualTokenBytes || std::ranges::count_if(value, is_digit) < 3) continue;
    const std::size_t offset = live_reply.find(value);
    if (offset == ByteView::npos || was_sent(value)) continue;
    index_.add_value({}, live_reply, replica_reply, {{offset, offset + value.size()}, field},
                     message_index);
  }
  for (const ValuePair& value : find_chosen_values(live_reply, replica_reply)) {
    index_.add_value({}, live_reply, replica_reply, value, message_index);
  }
}

void ScriptBinder::find_bindings(std::size_t message_index, std::span<const Bytes> replies,
                                 std::vector<BoundValue>& values) {
  const std::size_t max_count = values.size() + kMaxBindingCount - script_.layout.bindings.size();
  std::size_t ambiguous_count = 0;
  for (ValueMatch& match : index_.find_matches({}, script_.messages[message_index])) {
    const auto overlaps = [&](const BoundValue& value) {
      return get_range(value.binding).overlaps(match.range);
    };
    if (values.size() == max_count || std::ranges::any_of(values, overlaps)) continue;
    if (match.is_ambiguous) {
      const std::size_t bit_index = std::min<std::size_t>(ambiguous_count++, 7);
      if ((script_.ambiguous_match_mask >> bit_index & 1) == 0) continue;
    }
    Binding binding{{static_cast<std::uint32_t>(message_index)},
                    static_cast<std::uint32_t>(match.source_index),
                    make_locator(replies[match.source_index], match.source_range, match.shape),
                    match.transform};
    set_range(binding, match.range);
    values.push_back({binding, std::move(match.replica_value)});
  }
  ambiguous_match_count_ = std::max(ambiguous_match_count_, ambiguous_count);
}

}  // namespace tocsin::binding
