#pragma once

#include <string>

#include "common/result.h"

namespace tocsin {

// `user` is a name or a numeric ID. Windows has no `user` setting to check, and accepts any.
[[nodiscard]] Result<> check_user_exists(const std::string& user);

}  // namespace tocsin
