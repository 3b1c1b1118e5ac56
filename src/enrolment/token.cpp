#include "enrolment/token.h"

#include <sodium.h>

namespace tocsin {
namespace {

constexpr std::string_view kPrefix = "tocsin-";
constexpr std::string_view kWhiteSpace = " \t\r\n";
constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr std::size_t kChecksumBytes = 4;
constexpr std::uint8_t kJoinType = 1;
constexpr std::uint8_t kFoundingType = 2;

Bytes compute_checksum(ByteView content) {
  return Bytes(compute_sha256(content).as_bytes().substr(0, kChecksumBytes));
}

Result<Token> decode_join_token(ByteReader& reader) {
  TOCSIN_ASSIGN_OR_RETURN(
      operator_key,
      reader.read_bytes(kPublicKeyBytes, "operator_key").and_then(PublicKey::from_bytes));
  TOCSIN_ASSIGN_OR_RETURN(
      issuer_key, reader.read_bytes(kPublicKeyBytes, "issuer_key").and_then(PublicKey::from_bytes));
  TOCSIN_ASSIGN_OR_RETURN(secret, reader.read_bytes(kTokenSecretBytes, "secret"));
  TOCSIN_ASSIGN_OR_RETURN(address, parse_endpoint(reader.get_remaining()));
  return JoinToken{operator_key, issuer_key, address, Bytes(secret)};
}

}  // namespace

std::string format_token(const Token& token) {
  Bytes content;
  if (const auto* join = std::get_if<JoinToken>(&token)) {
    append_big_endian(content, kJoinType);
    content.append(join->operator_key.get_bytes()).append(join->issuer_key.get_bytes());
    content.append(join->secret).append(to_string(join->issuer_address));
  } else {
    const auto& founding = std::get<FoundingToken>(token);
    append_big_endian(content, kFoundingType);
    append_big_endian(content, founding.creation_unix_seconds);
    content.append(founding.key_seed).append(founding.roster_file);
  }
  content += compute_checksum(content);
  std::string text(sodium_base64_encoded_len(content.size(), kBase64Variant), '\0');
  sodium_bin2base64(text.data(), text.size(),
                    reinterpret_cast<const unsigned char*>(content.data()), content.size(),
                    kBase64Variant);
  text.pop_back();  // The terminator.
  return std::string(kPrefix) + text;
}

Result<Token> parse_token(std::string_view text) {
  std::string compact(text);
  std::erase_if(compact, [](char value) { return kWhiteSpace.find(value) != std::string::npos; });
  if (!compact.starts_with(kPrefix)) {
    return make_error(
        "the token does not start with \"{}\"; `tocsin token create` on the issuer prints one",
        kPrefix);
  }
  compact.erase(0, kPrefix.size());
  Bytes content(compact.size(), '\0');
  std::size_t byte_count = 0;
  const int status = sodium_base642bin(reinterpret_cast<unsigned char*>(content.data()),
                                       content.size(), compact.data(), compact.size(), nullptr,
                                       &byte_count, nullptr, kBase64Variant);
  content.resize(byte_count);
  const ByteView body = ByteView(content).substr(0, byte_count - kChecksumBytes);
  if (status != 0 || byte_count <= kChecksumBytes || !content.ends_with(compute_checksum(body)))
    return make_error("the token is incomplete or mistyped: its checksum is wrong");

  ByteReader reader(body.substr(1));
  const auto type = static_cast<std::uint8_t>(body.front());
  if (type == kJoinType) return decode_join_token(reader);
  if (type != kFoundingType)
    return make_error("the token has type={}, which needs a newer version of Tocsin", type);
  TOCSIN_ASSIGN_OR_RETURN(time, reader.read_big_endian<std::uint64_t>("creation_unix_seconds"));
  TOCSIN_ASSIGN_OR_RETURN(seed, reader.read_bytes(kKeySeedBytes, "key_seed"));
  return FoundingToken{Bytes(seed), Bytes(reader.get_remaining()), time};
}

std::string compute_token_id(ByteView secret) { return encode_hex(compute_checksum(secret)); }

}  // namespace tocsin
