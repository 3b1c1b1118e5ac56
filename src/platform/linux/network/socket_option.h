#pragma once

#include <sys/socket.h>

namespace tocsin {

template <typename Value = int>
bool set_option(int socket, int level, int option, const Value& value = 1) {
  return setsockopt(socket, level, option, &value, sizeof(value)) == 0;
}

}  // namespace tocsin
