// The memory through which the session secrets of one service reach its guard. Both C and C++.
#pragma once

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, performance-enum-size)
enum { kSecretCapacity = 8192, kMaxSecretBytes = 48, kHelloRandomBytes = 32 };

// The members of tls::SessionSecrets, in their order.
enum SecretKind {
  kMasterSecret,
  kClientEarlySecret,
  kClientHandshakeSecret,
  kServerHandshakeSecret,
  kClientApplicationSecret,
  kServerApplicationSecret,
  kTls13MasterSecret,
  kServerFinishedHash,
  kSecretKindCount,
};

struct SecretEntry {
  __u32 commit_number;  // The entry's number + 1. It is 0 during a write.
  __u16 kind;
  __u16 length;
  char client_random[kHelloRandomBytes];
  char server_random[kHelloRandomBytes];
  char secret[kMaxSecretBytes];
};

// Entry number N overwrites index N % kSecretCapacity.
struct SecretTable {
  __u64 entry_count;
  __u32 tags[kSecretCapacity];  // The last bytes of each client_random, for a fast search.
  struct SecretEntry entries[kSecretCapacity];
};
// NOLINTEND(modernize-avoid-c-arrays, performance-enum-size)
