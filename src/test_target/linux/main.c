// tocsin-test-target: the service that the alert of `tocsin fleet test` attacks, in a replica.
//
// It listens on loopback, and calls the address in a client's first 8 bytes only if nothing is
// mapped there. So a client can choose where it crashes, but cannot run any code.
#include <errno.h>
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

enum { kPageBytes = 4096, kUserAddressBitCount = 47 };

static void serve_client(int client) {
  uintptr_t address = 0;
  if (recv(client, &address, sizeof(address), MSG_WAITALL) != sizeof(address)) return;
  // msync also reports the kernel's vsyscall page as unmapped.
  if (address >> kUserAddressBitCount != 0) return;
  void* page = (void*)(address - address % kPageBytes);
  if (msync(page, kPageBytes, MS_ASYNC) != 0 && errno == ENOMEM) ((void (*)(void))address)();
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fputs("tocsin-test-target is a helper of `tocsin fleet test`\n", stderr);
    return 2;
  }
  const struct sockaddr_in address = {.sin_family = AF_INET,
                                      .sin_port = htons((uint16_t)atoi(arguments[1])),
                                      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof(address)) != 0 ||
      listen(listener, 1) != 0) {
    return 1;
  }
  for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client))
    serve_client(client);
  return 1;
}
