#pragma once

#include <chrono>
#include <variant>

#include "roster/roster.h"

// What `tocsin join` takes. The text is "tocsin-" and URL-safe Base64, and ends with a checksum.
namespace tocsin {

inline constexpr std::size_t kTokenSecretBytes = 16;
inline constexpr std::size_t kKeySeedBytes = 32;
// A host that has lost its disk cannot tell whether it has used a founding token. So an older one
// founds a fleet only on request.
inline constexpr std::chrono::minutes kFoundingPeriod{15};

// Only the issuer knows its site, its number of uses and its lifetime.
struct JoinToken {
  PublicKey operator_key;
  PublicKey issuer_key;
  Endpoint issuer_address;
  Bytes secret;

  bool operator==(const JoinToken&) const = default;
};

// Makes a host the first of a fleet, and its issuer.
struct FoundingToken {
  Bytes key_seed;
  Bytes roster_file;
  std::uint64_t creation_unix_seconds = 0;

  bool operator==(const FoundingToken&) const = default;
};

using Token = std::variant<JoinToken, FoundingToken>;

[[nodiscard]] std::string format_token(const Token& token);
// Ignores white space. No error quotes the text, which is a secret.
[[nodiscard]] Result<Token> parse_token(std::string_view text);

// Names a token without disclosing it.
[[nodiscard]] std::string compute_token_id(ByteView secret);

}  // namespace tocsin
