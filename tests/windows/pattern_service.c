// pattern-service PORT threads|pool|pipe|late-pipe|sleep|event: a TCP service that uses common
// patterns of Windows programs, with planted bugs. A request is a command letter, an argument and a
// newline. With sleep or event, one thread polls the sockets between timed waits of that kind. With
// pool, one thread serves all connections in turn, and starts at the first.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <winsock2.h>

#define OWN_FRAME __attribute__((noipa))
enum { BUFFER_BYTES = 32, MAX_REQUEST_BYTES = 1024, MAX_CLIENT_COUNT = 64, POLL_INTERVAL_MS = 600 };
enum { EVENT_INTERVAL_MS = 100, DEFERRAL_MS = 400 };
enum { CONTROL_FLOW_GUARD_CODE = 10, SHADOW_STACK_CODE = 57, FATAL_EXCEPTION_CODE = 0x1234 };

static volatile LONG request_count;
static volatile LONG needs_late_pipe;
static char* reserved_page;
static HANDLE deferral_mutex;

OWN_FRAME static void use_buffer(char* buffer) { (void)buffer; }

OWN_FRAME static void overwrite_return_address(const char* data, size_t length) {
  char buffer[BUFFER_BYTES];
  memcpy(buffer, data, length);
  use_buffer(buffer);
}

OWN_FRAME static void report_invalid_target(void) {
  __asm__ volatile("int $0x29" : : "c"(CONTROL_FLOW_GUARD_CODE));
}

// Imitates the failure of a check that Wine lacks.
OWN_FRAME static void overwrite_checked_word(const char* data, size_t length, int code) {
  struct {
    char buffer[BUFFER_BYTES];
    volatile long long word;
  } frame = {.word = 0};
  memcpy(&frame, data, length);
  if (frame.word != 0 && code == CONTROL_FLOW_GUARD_CODE) report_invalid_target();
  if (frame.word != 0) __asm__ volatile("int $0x29" : : "c"(code));
  use_buffer(frame.buffer);
}

static long call_plugin(const char* name, const char* data, size_t length) {
  const HMODULE plugin = LoadLibraryA(name);
  if (plugin == NULL) return -1;
  ((void (*)(const char*, size_t))(void*)GetProcAddress(plugin, "parse_label"))(data, length);
  return 0;
}

static long call_scanned_plugin(const char* data, size_t length) {
  WIN32_FIND_DATAA entry;
  const HANDLE search = FindFirstFileA("plugins\\*.dll", &entry);
  if (search == INVALID_HANDLE_VALUE) return -1;
  FindClose(search);
  char path[2 * MAX_PATH];
  snprintf(path, sizeof path, "plugins\\%s", entry.cFileName);
  return call_plugin(path, data, length);
}

OWN_FRAME static long run_program(const char* format, const char* data) {
  char program[2 * MAX_REQUEST_BYTES];
  snprintf(program, sizeof program, format, data);
  STARTUPINFOA startup = {.cb = sizeof startup};
  PROCESS_INFORMATION process;
  return CreateProcessA(program, NULL, NULL, NULL, FALSE, 0, NULL, NULL, &startup, &process);
}

// Correct: the working directory confines the name for 'A', and the suffix for 'B'.
OWN_FRAME static long run_own_program(char command, const char* name) {
  if (name[strspn(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789")] != '\0')
    return -1;
  if (command == 'A') return run_program("%s.exe", name);
  char line[2 * MAX_REQUEST_BYTES];
  snprintf(line, sizeof line, "%s-report.exe", name);
  STARTUPINFOA startup = {.cb = sizeof startup};
  PROCESS_INFORMATION process;
  return CreateProcessA(NULL, line, NULL, NULL, FALSE, 0, NULL, NULL, &startup, &process);
}

// Correct, because the helper always prints a line.
static long copy_helper_output(void) {
  static char output[256];
  FILE* helper = _popen("echo Windows", "r");
  unsigned char length = helper == NULL ? 0 : fread(output, 1, BUFFER_BYTES, helper);
  if (helper != NULL) _pclose(helper);
  overwrite_return_address(output, --length);
  return length;
}

// Returns false if an optional helper has started, and a use of its handles or its pipe has failed.
static BOOL run_optional_helper(BOOL reads_output) {
  char line[] = "cmd.exe /c echo depot", output[64];
  HANDLE read_end, write_end;
  SECURITY_ATTRIBUTES attributes = {sizeof attributes, NULL, TRUE};
  if (!CreatePipe(&read_end, &write_end, &attributes, 0)) return FALSE;
  STARTUPINFOA startup = {
      .cb = sizeof startup, .dwFlags = STARTF_USESTDHANDLES, .hStdOutput = write_end};
  PROCESS_INFORMATION process;
  BOOL has_succeeded = TRUE;
  if (CreateProcessA(NULL, line, NULL, NULL, TRUE, reads_output ? 0 : CREATE_SUSPENDED, NULL, NULL,
                     &startup, &process)) {
    const HANDLE job = CreateJobObjectA(NULL, NULL);
    DWORD length;
    has_succeeded = reads_output ? ReadFile(read_end, output, sizeof output, &length, NULL)
                                 : AssignProcessToJobObject(job, process.hProcess) &&
                                       GetProcessId(process.hProcess) != 0 &&
                                       ResumeThread(process.hThread) == 1;
    CloseHandle(job);
    CloseHandle(process.hThread);
    CloseHandle(process.hProcess);
  }
  CloseHandle(write_end);
  CloseHandle(read_end);
  return has_succeeded;
}

OWN_FRAME static long run_script(char command, const char* data) {
  wchar_t script[2 * MAX_REQUEST_BYTES];
  _snwprintf(script, 2 * MAX_REQUEST_BYTES,
             command == 'J' ? L"start \"%hs\" /b /wait hostname >NUL" : L"prüfen %hs 2>NUL", data);
  const long status = _wsystem(script);
  use_buffer(NULL);
  return status;
}

static LONG WINAPI handle_unhandled_exception(EXCEPTION_POINTERS* exception) {
  const EXCEPTION_RECORD* record = exception->ExceptionRecord;
  if (record->ExceptionCode == FATAL_EXCEPTION_CODE) ExitProcess(1);
  if (record->ExceptionInformation[1] != (ULONG_PTR)reserved_page) return EXCEPTION_CONTINUE_SEARCH;
  VirtualAlloc(reserved_page, 1, MEM_COMMIT, PAGE_READWRITE);
  return EXCEPTION_CONTINUE_EXECUTION;
}

static DWORD WINAPI serve_pipe(void* parameter) {
  char name[64];
  sprintf(name, "\\\\.\\pipe\\pattern-service-%lu", GetCurrentProcessId());
  const HANDLE pipe = CreateNamedPipeA(name, PIPE_ACCESS_DUPLEX, 0, 1, 256, 256, 0, parameter);
  while (ConnectNamedPipe(pipe, NULL)) DisconnectNamedPipe(pipe);
  return 0;
}

static void start_thread(LPTHREAD_START_ROUTINE function, void* parameter) {
  CloseHandle(CreateThread(NULL, 0, function, parameter, 0, NULL));
}

static void* moving_fiber;
static void* volatile thread_fiber;

// The overflow gives this function a Frame check. A fiber leaves it on another thread.
OWN_FRAME static void copy_and_yield(const char* data, size_t length, BOOL should_yield) {
  char buffer[BUFFER_BYTES];
  memcpy(buffer, data, length);
  if (should_yield) SwitchToFiber(thread_fiber);
  use_buffer(buffer);
}

// The two calls have the same stack pointer, and different return addresses.
static void WINAPI run_fiber(void* text) {
  for (;;) {
    copy_and_yield(text, 0, TRUE);
    SwitchToFiber(thread_fiber);
    copy_and_yield(text, 1, TRUE);
    SwitchToFiber(thread_fiber);
  }
}

static long resume_fiber(void) {
  if (moving_fiber == NULL) moving_fiber = CreateFiber(0, run_fiber, "text");
  thread_fiber = ConvertThreadToFiber(NULL);
  SwitchToFiber(moving_fiber);
  return !ConvertFiberToThread();
}

OWN_FRAME static long run_request(char command, const char* data, size_t length) {
  if (command == 'R') overwrite_return_address(data, length);
  if (command == 'Y') copy_and_yield(data, length, FALSE);
  if (command == 'F') return resume_fiber();
  if (command == 'G') overwrite_checked_word(data, length, CONTROL_FLOW_GUARD_CODE);
  if (command == 'H') overwrite_checked_word(data, length, SHADOW_STACK_CODE);
  if (command == 'L') return call_plugin("lazy-plugin", data, length);
  if (command == 'D') return call_scanned_plugin(data, length);
  if (command == 'T') return run_program("C:\\service\\tools\\%s", data);
  if (command == 'X') return run_program("%s.exe", data);
  if (command == 'Z') return run_program("%s-report.exe", data);
  if (command == 'A' || command == 'B') return run_own_program(command, data);
  if (command == 'K') return strchr(data, '/') ? -1 : run_program("%s-report.exe", data);
  // Correct, because no such program has a long name.
  if (command == 'M' && !strpbrk(data, "/\\") && run_program(".\\report-%s.exe", data))
    overwrite_return_address(data, strlen(data));
  if ((command == 'N' || command == 'Q') && run_optional_helper(command == 'Q'))
    overwrite_return_address(data, length);
  if (command == 'O') return copy_helper_output();
  if (command == 'S' && system("echo spooling >NUL") == 0) overwrite_return_address(data, length);
  if (command == 'J' || command == 'U') return run_script(command, data);
  if (command == 'W') return *(volatile char*)reserved_page;
  if (command == 'E') RaiseException(FATAL_EXCEPTION_CODE, 0, 0, NULL);
  return command == '#' ? request_count : 0;
}

// Runs after the reply. With '+', requests wait for each other.
static void run_deferred_request(char command, const char* data, size_t length) {
  if (command == '+') WaitForSingleObject(deferral_mutex, INFINITE);
  Sleep(DEFERRAL_MS);
  if (command == '+') ReleaseMutex(deferral_mutex);
  overwrite_return_address(data, length);
}

// Returns the result of recv.
static int serve_request(SOCKET client) {
  char request[MAX_REQUEST_BYTES];
  char reply[BUFFER_BYTES];
  const int length = recv(client, request, sizeof request, 0);
  if (length < 2) return length;
  if (InterlockedExchange(&needs_late_pipe, FALSE)) start_thread(serve_pipe, NULL);
  InterlockedIncrement(&request_count);
  while (*request == 'V' && send(client, "event\n", 6, 0) > 0) Sleep(EVENT_INTERVAL_MS);
  request[length - 1] = '\0';
  send(client, reply, sprintf(reply, "%ld\n", run_request(*request, request + 1, length - 2)), 0);
  if (*request == 'C' || *request == '+') run_deferred_request(*request, request + 1, length - 2);
  return length;
}

static DWORD WINAPI serve_client(void* parameter) {
  while (serve_request((SOCKET)parameter) > 0) {
  }
  return closesocket((SOCKET)parameter);
}

static DWORD WINAPI serve_queue(void* queue) {
  DWORD unused_length;
  ULONG_PTR client;
  OVERLAPPED* unused_operation;
  while (GetQueuedCompletionStatus(queue, &unused_length, &client, &unused_operation, INFINITE)) {
    serve_request(client);
    closesocket(client);
  }
  return 0;
}

static void queue_clients(SOCKET listener) {
  const HANDLE queue = CreateIoCompletionPort(INVALID_HANDLE_VALUE, NULL, 0, 1);
  for (BOOL is_first = TRUE;; is_first = FALSE) {
    PostQueuedCompletionStatus(queue, 0, accept(listener, NULL, NULL), NULL);
    if (is_first) start_thread(serve_queue, queue);
  }
}

static void poll_sockets(SOCKET listener, HANDLE event) {
  static SOCKET clients[MAX_CLIENT_COUNT];
  u_long is_non_blocking = 1;
  ioctlsocket(listener, FIONBIO, &is_non_blocking);
  for (int count = 0;;) {
    while (count < MAX_CLIENT_COUNT &&
           (clients[count] = accept(listener, NULL, NULL)) != INVALID_SOCKET)
      ioctlsocket(clients[count++], FIONBIO, &is_non_blocking);
    for (int index = 0; index < count; ++index) {
      const int length = serve_request(clients[index]);
      if (length > 0 || (length < 0 && WSAGetLastError() == WSAEWOULDBLOCK)) continue;
      closesocket(clients[index]);
      clients[index--] = clients[--count];
    }
    if (event == NULL) Sleep(POLL_INTERVAL_MS);
    if (event != NULL) WaitForSingleObject(event, POLL_INTERVAL_MS);
  }
}

int main(int argument_count, char** arguments) {
  WSADATA winsock;
  if (argument_count != 3 || WSAStartup(MAKEWORD(2, 2), &winsock) != 0) return 2;
  reserved_page = VirtualAlloc(NULL, 1, MEM_RESERVE, PAGE_READWRITE);
  deferral_mutex = CreateMutexA(NULL, FALSE, NULL);
  SetUnhandledExceptionFilter(handle_unhandled_exception);
  const char* mode = arguments[2];
  if (strcmp(mode, "pipe") == 0) start_thread(serve_pipe, NULL);
  needs_late_pipe = strcmp(mode, "late-pipe") == 0;
  const SOCKET listener = socket(AF_INET, SOCK_STREAM, 0);
  const struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(arguments[1]))};
  if (bind(listener, (const struct sockaddr*)&address, sizeof address) != 0) return 1;
  listen(listener, SOMAXCONN);
  if (strcmp(mode, "pool") == 0) queue_clients(listener);
  if (strcmp(mode, "sleep") == 0) poll_sockets(listener, NULL);
  if (strcmp(mode, "event") == 0) poll_sockets(listener, CreateEventA(NULL, FALSE, FALSE, NULL));
  for (;;) start_thread(serve_client, (void*)accept(listener, NULL, NULL));
}
