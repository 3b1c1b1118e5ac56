#include "drill/windows/selftest/temporary_service.h"

#include "platform/random.h"
#include "platform/windows/process/process_launch.h"

namespace tocsin::selftest {
namespace {

using ServiceHandle = std::unique_ptr<SC_HANDLE__, decltype(&CloseServiceHandle)>;

constexpr DWORD kPollIntervalMs = 100;

std::function<void()> service_function;

DWORD WINAPI handle_control(DWORD control, DWORD /*event_type*/, void* /*event_data*/,
                            void* /*context*/) {
  return control == SERVICE_CONTROL_INTERROGATE ? NO_ERROR : ERROR_CALL_NOT_IMPLEMENTED;
}

// The manager ignores the name of a service that has its own process.
void WINAPI run_service(DWORD /*argument_count*/, wchar_t** arguments) {
  const SERVICE_STATUS_HANDLE handle =
      RegisterServiceCtrlHandlerExW(arguments[0], handle_control, nullptr);
  SERVICE_STATUS status{.dwServiceType = SERVICE_WIN32_OWN_PROCESS,
                        .dwCurrentState = SERVICE_RUNNING};
  SetServiceStatus(handle, &status);
  service_function();
  status.dwCurrentState = SERVICE_STOPPED;
  SetServiceStatus(handle, &status);
}

}  // namespace

Result<> run_temporary_service(const std::vector<std::string>& command) {
  const ServiceHandle manager(OpenSCManagerW(nullptr, nullptr, SC_MANAGER_CREATE_SERVICE),
                              CloseServiceHandle);
  if (!manager) return make_win32_error("cannot open the service control manager");
  const std::wstring name = to_utf16(fmt::format("TocsinSelfTest-{:x}", generate_random_uint64()));
  const ServiceHandle service(
      CreateServiceW(manager.get(), name.c_str(), nullptr,
                     SERVICE_START | SERVICE_QUERY_STATUS | DELETE, SERVICE_WIN32_OWN_PROCESS,
                     SERVICE_DEMAND_START, SERVICE_ERROR_IGNORE,
                     to_utf16(join_command_line(command)).c_str(), nullptr, nullptr, nullptr,
                     /*lpServiceStartName=*/nullptr, nullptr),
      CloseServiceHandle);
  if (!service) return make_win32_error("cannot create a service");
  Result<> start = StartServiceW(service.get(), 0, nullptr)
                       ? Result<>()
                       : make_win32_error("cannot start a service");
  DeleteService(service.get());
  for (SERVICE_STATUS status{}; start && QueryServiceStatus(service.get(), &status) &&
                                status.dwCurrentState != SERVICE_STOPPED;)
    Sleep(kPollIntervalMs);
  return start;
}

Result<> serve_temporary_service(std::function<void()> function) {
  service_function = std::move(function);
  std::wstring name;
  const std::array<SERVICE_TABLE_ENTRYW, 2> services{{{name.data(), run_service}, {}}};
  if (!StartServiceCtrlDispatcherW(services.data()))
    return make_win32_error("cannot connect to the service control manager");
  return {};
}

}  // namespace tocsin::selftest
