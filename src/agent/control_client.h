#pragma once

#include <nlohmann/json.hpp>

#include "common/time.h"
#include "platform/files.h"

namespace tocsin {

// Sends one request, such as {"command": "status"}, to an agent and blocks until the reply.
[[nodiscard]] Result<nlohmann::json> send_control_request(
    const Path& socket_path, const nlohmann::json& request,
    Duration timeout = std::chrono::seconds(10));

// One line of ASCII. Invalid UTF-8 in a string becomes U+FFFD.
[[nodiscard]] std::string encode_json(const nlohmann::json& document);

}  // namespace tocsin
