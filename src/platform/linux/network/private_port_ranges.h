#pragma once

#include <array>
#include <cstdint>

#include "platform/file_descriptor.h"

// Linux takes ephemeral ports from 32768..60999 by default, and operators rarely configure ports
// above that range, so a private port there is unlikely to be one that another program is about to
// use.
namespace tocsin {

// The ports from here to kFirstRandomPort are for `backend` and backend_port. Nothing reserves such
// a port until its service starts, so random ports stay above them.
inline constexpr std::uint16_t kFirstBackendPort = 61001;
inline constexpr std::uint16_t kFirstRandomPort = kFirstBackendPort + 255;

// Returns the reservations of one random port, for TCP and for UDP.
[[nodiscard]] Result<std::array<FileDescriptor, 2>> reserve_private_port();

}  // namespace tocsin
