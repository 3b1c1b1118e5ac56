#pragma once

#include <cstdint>

#include "platform/files.h"

// The network hooks are pinned in PIN_DIRECTORY/network_VERSION, where VERSION is kLayoutVersion.
// After an upgrade or a rollback the hooks of the other version run beside the new ones, and
// enforce each service's gate until the new ones do.
//
// Every version must keep this much: links/ has the links, services/ has a file named by each
// attached service's ID, and a value of zeros in the array network_attachments detaches a service.
namespace tocsin {

inline constexpr const char* kLinkDirectory = "links";
inline constexpr const char* kMemoryDirectory = "services";

[[nodiscard]] Path get_layout_directory(const Path& pin_directory);

// Detaches the service from the hooks of other versions, and removes those that have no service
// left. service_id may be 0.
void retire_other_layouts(const Path& pin_directory, std::uint32_t service_id);
void remove_all_layouts(const Path& pin_directory);

}  // namespace tocsin
