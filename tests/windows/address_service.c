// address-service [ADDRESS PORT]...: each socket answers with its ADDRESS. With the variable
// AWAITS_CLIENT, the later sockets open only after the first has had a client.
#include <stdlib.h>
#include <string.h>
#include <ws2tcpip.h>

struct Listener {
  SOCKET socket;
  const char* address;
};

static HANDLE client_event;

static DWORD WINAPI accept_clients(void* parameter) {
  for (const struct Listener* listener = parameter;;) {
    const SOCKET client = accept(listener->socket, NULL, NULL);
    char request[64];
    if (recv(client, request, sizeof request, 0) > 0)
      send(client, listener->address, strlen(listener->address), 0);
    closesocket(client);
    SetEvent(client_event);
  }
  return 0;
}

int main(int argument_count, char** arguments) {
  WSADATA winsock;
  WSAStartup(MAKEWORD(2, 2), &winsock);
  client_event = CreateEventA(NULL, TRUE, FALSE, NULL);
  for (int index = 1, disabled = 0; index < argument_count; index += 2) {
    struct addrinfo *address, hints = {.ai_flags = AI_NUMERICHOST};
    getaddrinfo(arguments[index], arguments[index + 1], &hints, &address);
    const SOCKET server = socket(address->ai_family, SOCK_STREAM, 0);
    if (address->ai_family == AF_INET6)
      setsockopt(server, IPPROTO_IPV6, IPV6_V6ONLY, (char*)&disabled, sizeof disabled);
    if (bind(server, address->ai_addr, address->ai_addrlen) || listen(server, 8)) return 1;
    struct Listener* listener = malloc(sizeof *listener);
    *listener = (struct Listener){server, arguments[index]};
    CreateThread(NULL, 0, accept_clients, listener, 0, NULL);
    if (index == 1 && getenv("AWAITS_CLIENT")) WaitForSingleObject(client_event, INFINITE);
  }
  Sleep(INFINITE);
}
