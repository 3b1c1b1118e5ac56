#pragma once

#include <vector>

#include "platform/windows/win32.h"

namespace tocsin {

struct WorkerToken {
  FileDescriptor token;
  std::string account_sid;  // See BrokerSetup.
  bool is_new_logon = false;
};

// Returns a token at medium integrity, without administrator rights, whose one privilege bypasses
// traverse checks. Its user is NetworkService if this process is SYSTEM, and otherwise the same.
[[nodiscard]] Result<WorkerToken> create_worker_token();

// Fails if the token is SYSTEM, an administrator, or has another privilege. It needs TOKEN_QUERY.
[[nodiscard]] Result<> verify_worker_token(const FileDescriptor& token);
// The same for the token of this process.
[[nodiscard]] Result<> verify_own_token();

// Fails unless this process is denied read access to each file that exists.
[[nodiscard]] Result<> verify_files_are_denied(const std::vector<std::string>& paths);

}  // namespace tocsin
