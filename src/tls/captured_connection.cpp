#include "tls/captured_connection.h"

#include <algorithm>
#include <utility>

namespace tocsin::tls {
namespace {

using namespace std::string_view_literals;
using enum StreamPart::Kind;

constexpr std::size_t kMaxRecordBodyBytes = (std::size_t{16} << 10) + 2048;
constexpr std::size_t kMinEncryptedRecordBytes = 14;  // TLS 1.3 with a tag of 8 bytes.
constexpr std::size_t kMaxMessageBytes = std::size_t{64} << 10;
// The type of an incomplete record is unknown. A ticket or a KeyUpdate is rarely longer than this.
constexpr std::size_t kMaxControlRecordBytes = 1024;
// The capture does not tell how much output it lacks.
constexpr std::uint64_t kMaxMissingOutputRecordCount = std::uint64_t{1} << 40;
constexpr int kMaxMissingKeyUpdateCount = 8;
constexpr int kMaxFailedAlignmentCount = 4;

constexpr ByteView kTextProxyPrefix = "PROXY ";
constexpr ByteView kBinaryProxyPrefix = "\r\n\r\n\0\r\nQUIT\n"sv;
constexpr std::size_t kMaxTextProxyHeaderBytes = 107;
constexpr std::size_t kMinBinaryProxyHeaderBytes = 16;

bool is_record_type(char byte) {
  return RecordType(byte) >= RecordType::ChangeCipherSpec &&
         RecordType(byte) <= RecordType::ApplicationData;
}

// Returns the length with the header, or 0 unless `bytes` starts with a record header.
std::size_t parse_record_length(ByteView bytes) {
  if (bytes.size() < kRecordHeaderBytes || !is_record_type(bytes[0]) || bytes[1] != 3 ||
      static_cast<std::uint8_t>(bytes[2]) > 3)
    return 0;
  const std::size_t body_bytes = load_big_endian<std::uint16_t>(bytes.substr(3));
  return body_bytes <= kMaxRecordBodyBytes ? kRecordHeaderBytes + body_bytes : 0;
}

bool starts_application_data(ByteView bytes) {
  return parse_record_length(bytes) >= kMinEncryptedRecordBytes &&
         RecordType(bytes[0]) == RecordType::ApplicationData;
}

// Returns 0 if there is none, and more than input.size() if it is incomplete or may follow.
std::size_t parse_proxy_header_length(ByteView input) {
  const auto may_start_with = [&](ByteView prefix) {
    return prefix.starts_with(input.substr(0, prefix.size()));
  };
  if (may_start_with(kBinaryProxyPrefix)) {
    return kMinBinaryProxyHeaderBytes +
           (input.size() < kMinBinaryProxyHeaderBytes
                ? 0
                : load_big_endian<std::uint16_t>(input.substr(kMinBinaryProxyHeaderBytes - 2)));
  }
  if (!may_start_with(kTextProxyPrefix)) return 0;
  return std::min(input.find('\n'), kMaxTextProxyHeaderBytes) + 1;
}

// The library's structure may have changed, so the server's secret must confirm the two inputs.
Bytes get_client_application_secret(const CipherSuite& suite, const SessionSecrets& secrets) {
  const auto derive_traffic_secret = [&](ByteView label) {
    return derive_secret(suite, secrets.tls13_master_secret, label, secrets.server_finished_hash);
  };
  const bool can_derive =
      secrets.client_application_secret.empty() && !secrets.tls13_master_secret.empty() &&
      derive_traffic_secret("s ap traffic") == secrets.server_application_secret;
  return can_derive ? derive_traffic_secret("c ap traffic") : secrets.client_application_secret;
}

}  // namespace

void CapturedConnection::Direction::append(ByteView bytes) {
  buffer.erase(0, std::exchange(read_index, 0)).append(bytes);
}

StreamPart CapturedConnection::Direction::take_part(std::size_t length, StreamPart::Kind kind,
                                                    Bytes plaintext) {
  read_index += length;
  read_offset += static_cast<std::int64_t>(length);
  if (read_index == buffer.size()) {
    Bytes().swap(buffer);
    read_index = 0;
  }
  return {kind, std::move(plaintext), read_offset};
}

void CapturedConnection::Direction::enter_epoch(Epoch next_epoch) {
  epoch = next_epoch;
  cipher.reset();
  sequence_number = 0;
}

std::size_t CapturedConnection::count_used_bytes() const {
  return input_.buffer.size() + input_.message.size() + output_.buffer.size() +
         output_.message.size();
}

bool CapturedConnection::is_handshake_known() const {
  return server_hello_ &&
         !source_.find_secrets(client_random_, server_hello_->random).server_random.empty();
}

void CapturedConnection::add_input_gap(std::size_t missing_bytes) {
  const std::uint64_t byte_count = missing_bytes + input_.get_unread_bytes().size();
  if (format_ == Format::Undecided) format_ = Format::Tls;
  discard_unread_bytes(input_, byte_count / kMinEncryptedRecordBytes + 1);
  discard_unread_bytes(output_, kMaxMissingOutputRecordCount);
  input_.read_offset += static_cast<std::int64_t>(missing_bytes);
}

std::optional<StreamPart> CapturedConnection::read_input() {
  awaited_record_end_ = 0;
  const ByteView bytes = input_.get_unread_bytes();
  if (bytes.empty()) return std::nullopt;
  if (format_ == Format::Undecided) return read_connection_start();
  if (format_ == Format::Plaintext) return input_.take_part(bytes.size(), Plaintext, Bytes(bytes));
  return read_part(input_);
}

std::optional<StreamPart> CapturedConnection::read_connection_start() {
  const ByteView bytes = input_.get_unread_bytes();
  const std::size_t header_bytes = input_.read_offset == 0 ? parse_proxy_header_length(bytes) : 0;
  if (header_bytes > bytes.size()) return std::nullopt;
  if (header_bytes > 0) return input_.take_part(header_bytes, Control);
  // Libraries still accept a ClientHello in the format of SSL 2, whose first bit is set.
  const bool may_be_ssl2 = (bytes[0] & 0x80) != 0;
  format_ = may_be_ssl2 || is_record_type(bytes[0]) ? Format::Tls : Format::Plaintext;
  if (may_be_ssl2) abandon_input();
  return read_input();
}

std::optional<Bytes> CapturedConnection::decrypt_output(ByteView output) {
  if (format_ == Format::Plaintext) return Bytes(output);
  // The keys of the server's first flight need the random value of a ClientHello that may be cut.
  if (client_random_.empty()) parse_partial_hello(input_);
  // The rest of the incomplete record is missing.
  if (!output_.get_unread_bytes().empty() && parse_record_length(output) != 0)
    discard_unread_bytes(output_, kMaxMissingOutputRecordCount);
  output_.append(output);
  std::optional<Bytes> plaintext;
  const auto add_plaintext = [&](ByteView bytes) {
    plaintext = std::move(plaintext).value_or("").append(
        bytes.substr(std::min(reported_prefix_bytes_, bytes.size())));
  };
  while (const std::optional<StreamPart> part = read_part(output_)) {
    if (part->kind != Control) add_plaintext(part->plaintext);
    reported_prefix_bytes_ = 0;
  }
  parse_partial_hello(output_);
  const ByteView prefix = output_.get_unread_bytes();
  if (!starts_application_data(prefix)) return plaintext;
  if (output_.max_missing_record_count) {
    add_plaintext("");
  } else if (output_.epoch == Epoch::Application &&
             parse_record_length(prefix) > kMaxControlRecordBytes && load_cipher(output_)) {
    const Bytes content = output_.cipher.value().decrypt_prefix(prefix, output_.sequence_number);
    add_plaintext(content);
    reported_prefix_bytes_ = content.size();
  }
  return plaintext;
}

std::optional<StreamPart> CapturedConnection::read_part(Direction& direction) {
  const ByteView bytes = direction.get_unread_bytes();
  if (bytes.empty()) return std::nullopt;
  if (direction.epoch == Epoch::Unknown) return direction.take_part(bytes.size(), Undecryptable);
  if (bytes.size() < kRecordHeaderBytes) return std::nullopt;
  const std::size_t length = parse_record_length(bytes);
  if (length == 0) lose_alignment(direction, 0);
  if (direction.max_missing_record_count) return find_alignment(direction);
  if (length > bytes.size()) return std::nullopt;
  return read_record(direction, bytes.substr(0, length));
}

std::optional<StreamPart> CapturedConnection::read_record(Direction& direction, ByteView record) {
  const auto type = RecordType(record[0]);
  const bool is_unencrypted = direction.epoch == Epoch::Unencrypted;
  const bool is_before_tls13 = server_hello_ && !server_hello_->is_tls13();
  if (type == RecordType::ApplicationData) return open_record(direction, record);
  if (type == RecordType::Handshake && is_unencrypted) {
    add_handshake_bytes(direction, record.substr(kRecordHeaderBytes));
  } else if (type == RecordType::ChangeCipherSpec && is_before_tls13) {
    direction.enter_epoch(is_unencrypted ? Epoch::Application : Epoch::Unknown);
  } else if (is_before_tls13) {
    ++direction.sequence_number;
  }
  return direction.take_part(record.size(), Control);
}

std::optional<StreamPart> CapturedConnection::open_record(Direction& direction, ByteView record) {
  if (direction.epoch == Epoch::Unencrypted && suite_ && suite_->is_tls13) {
    if (!direction.is_client) {
      direction.enter_epoch(Epoch::Handshake);
    } else if (!find_first_client_epoch(record)) {
      return direction.take_part(record.size(), Undecryptable);  // Such as rejected early data.
    }
  }
  if (!load_cipher(direction)) return handle_missing_secret(direction, record);
  const RecordCipher& cipher = direction.cipher.value();
  std::optional<OpenedRecord> opened =
      direction.is_sequence_number_known
          ? cipher.open_record(record, direction.sequence_number)
          : OpenedRecord{.content = cipher.decrypt_prefix(record, 0)};
  if (!opened) {
    // Output can be missing between two records. Input cannot, so the server rejects this one too.
    lose_alignment(direction, direction.is_client ? 0 : kMaxMissingOutputRecordCount);
    return direction.is_client ? direction.take_part(record.size(), Undecryptable)
                               : find_alignment(direction);
  }
  ++direction.sequence_number;
  if (opened->type == RecordType::Handshake) add_handshake_bytes(direction, opened->content);
  if (opened->type != RecordType::ApplicationData || opened->content.empty())
    return direction.take_part(record.size(), Control);
  return direction.take_part(record.size(), Plaintext, std::move(opened->content));
}

bool CapturedConnection::find_first_client_epoch(ByteView record) {
  for (const Epoch epoch : {Epoch::Handshake, Epoch::Early}) {
    std::optional<RecordCipher> cipher = create_cipher(input_, epoch);
    if (!cipher || !cipher->open_record(record, 0)) continue;
    input_.enter_epoch(epoch);
    input_.cipher = std::move(cipher);
    return true;
  }
  if (has_secrets_ == false) abandon_input();
  return false;
}

// Before TLS 1.3, a server has its master secret when it sends its own ChangeCipherSpec.
std::optional<StreamPart> CapturedConnection::handle_missing_secret(Direction& direction,
                                                                    ByteView record) {
  const bool may_follow = (!server_hello_ && !output_.max_missing_record_count) ||
                          (suite_ && direction.epoch != Epoch::Unencrypted &&
                           (suite_->is_tls13 || output_.epoch == Epoch::Unencrypted));
  if (direction.is_client && may_follow) {
    awaited_record_end_ = direction.read_offset + std::ssize(record);
    return std::nullopt;
  }
  direction.epoch = Epoch::Unknown;
  return read_part(direction);
}

void CapturedConnection::add_handshake_bytes(Direction& direction, ByteView bytes) {
  ByteView remaining = direction.message.append(bytes);
  while (remaining.size() >= kMessageHeaderBytes) {
    const std::size_t length =
        kMessageHeaderBytes + (load_big_endian<std::uint32_t>(remaining) & 0xffffff);
    if (length > kMaxMessageBytes) direction.epoch = Epoch::Unknown;
    if (length > remaining.size()) break;
    handle_message(direction, remaining.substr(0, length));
    remaining.remove_prefix(length);
  }
  direction.message = Bytes(remaining);
}

// A hello may lack its end.
void CapturedConnection::handle_message(Direction& direction, ByteView message) {
  const ByteView body = message.substr(kMessageHeaderBytes);
  const auto is_message = [&](MessageType type, Epoch epoch) {
    return MessageType(message[0]) == type && direction.epoch == epoch;
  };
  if (direction.is_client && is_message(MessageType::ClientHello, Epoch::Unencrypted)) {
    ClientHello hello = parse_client_hello(body);
    client_random_ = std::move(hello.random);
    parameters_.server_name = std::move(hello.server_name);
  } else if (!direction.is_client && is_message(MessageType::ServerHello, Epoch::Unencrypted)) {
    server_hello_ = parse_server_hello(body);
    suite_ = find_cipher_suite(*server_hello_);
    parameters_.application_protocol = server_hello_->application_protocol;
  } else if (!direction.is_client &&
             is_message(MessageType::EncryptedExtensions, Epoch::Handshake)) {
    parameters_.application_protocol = parse_encrypted_extensions(body);
  } else if (is_message(MessageType::EndOfEarlyData, Epoch::Early)) {
    direction.enter_epoch(Epoch::Handshake);
  } else if (is_message(MessageType::Finished, Epoch::Handshake)) {
    direction.enter_epoch(Epoch::Application);
  } else if (is_message(MessageType::KeyUpdate, Epoch::Application) && direction.cipher) {
    direction.cipher = direction.cipher->derive_successor();
    direction.sequence_number = 0;
  }
}

void CapturedConnection::parse_partial_hello(Direction& direction) {
  if (direction.epoch != Epoch::Unencrypted || direction.max_missing_record_count) return;
  Bytes message = direction.message;
  const ByteView bytes = direction.get_unread_bytes();
  if (parse_record_length(bytes) != 0 && RecordType(bytes[0]) == RecordType::Handshake)
    message += bytes.substr(kRecordHeaderBytes);
  if (message.size() > kMessageHeaderBytes) handle_message(direction, message);
}

void CapturedConnection::lose_alignment(Direction& direction,
                                        std::uint64_t max_missing_record_count) {
  direction.max_missing_record_count =
      std::min(direction.max_missing_record_count.value_or(0) + max_missing_record_count,
               kMaxMissingOutputRecordCount);
  direction.message.clear();
  if (!direction.is_client) reported_prefix_bytes_ = 0;
}

void CapturedConnection::discard_unread_bytes(Direction& direction,
                                              std::uint64_t max_missing_record_count) {
  parse_partial_hello(direction);
  direction.take_part(direction.get_unread_bytes().size(), Undecryptable);
  lose_alignment(direction, max_missing_record_count);
}

std::optional<StreamPart> CapturedConnection::find_alignment(Direction& direction) {
  const ByteView bytes = direction.get_unread_bytes();
  std::size_t index = 0;
  while (index + kRecordHeaderBytes <= bytes.size() &&
         !starts_application_data(bytes.substr(index)))
    ++index;
  if (index > 0) {
    lose_alignment(direction, index / kMinEncryptedRecordBytes + 1);
    return direction.take_part(index, Undecryptable);
  }
  if (direction.epoch != Epoch::Application) direction.enter_epoch(Epoch::Application);
  if (!load_cipher(direction) || direction.failed_alignment_count == kMaxFailedAlignmentCount) {
    direction.epoch = Epoch::Unknown;
    return read_part(direction);
  }
  const std::size_t length = parse_record_length(bytes);
  bool is_aligned = false;
  if (direction.cipher.value().has_explicit_nonce()) {
    direction.is_sequence_number_known = false;
    is_aligned = length + kRecordHeaderBytes > bytes.size() ||
                 parse_record_length(bytes.substr(length)) != 0;
  } else if (length > bytes.size()) {
    return std::nullopt;
  } else {
    is_aligned = recover_sequence_number(direction, bytes.substr(0, length));
  }
  direction.failed_alignment_count = is_aligned ? 0 : direction.failed_alignment_count + 1;
  if (!is_aligned) return direction.take_part(1, Undecryptable);
  direction.max_missing_record_count.reset();
  return read_part(direction);
}

bool CapturedConnection::recover_sequence_number(Direction& direction, ByteView record) {
  RecordCipher cipher = direction.cipher.value();
  std::uint64_t first_number = direction.sequence_number;
  for (int update_count = 0;; ++update_count) {
    if (const auto number = cipher.find_sequence_number(
            record, first_number, first_number + direction.max_missing_record_count.value(),
            source_.get_search_budget())) {
      direction.cipher = std::move(cipher);
      direction.sequence_number = *number;
      return true;
    }
    if (!suite_.value().is_tls13 || update_count == kMaxMissingKeyUpdateCount) return false;
    cipher = cipher.derive_successor();
    first_number = 0;
  }
}

std::optional<RecordCipher> CapturedConnection::create_cipher(const Direction& direction,
                                                              Epoch epoch) {
  if (!suite_ || !server_hello_ || client_random_.empty() || epoch == Epoch::Unencrypted)
    return std::nullopt;
  const SessionSecrets secrets = source_.find_secrets(client_random_, server_hello_->random);
  has_secrets_ = !secrets.server_random.empty();
  if (!suite_->is_tls13) {
    if (secrets.master_secret.empty()) return std::nullopt;
    return RecordCipher(*suite_, secrets.master_secret, secrets.server_random + client_random_,
                        direction.is_client);
  }
  Bytes secret = secrets.client_early_secret;
  if (epoch == Epoch::Handshake) {
    secret =
        direction.is_client ? secrets.client_handshake_secret : secrets.server_handshake_secret;
  } else if (epoch == Epoch::Application) {
    secret = direction.is_client ? get_client_application_secret(*suite_, secrets)
                                 : secrets.server_application_secret;
  }
  if (secret.empty()) return std::nullopt;
  return RecordCipher(*suite_, std::move(secret));
}

bool CapturedConnection::load_cipher(Direction& direction) {
  if (!direction.cipher) direction.cipher = create_cipher(direction, direction.epoch);
  return direction.cipher.has_value();
}

}  // namespace tocsin::tls
