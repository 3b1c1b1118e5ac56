#pragma once

#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>

#include "platform/file_descriptor.h"

namespace tocsin {

using AsyncLocalSocket = asio::generic::stream_protocol::socket;

// `socket` is a connection or a listener from local_socket.h.
[[nodiscard]] inline AsyncLocalSocket make_async_local_socket(asio::io_context& io_context,
                                                              FileDescriptor socket) {
  return {io_context, asio::generic::stream_protocol(AF_UNSPEC, 0),
          AsyncLocalSocket::native_handle_type(socket.release())};
}

}  // namespace tocsin
