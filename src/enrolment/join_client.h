#pragma once

#include "enrolment/roster_updates.h"
#include "enrolment/token.h"

namespace tocsin {

struct JoinOptions {
  std::string name;
  std::uint16_t port = kDefaultPeerPort;
  bool is_intermittent = false;
  Duration timeout = std::chrono::minutes(5);
};

// The policies are empty if the peer has none, and their signatures are not checked.
struct JoinResult {
  RosterPointer roster;  // Has the host's key.
  Bytes newest_policy;
  Bytes applied_policy;
};

// Asks the issuer for admission, and fetches the documents from a host of the same site. It blocks,
// and listens on the peer port meanwhile. Repeating it with the same key changes nothing.
// After an error, `may_be_admitted` is false only if the issuer does not have the key.
[[nodiscard]] Result<JoinResult> join_fleet(const JoinToken& token, const PrivateKey& host_key,
                                            const JoinOptions& options, bool& may_be_admitted);
// Whether the token's issuer runs and is still authorised. It blocks for up to 2 s.
[[nodiscard]] bool is_issuer_answering(JoinToken token);

}  // namespace tocsin
