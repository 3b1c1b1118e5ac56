#pragma once

#include <vector>

#include "binding/text_fields.h"

// Finds the requests whose command says that they are a login.
namespace tocsin::binding {

struct LoginCommand {
  ByteRange range;     // The whole request.
  ByteRange password;  // Empty unless the request's framing delimits it.
};

// Returns the lines that start with AUTH or LOGIN, and the RESP arrays of AUTH and of HELLO with
// AUTH. The ranges are in ascending order and do not overlap.
[[nodiscard]] std::vector<LoginCommand> list_login_commands(ByteView message);

}  // namespace tocsin::binding
