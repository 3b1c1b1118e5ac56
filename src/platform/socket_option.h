#pragma once

#ifdef _WIN32
#include <winsock2.h>
#else
#include <sys/socket.h>
#endif

namespace tocsin {

template <typename Value = int>
bool set_option(int socket, int level, int option, const Value& value = 1) {
  return setsockopt(socket, level, option, reinterpret_cast<const char*>(&value), sizeof(value)) ==
         0;
}

}  // namespace tocsin
