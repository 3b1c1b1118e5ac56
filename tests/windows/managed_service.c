// managed-service PORT MODE LOG_FILE: fixture_service.c as the service "Depot", which runs only
// under the service control manager. It appends a line to LOG_FILE after it has reported its stop.
// Modes: "direct"; "child", in which a child serves and is restarted; "undebugged", which refuses a
// debugger; "faulty-stop", which faults while it stops; "two-ports", which also echoes datagrams;
// "helper", which first starts a process that never ends.
#undef main
#include <stdio.h>
#include <windows.h>

int run_fixture(int argument_count, char** arguments);

static SERVICE_STATUS_HANDLE status_handle;
static HANDLE child_job;

static BOOL has_mode(const char* mode) { return strcmp(__argv[2], mode) == 0; }

static void report_state(DWORD state) {
  SERVICE_STATUS status = {.dwServiceType = SERVICE_WIN32_SHARE_PROCESS,
                           .dwCurrentState = state,
                           .dwControlsAccepted = SERVICE_ACCEPT_STOP};
  if (!SetServiceStatus(status_handle, &status)) _exit(3);
}

static void WINAPI handle_control(DWORD control) {
  if (control != SERVICE_CONTROL_STOP) return;
  report_state(SERVICE_STOP_PENDING);
  if (has_mode("faulty-stop")) __builtin_trap();
  report_state(SERVICE_STOPPED);
}

static int serve_clients(void) { return run_fixture(3, (char*[]){"", __argv[1], "tcp"}); }

static void restart_children(void) {
  child_job = CreateJobObjectA(NULL, NULL);
  JOBOBJECT_EXTENDED_LIMIT_INFORMATION limits = {.BasicLimitInformation.LimitFlags =
                                                     JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE};
  SetInformationJobObject(child_job, JobObjectExtendedLimitInformation, &limits, sizeof limits);
  for (;;) {
    char command[2 * MAX_PATH];
    snprintf(command, sizeof command, "\"%s\" %s", _pgmptr, __argv[1]);
    STARTUPINFOA startup = {.cb = sizeof startup};
    PROCESS_INFORMATION child;
    if (!CreateProcessA(NULL, command, NULL, NULL, FALSE, DETACHED_PROCESS, NULL, NULL, &startup,
                        &child))
      _exit(4);
    AssignProcessToJobObject(child_job, child.hProcess);
    WaitForSingleObject(child.hProcess, INFINITE);
  }
}

static void start_helper(void) {
  char command[2 * MAX_PATH];
  snprintf(command, sizeof command, "\"%s\"", _pgmptr);
  STARTUPINFOA startup = {.cb = sizeof startup};
  PROCESS_INFORMATION helper;
  if (!CreateProcessA(NULL, command, NULL, NULL, FALSE, DETACHED_PROCESS, NULL, NULL, &startup,
                      &helper))
    _exit(4);
}

static void WINAPI run_depot(DWORD argument_count, char** arguments) {
  if (argument_count != 1 || _stricmp(arguments[0], "Depot") != 0) _exit(5);
  status_handle = RegisterServiceCtrlHandlerA(arguments[0], handle_control);
  report_state(SERVICE_RUNNING);
  if (has_mode("undebugged") && IsDebuggerPresent()) _exit(6);
  if (has_mode("two-ports")) putenv("ECHO_DATAGRAMS=1");
  if (has_mode("helper")) start_helper();
  if (has_mode("child")) restart_children();
  _exit(serve_clients());
}

static void WINAPI run_other_service(DWORD argument_count, char** arguments) {
  (void)arguments;
  _exit(7 + (int)argument_count);
}

int main(int argument_count, char** arguments) {
  if (argument_count == 1) Sleep(INFINITE);
  if (argument_count == 2) return serve_clients();
  const SERVICE_TABLE_ENTRYA table[] = {
      {"Other", run_other_service}, {"Depot", run_depot}, {NULL, NULL}};
  if (argument_count != 4 || !StartServiceCtrlDispatcherA(table)) return 2;
  Sleep(300);
  FILE* log = fopen(arguments[3], "a");
  return log == NULL || fputs("saved\n", log) < 0 || fclose(log) != 0;
}
