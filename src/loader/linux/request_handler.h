#pragma once

#include "loader/linux/attachment_table.h"
#include "loader/linux/grants.h"
#include "loader/linux/loader_client.h"
#include "platform/linux/confinement/namespaces.h"

namespace tocsin {

// Validates, authorises and carries out one request of `client`. network_namespace is the
// descriptor that came with it, or -1. connection_token expires when the client has disconnected.
[[nodiscard]] Result<LoaderReply> handle_loader_request(
    AttachmentTable& table, const Grants& grants, UserIdentity client,
    const loader_wire::Request& request, int network_namespace,
    const std::weak_ptr<void>& connection_token);

}  // namespace tocsin
