#include "platform/local_peer.h"

namespace tocsin {

LocalPeerInspector::LocalPeerInspector() = default;

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
bool LocalPeerInspector::is_isolated_service(int /*socket*/) const { return false; }

}  // namespace tocsin
