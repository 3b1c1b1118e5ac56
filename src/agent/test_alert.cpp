#include "agent/test_alert.h"

namespace tocsin {
namespace {

constexpr ByteView kMagic = "TOCSIN FLEET TEST 1\n";
// An unmapped address, in little-endian order.
constexpr ByteView kTrigger("TEST\x54\x45\0\0", 8);

}  // namespace

Bytes sign_test_alert(const PrivateKey& key, std::uint64_t issue_unix_us) {
  Bytes encoding(kMagic);
  encoding += key.get_public_key().get_bytes();
  append_big_endian(encoding, issue_unix_us);
  encoding += encode_alert({.service = "tocsin.test",
                            .type = ViolationType::ExecutionControl,
                            .messages = {Bytes(kTrigger)},
                            .location = {0, 0, kTrigger.size()}});
  return encoding + key.sign_message(encoding);
}

Result<TestAlert> decode_test_alert(ByteView encoding) {
  if (!encoding.starts_with(kMagic) || encoding.size() < kMagic.size() + kSignatureBytes)
    return make_error("{} bytes are not a test alert", encoding.size());
  const ByteView message = encoding.substr(0, encoding.size() - kSignatureBytes);
  ByteReader reader(message.substr(kMagic.size()));
  TOCSIN_ASSIGN_OR_RETURN(
      signer, reader.read_bytes(kPublicKeyBytes, "signer").and_then(PublicKey::from_bytes));
  TOCSIN_ASSIGN_OR_RETURN(issue_unix_us, reader.read_big_endian<std::uint64_t>("issue_unix_us"));
  if (!signer.verify_signature(message, encoding.substr(message.size())))
    return make_error("the test alert has no valid signature of key={}", signer.to_string());
  TOCSIN_ASSIGN_OR_RETURN(alert, decode_alert(reader.get_remaining()));
  return TestAlert{signer, issue_unix_us, std::move(alert)};
}

}  // namespace tocsin
