#pragma once

#include <asio/detail/socket_types.hpp>

namespace tocsin {

template <typename Value = int>
bool set_option(int socket, int level, int option, const Value& value = 1) {
  return setsockopt(socket, level, option, reinterpret_cast<const char*>(&value), sizeof(value)) ==
         0;
}

}  // namespace tocsin
