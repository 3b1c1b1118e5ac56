// Makes a toy a program that runs only under the service control manager. The toy's main function
// is compiled as run_toy.
#undef main

int run_toy(int argument_count, char** arguments);

static SERVICE_STATUS_HANDLE status_handle;

static void report_state(DWORD state) {
  SERVICE_STATUS status = {SERVICE_WIN32_OWN_PROCESS, state, SERVICE_ACCEPT_STOP};
  if (!SetServiceStatus(status_handle, &status)) _exit(3);
}

static DWORD WINAPI handle_control(DWORD control, DWORD event_type, void* event, void* context) {
  if (control == SERVICE_CONTROL_STOP) report_state(SERVICE_STOPPED);
  return NO_ERROR;
}

static void WINAPI run_service(DWORD argument_count, wchar_t** arguments) {
  status_handle = RegisterServiceCtrlHandlerExW(arguments[0], handle_control, NULL);
  report_state(SERVICE_RUNNING);
  _exit(run_toy(__argc, __argv));
}

int main(void) {
  const SERVICE_TABLE_ENTRYW table[] = {{L"", run_service}, {NULL, NULL}};
  return StartServiceCtrlDispatcherW(table) ? 0 : (int)GetLastError();
}
