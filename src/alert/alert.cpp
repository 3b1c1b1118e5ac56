#include "alert/alert.h"

namespace tocsin {
namespace {

constexpr ByteView kMagic = "TSCA";

std::uint8_t choose_version(const Alert& alert) {
  if (is_effect_type(alert.type)) return 4;
  if (alert.layout.has_extensions()) return 3;
  return alert.layout.empty() ? 1 : 2;
}

Result<> validate_message_count(std::size_t message_count) {
  if (message_count == 0 || message_count > kMaxSessionMessageCount) {
    return make_error("message_count={} is outside 1..{}", message_count, kMaxSessionMessageCount);
  }
  return {};
}

Result<> validate_location(const Alert& alert) {
  const auto [message_index, offset, length] = alert.location;
  if (length == 0 && alert.type != ViolationType::BufferOverflow) {
    return make_error("location length=0 is invalid for type={}", to_string(alert.type));
  }
  std::size_t available_bytes = 0;
  for (std::size_t index = message_index; index < alert.messages.size(); ++index) {
    available_bytes += alert.messages[index].size();
  }
  if (message_index >= alert.messages.size() || offset > alert.messages[message_index].size() ||
      length > available_bytes - offset) {
    return make_error("location message_index={} offset={} length={} is outside the session",
                      message_index, offset, length);
  }
  return {};
}

Result<InputLocation> read_location(ByteReader& reader) {
  TOCSIN_ASSIGN_OR_RETURN(message_index, reader.read_big_endian<std::uint32_t>("message_index"));
  TOCSIN_ASSIGN_OR_RETURN(offset, reader.read_big_endian<std::uint32_t>("offset"));
  TOCSIN_ASSIGN_OR_RETURN(length, reader.read_big_endian<std::uint32_t>("length"));
  return InputLocation{message_index, offset, length};
}

}  // namespace

Result<> validate_service_name(std::string_view name) {
  constexpr std::string_view kAlphabet =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  if (name.empty() || name.size() > kMaxServiceNameBytes || name.starts_with('.') ||
      name.find_first_not_of(kAlphabet) != std::string_view::npos) {
    return make_error(
        "service name=\"{}\" must have 1 to {} letters, digits, '-', '_' or '.', and must not "
        "start with '.'",
        escape_bytes(name), kMaxServiceNameBytes);
  }
  return {};
}

Result<> validate_session(const Session& session) {
  TOCSIN_RETURN_IF_ERROR(validate_message_count(session.size()));
  if (const std::size_t size = count_session_bytes(session); size > kMaxSessionBytes) {
    return make_error("session_bytes={} exceeds max_session_bytes={}", size, kMaxSessionBytes);
  }
  return {};
}

Result<> validate_alert(const Alert& alert) {
  TOCSIN_RETURN_IF_ERROR(validate_service_name(alert.service));
  if (!is_known_violation_type(static_cast<std::uint32_t>(alert.type))) {
    return make_error("alert type={} is unknown", static_cast<int>(alert.type));
  }
  TOCSIN_RETURN_IF_ERROR(validate_session(alert.messages));
  TOCSIN_RETURN_IF_ERROR(validate_layout(alert.layout, alert.messages));
  return validate_location(alert);
}

Bytes encode_alert(const Alert& alert) {
  Bytes output(kMagic);
  const std::uint8_t version = choose_version(alert);
  append_big_endian(output, version);
  append_big_endian(output, static_cast<std::uint8_t>(alert.type));
  append_big_endian(output, static_cast<std::uint8_t>(alert.service.size()));
  output += alert.service;
  append_big_endian(output, alert.location.message_index);
  append_big_endian(output, alert.location.offset);
  append_big_endian(output, alert.location.length);
  append_messages(output, alert.messages);
  if (version >= 2) append_layout(output, alert.layout);
  if (version >= 3) append_tls_parameters(output, alert.layout);
  return output;
}

bool has_alert_magic(ByteView bytes) { return bytes.starts_with(kMagic); }

Result<Alert> decode_alert(ByteView encoded_alert) {
  if (encoded_alert.size() > kMaxEncodedAlertBytes) {
    return make_error("alert_bytes={} exceeds max_alert_bytes={}", encoded_alert.size(),
                      kMaxEncodedAlertBytes);
  }
  if (!has_alert_magic(encoded_alert)) {
    return make_error("not an alert: magic=\"{}\", expected \"{}\"",
                      escape_bytes(encoded_alert.substr(0, kMagic.size())), kMagic);
  }
  ByteReader reader(encoded_alert.substr(kMagic.size()));
  TOCSIN_ASSIGN_OR_RETURN(version, reader.read_big_endian<std::uint8_t>("version"));
  if (version == 0 || version > kMaxAlertVersion) {
    return make_error("alert version={} is unsupported, expected 1 to {}", version,
                      kMaxAlertVersion);
  }
  TOCSIN_ASSIGN_OR_RETURN(type, reader.read_big_endian<std::uint8_t>("type"));
  TOCSIN_ASSIGN_OR_RETURN(name_length, reader.read_big_endian<std::uint8_t>("service_length"));
  TOCSIN_ASSIGN_OR_RETURN(service, reader.read_bytes(name_length, "service"));
  TOCSIN_ASSIGN_OR_RETURN(location, read_location(reader));
  TOCSIN_ASSIGN_OR_RETURN(messages, read_messages(reader));
  TOCSIN_ASSIGN_OR_RETURN(layout, version == 1 ? ScriptLayout() : read_layout(reader));
  if (version >= 3) TOCSIN_RETURN_IF_ERROR(read_tls_parameters(reader, layout));
  if (!reader.get_remaining().empty()) {
    return make_error("alert has trailing_bytes={}", reader.get_remaining().size());
  }
  Alert alert{std::string(service), static_cast<ViolationType>(type), std::move(messages), location,
              std::move(layout)};
  TOCSIN_RETURN_IF_ERROR(validate_alert(alert));
  if (version != choose_version(alert)) {
    return make_error("alert version={} has {} layout and type={}, expected version={}", version,
                      alert.layout.empty() ? "an empty" : "a", to_string(alert.type),
                      choose_version(alert));
  }
  return alert;
}

}  // namespace tocsin
