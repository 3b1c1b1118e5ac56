#include "drill/traffic.h"

#include "toys/freight/messages.h"

namespace tocsin::drill {
namespace {

using freight::encode_field;
using freight::encode_request;
using scenario::SeededRandom;

constexpr std::size_t kKeyCount = 5000;
constexpr std::size_t kMaxOperationsPerSession = 8;
constexpr std::size_t kMaxTrailerBytes = 150;
constexpr std::uint32_t kAddressBytes = 8;
constexpr double kNearMissShare = 0.05;
constexpr double kVariationProbability = 0.3;

// 32-bit FNV-1a, as in the toy's replies.
std::uint32_t compute_checksum(ByteView bytes) {
  std::uint32_t checksum = 2166136261U;
  for (const char byte : bytes) checksum = (checksum ^ static_cast<std::uint8_t>(byte)) * 16777619U;
  return checksum;
}

template <typename... Arguments>
Bytes format_reply(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return freight::encode_frame(fmt::format(format, std::forward<Arguments>(arguments)...));
}

void append_exchanges(Exchanges& exchanges, const Exchanges& suffix) {
  exchanges.insert(exchanges.end(), suffix.begin(), suffix.end());
}

Bytes draw_key(SeededRandom& random) {
  const std::size_t key_index = random.draw_skewed_index(kKeyCount);
  return fmt::format("consignee-{:0{}}", key_index, 1 + key_index % 20);
}

Exchange build_label_exchange(Bytes name, const Bytes& earlier_fields = "") {
  Bytes request = encode_request('L', earlier_fields + encode_field('N', name));
  name.resize(freight::kLabelBytes, ' ');
  return {std::move(request), format_reply("LABEL {}", compute_checksum(name))};
}

Exchange build_note_exchange(ByteView name, ByteView comment) {
  return {encode_request('N', encode_field('N', name) + encode_field('C', comment)),
          format_reply("NOTED {}", compute_checksum(name) ^ compute_checksum(comment))};
}

Exchanges build_manifest_exchanges(ByteView contents, std::size_t item_bytes) {
  Exchanges exchanges{{encode_request('O'), format_reply("OPENED")}};
  for (std::size_t offset = 0; offset < contents.size(); offset += item_bytes) {
    const ByteView item = contents.substr(offset, item_bytes);
    exchanges.push_back({encode_request('A', encode_field('N', item)),
                         format_reply("APPENDED {}", offset + item.size())});
  }
  exchanges.push_back({encode_request('S'), format_reply("SEALED {}", compute_checksum(contents))});
  return exchanges;
}

Exchanges generate_operation(SeededRandom& random) {
  const Bytes key = draw_key(random);
  const std::size_t weight = random.draw_between(1, 2000);
  switch (random.draw_skewed_index(5)) {
    case 0:
      return {{encode_request('Q', encode_field('N', key) +
                                       encode_field('Q', freight::encode_big_endian(weight, 2))),
               format_reply("QUOTE {}", 7 * weight + key.size())}};
    case 1:
      return {build_label_exchange(key)};
    case 2:
      return {{encode_request('P'), format_reply("PONG")}};
    case 3:
      return {build_note_exchange(key, draw_key(random))};
    default:
      return build_manifest_exchanges(key + draw_key(random), key.size());
  }
}

// Locates the last occurrence of `control_bytes` in the request at message_index.
Trigger locate_control_bytes(Exchanges exchanges, std::size_t message_index,
                             ByteView control_bytes) {
  const InputLocation location{
      static_cast<std::uint32_t>(message_index),
      static_cast<std::uint32_t>(exchanges[message_index].request.rfind(control_bytes)),
      static_cast<std::uint32_t>(control_bytes.size())};
  exchanges.back().expected_reply.reset();
  return {std::move(exchanges), location};
}

Trigger build_manifest_trigger(ByteView contents, std::size_t item_bytes) {
  return locate_control_bytes(build_manifest_exchanges(contents, item_bytes),
                              1 + freight::kManifestBytes / item_bytes,
                              contents.substr(freight::kManifestBytes, kAddressBytes));
}

Trigger generate_label_trigger(SeededRandom& random, const Bytes& name) {
  const Bytes address = name.substr(freight::kLabelControlOffset, kAddressBytes);
  const bool uses_hex = random.draw_boolean(kVariationProbability);
  Bytes fields = uses_hex ? encode_field('H', encode_hex(name)) : encode_field('N', name);
  if (random.draw_boolean(kVariationProbability))
    fields.insert(0, encode_field('N', draw_key(random)));
  if (random.draw_boolean(kVariationProbability))
    fields.insert(0, encode_field('C', draw_key(random)));
  if (random.draw_boolean(kVariationProbability)) fields += encode_field('Q', random.draw_bytes(2));
  const char opcode = random.draw_boolean(kVariationProbability) ? 'l' : 'L';
  return locate_control_bytes({{encode_request(opcode, fields)}}, 0,
                              uses_hex ? encode_hex(address) : address);
}

Bytes build_plain_overflow(std::size_t control_offset) {
  return Bytes(control_offset, 'A') + freight::encode_address(freight::kUnmappedAddress);
}

}  // namespace

Trigger build_trigger(std::size_t bug_index) {
  if (bug_index == 1) {
    return build_manifest_trigger(build_plain_overflow(freight::kManifestBytes),
                                  freight::kMaxItemBytes);
  }
  return locate_control_bytes({{freight::build_label_trigger().front()}}, 0,
                              freight::encode_address(freight::kUnmappedAddress));
}

Trigger generate_variant(SeededRandom& random, std::size_t bug_index, TriggerEffect effect) {
  Bytes overflow =
      random.draw_bytes(bug_index == 0 ? freight::kLabelControlOffset : freight::kManifestBytes);
  overflow +=
      freight::encode_address(effect == TriggerEffect::RunMarker
                                  ? freight::kMarkerAddress
                                  : freight::kUnmappedAddress ^ random.draw_index(UINT32_MAX));
  overflow += random.draw_bytes(random.draw_index(kMaxTrailerBytes));
  // An item size that is a multiple of kAddressBytes keeps the address inside one message.
  Trigger trigger =
      bug_index == 0 ? generate_label_trigger(random, overflow)
                     : build_manifest_trigger(overflow, kAddressBytes * random.draw_between(3, 6));
  if (random.draw_boolean(kVariationProbability)) {
    const Exchanges prefix = generate_operation(random);
    trigger.exchanges.insert(trigger.exchanges.begin(), prefix.begin(), prefix.end());
    trigger.location.message_index += static_cast<std::uint32_t>(prefix.size());
  }
  return trigger;
}

Trigger generate_numbered_variant(std::uint64_t seed, std::size_t variant_index,
                                  std::size_t bug_index) {
  SeededRandom random(seed, fmt::format("variant {}", variant_index));
  return generate_variant(random, bug_index, TriggerEffect::Crash);
}

bool has_marker_reply(const std::vector<Bytes>& replies) {
  return !replies.empty() && replies.back() == format_reply("MARKER");
}

Exchanges generate_benign_session(SeededRandom& random) {
  if (random.draw_boolean(kNearMissShare)) return generate_near_misses(random);
  Exchanges exchanges;
  for (std::size_t count = 1 + random.draw_skewed_index(kMaxOperationsPerSession); count > 0;
       --count) {
    append_exchanges(exchanges, generate_operation(random));
  }
  return exchanges;
}

Exchanges generate_near_misses(SeededRandom& random) {
  const Bytes trigger_name = build_plain_overflow(freight::kLabelControlOffset);
  Exchanges exchanges{build_label_exchange(random.draw_bytes(freight::kLabelBytes)),
                      build_label_exchange(draw_key(random), encode_field('C', trigger_name)),
                      build_note_exchange(trigger_name, draw_key(random))};
  append_exchanges(exchanges, build_manifest_exchanges(random.draw_bytes(freight::kManifestBytes),
                                                       freight::kMaxItemBytes));
  return exchanges;
}

Exchanges build_status_session() {
  return {{.request = encode_request('I'), .reply_pattern = "STATUS [^;]*;"}};
}

Alert make_alert(const Trigger& trigger) {
  Alert alert{.service = std::string(kServiceName), .location = trigger.location};
  for (const Exchange& exchange : trigger.exchanges) alert.messages.push_back(exchange.request);
  return alert;
}

}  // namespace tocsin::drill
