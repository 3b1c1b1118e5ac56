#pragma once

#include <functional>

#include "common/bytes.h"
#include "common/result.h"
#include "platform/file_descriptor.h"

struct nlmsghdr;

namespace tocsin {

// The socket belongs to the calling thread's network namespace.
[[nodiscard]] Result<FileDescriptor> open_netlink_socket(int protocol);

// No other socket has had this number since the boot.
[[nodiscard]] std::uint64_t get_socket_cookie(int socket);

// Sends the messages, and passes each reply to the visitor. The kernel has queued all replies, or
// the first part of a dump, when the send returns, so this never waits. Returns the first error
// number, or 0.
[[nodiscard]] int exchange_netlink_messages(
    int socket, ByteView messages, const std::function<void(const nlmsghdr&)>& visitor = {});

[[nodiscard]] ByteView get_message_bytes(const nlmsghdr& message);

}  // namespace tocsin
