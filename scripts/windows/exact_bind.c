// Preloaded into wineserver. Wine 8.0 binds a UDP socket to the wildcard address if the requested
// one, such as 127.0.0.2, is not in the list of interfaces. Without the list it binds as requested.
#include <ifaddrs.h>

int getifaddrs(struct ifaddrs** interfaces) {
  (void)interfaces;
  return -1;
}
