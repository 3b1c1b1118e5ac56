#pragma once

#include "alert/alert.h"
#include "roster/keys.h"

namespace tocsin {

// The alert of `tocsin fleet test`, with who ordered it. It is encoded as "TOCSIN FLEET TEST 1\n",
// the signer's key, the big-endian issue time, the alert, and the signature of all that.
struct TestAlert {
  PublicKey signer;
  std::uint64_t issue_unix_us = 0;  // On the signer's clock. It only orders one signer's tests.
  Alert alert;                      // For tocsin-test-target, whatever service it names.
};

[[nodiscard]] Bytes sign_test_alert(const PrivateKey& key, std::uint64_t issue_unix_us);
// Validates untrusted bytes and their signature, but not the signer's authority.
[[nodiscard]] Result<TestAlert> decode_test_alert(ByteView encoding);

}  // namespace tocsin
