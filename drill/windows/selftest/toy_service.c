// selftest-service PORT: answers one framed request for each connection, on loopback. A request is
// a command letter; see answer_request. Any local user can send one, so the paths come from the
// environment.
// selftest-service fast-fail|bad-return: ends with that fault.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <winsock2.h>
// This needs <winsock2.h>.
#include <sddl.h>

#define OWN_FRAME __attribute__((noipa))
enum { MAX_TEXT_BYTES = 4096, CONTROL_FLOW_GUARD_CODE = 10 };

static SOCKET stop_subscriber = INVALID_SOCKET;

OWN_FRAME static void report_failed_check(void) {
  __asm__ volatile("int $0x29" : : "c"(CONTROL_FLOW_GUARD_CODE));
}

// It returns to an unmapped address.
OWN_FRAME __attribute__((naked)) static void overwrite_return_address(void) {
  __asm__("movabs $0x424242424242, %rax; mov %rax, (%rsp); ret");
}

static void send_text(SOCKET client, const char* text) {
  const u_long header = htonl(strlen(text));
  send(client, (const char*)&header, sizeof header, 0);
  send(client, text, (int)strlen(text), 0);
}

static BOOL WINAPI handle_console_event(DWORD event) {
  if (event == CTRL_BREAK_EVENT) send_text(stop_subscriber, "yes");
  closesocket(stop_subscriber);
  return FALSE;
}

static struct sockaddr_in make_loopback_address(const char* port) {
  return (struct sockaddr_in){.sin_family = AF_INET,
                              .sin_port = htons(port == NULL ? 0 : atoi(port)),
                              .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
}

static BOOL can_connect(const char* port) {
  const struct sockaddr_in address = make_loopback_address(port);
  const SOCKET server = socket(AF_INET, SOCK_STREAM, 0);
  const BOOL is_connected = connect(server, (const struct sockaddr*)&address, sizeof address) == 0;
  closesocket(server);
  return is_connected;
}

static BOOL can_open(const wchar_t* path) {
  const HANDLE file = CreateFileW(path, GENERIC_READ, FILE_SHARE_READ | FILE_SHARE_WRITE, NULL,
                                  OPEN_EXISTING, 0, NULL);
  return file != INVALID_HANDLE_VALUE && CloseHandle(file);
}

static const char* load_library(const wchar_t* path) {
  static char text[MAX_TEXT_BYTES];
  wchar_t loaded_path[MAX_TEXT_BYTES];
  const HMODULE library = path == NULL ? NULL : LoadLibraryW(path);
  if (library == NULL || GetModuleFileNameW(library, loaded_path, MAX_TEXT_BYTES) == 0) return "";
  WideCharToMultiByte(CP_UTF8, 0, loaded_path, -1, text, sizeof text, NULL, NULL);
  return text;
}

static const char* read_user_sid(void) {
  static union {
    TOKEN_USER user;
    char bytes[MAX_TEXT_BYTES];
  } information;
  HANDLE token = NULL;
  DWORD length = 0;
  char* text = "";
  if (OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &token) &&
      GetTokenInformation(token, TokenUser, &information, sizeof information, &length))
    ConvertSidToStringSidA(information.user.User.Sid, &text);
  return text;
}

static const char* answer_request(char command) {
  if (command == 'B') return can_connect(getenv("BLOCKED_PORT")) ? "yes" : "no";
  if (command == 'C') return can_connect(getenv("STUB_PORT")) ? "yes" : "no";
  if (command == 'L') return load_library(_wgetenv(L"LIBRARY_PATH"));
  if (command == 'O') return can_open(_wgetenv(L"KEY_PATH")) ? "yes" : "no";
  if (command == 'U') return read_user_sid();
  if (command == 'W')
    return CopyFileW(L"selftest-plugin.dll", _wgetenv(L"UPLOAD_PATH"), TRUE) ? "yes" : "no";
  return "";
}

int main(int argument_count, char** arguments) {
  WSADATA winsock;
  if (argument_count != 2 || WSAStartup(MAKEWORD(2, 2), &winsock) != 0) return 2;
  if (strcmp(arguments[1], "fast-fail") == 0) report_failed_check();
  if (strcmp(arguments[1], "bad-return") == 0) overwrite_return_address();
  SetConsoleCtrlHandler(handle_console_event, TRUE);
  const struct sockaddr_in address = make_loopback_address(arguments[1]);
  const SOCKET listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) != 0 ||
      listen(listener, SOMAXCONN) != 0)
    return 1;
  for (SOCKET client; (client = accept(listener, NULL, NULL)) != INVALID_SOCKET;) {
    char request[sizeof(u_long) + 1] = {0};
    for (int offset = 0; offset < (int)sizeof request; ++offset)
      recv(client, &request[offset], 1, 0);
    // The command S keeps its connection, which gets a second reply after Ctrl-Break.
    const char command = request[sizeof(u_long)];
    if (command == 'S') stop_subscriber = client;
    send_text(client, answer_request(command));
    if (command != 'S') closesocket(client);
  }
  return 1;
}
