// The Windows counterpart of ../linux/main.c.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <winsock2.h>

static void serve_client(SOCKET client) {
  uintptr_t address = 0;
  for (int offset = 0; offset < (int)sizeof(address);) {
    const int length = recv(client, (char*)&address + offset, (int)sizeof(address) - offset, 0);
    if (length <= 0) return;
    offset += length;
  }
  MEMORY_BASIC_INFORMATION region;
  if (VirtualQuery((void*)address, &region, sizeof(region)) == 0 || region.State != MEM_COMMIT)
    ((void (*)(void))address)();
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fputs("tocsin-test-target is a helper of `tocsin fleet test`\n", stderr);
    return 2;
  }
  WSADATA library;
  if (WSAStartup(MAKEWORD(2, 2), &library) != 0) return 1;
  struct sockaddr_in address = {.sin_family = AF_INET,
                                .sin_port = htons((uint16_t)atoi(arguments[1]))};
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  const SOCKET listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof(address)) != 0 ||
      listen(listener, 1) != 0) {
    return 1;
  }
  for (SOCKET client; (client = accept(listener, NULL, NULL)) != INVALID_SOCKET;
       closesocket(client))
    serve_client(client);
  return 1;
}
