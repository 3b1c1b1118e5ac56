#include "supervisor/windows/windows_service.h"

#include <span>
#include <thread>

#include "platform/clock.h"

namespace tocsin {
namespace {

constexpr Duration kStopTimeout = std::chrono::minutes(5);
constexpr Duration kExitNoticeTimeout = std::chrono::seconds(30);  // See read_status.
constexpr Duration kStatusPollInterval = std::chrono::milliseconds(50);
// The documented maximum sizes of the results.
constexpr DWORD kMaxConfigBytes = 8 << 10;
constexpr DWORD kMaxListBytes = 256 << 10;
constexpr DWORD kLaunchProtectionLevel = 12;  // SERVICE_CONFIG_LAUNCH_PROTECTED

Result<std::shared_ptr<SC_HANDLE__>> open_manager(DWORD access) {
  const SC_HANDLE manager = OpenSCManagerW(nullptr, nullptr, access);
  if (manager == nullptr) return make_win32_error("cannot reach the service control manager");
  return std::shared_ptr<SC_HANDLE__>(manager, CloseServiceHandle);
}

// QueryServiceConfig may expand the variables in it.
Result<std::string> read_image_path(const std::string& name) {
  std::wstring text(32768, L'\0');
  auto length = static_cast<DWORD>(text.size() * sizeof(wchar_t));
  const std::wstring key = LR"(SYSTEM\CurrentControlSet\Services\)" + to_utf16(name);
  if (const LSTATUS code = RegGetValueW(HKEY_LOCAL_MACHINE, key.c_str(), L"ImagePath",
                                        RRF_RT_REG_SZ | RRF_RT_REG_EXPAND_SZ | RRF_NOEXPAND,
                                        nullptr, text.data(), &length)) {
    return make_error("cannot read the ImagePath of windows_service={}: {}", name,
                      describe_win32_error(code));
  }
  return to_utf8(text.c_str());
}

}  // namespace

Result<std::vector<WindowsServiceEntry>> list_windows_services() {
  TOCSIN_ASSIGN_OR_RETURN(manager, open_manager(SC_MANAGER_ENUMERATE_SERVICE));
  std::vector<WindowsServiceEntry> services;
  std::vector<BYTE> buffer(kMaxListBytes);
  DWORD resume_index = 0;
  for (bool is_complete = false; !is_complete;) {
    DWORD missing_bytes = 0;
    DWORD count = 0;
    is_complete = EnumServicesStatusExW(manager.get(), SC_ENUM_PROCESS_INFO, SERVICE_WIN32,
                                        SERVICE_STATE_ALL, buffer.data(), kMaxListBytes,
                                        &missing_bytes, &count, &resume_index, nullptr) != FALSE;
    if (!is_complete && (GetLastError() != ERROR_MORE_DATA || count == 0))
      return make_win32_error("cannot list the services");
    for (const auto& entry :
         std::span(reinterpret_cast<const ENUM_SERVICE_STATUS_PROCESSW*>(buffer.data()), count))
      services.push_back({to_utf8(entry.lpServiceName), entry.ServiceStatusProcess});
  }
  return services;
}

Result<WindowsService> WindowsService::open(const std::string& name, DWORD access) {
  TOCSIN_ASSIGN_OR_RETURN(manager, open_manager(SC_MANAGER_CONNECT));
  const SC_HANDLE handle = OpenServiceW(manager.get(), to_utf16(name).c_str(),
                                        access | SERVICE_QUERY_CONFIG | SERVICE_QUERY_STATUS);
  if (handle == nullptr) return make_win32_error("cannot open windows_service={}", name);
  return WindowsService(name, handle);
}

Result<WindowsServiceConfig> WindowsService::read_config() const {
  std::vector<BYTE> buffer(kMaxConfigBytes);
  auto* config = reinterpret_cast<QUERY_SERVICE_CONFIGW*>(buffer.data());
  DWORD length = 0;
  if (!QueryServiceConfigW(handle_.get(), config, kMaxConfigBytes, &length))
    return make_win32_error("cannot read the settings of windows_service={}", name_);
  TOCSIN_ASSIGN_OR_RETURN(image_path, read_image_path(name_));
  DWORD protection = 0;
  QueryServiceConfig2W(handle_.get(), kLaunchProtectionLevel, reinterpret_cast<BYTE*>(&protection),
                       sizeof(protection), &length);
  return WindowsServiceConfig{
      config->dwServiceType, std::move(image_path),
      config->lpServiceStartName != nullptr ? to_utf8(config->lpServiceStartName) : "",
      config->dwStartType == SERVICE_DISABLED, protection != 0};
}

Result<SERVICE_STATUS_PROCESS> WindowsService::read_status() const {
  SERVICE_STATUS_PROCESS status{};
  DWORD length = 0;
  if (!QueryServiceStatusEx(handle_.get(), SC_STATUS_PROCESS_INFO, reinterpret_cast<BYTE*>(&status),
                            sizeof(status), &length))
    return make_win32_error("cannot read the state of windows_service={}", name_);
  // The manager may not have noticed the end of the process. Wine's never does.
  if (status.dwCurrentState != SERVICE_STOPPED && status.dwProcessId != 0) {
    const FileDescriptor process =
        adopt_handle(OpenProcess(SYNCHRONIZE, FALSE, status.dwProcessId));
    if (process.is_valid() ? WaitForSingleObject(to_handle(process), 0) == WAIT_OBJECT_0
                           : GetLastError() == ERROR_INVALID_PARAMETER)
      status.dwCurrentState = SERVICE_STOPPED;
  }
  return status;
}

Result<> WindowsService::set_image_path(const std::string& image_path) const {
  if (ChangeServiceConfigW(handle_.get(), SERVICE_NO_CHANGE, SERVICE_NO_CHANGE, SERVICE_NO_CHANGE,
                           to_utf16(image_path).c_str(), nullptr, nullptr, nullptr, nullptr,
                           nullptr, nullptr))
    return {};
  return make_win32_error("cannot change the ImagePath of windows_service={}", name_);
}

Result<> WindowsService::start_service() const {
  const TimePoint deadline = get_current_time() + kExitNoticeTimeout;
  while (!StartServiceW(handle_.get(), 0, nullptr)) {
    if (GetLastError() != ERROR_SERVICE_ALREADY_RUNNING || get_current_time() > deadline)
      return make_win32_error("cannot start windows_service={}", name_);
    TOCSIN_ASSIGN_OR_RETURN(status, read_status());
    if (status.dwCurrentState != SERVICE_STOPPED) break;
    std::this_thread::sleep_for(kStatusPollInterval);
  }
  return {};
}

Result<> WindowsService::stop_service() const {
  const TimePoint deadline = get_current_time() + kStopTimeout;
  FileDescriptor process;
  bool is_requested = false;
  for (; get_current_time() < deadline; std::this_thread::sleep_for(kStatusPollInterval)) {
    TOCSIN_ASSIGN_OR_RETURN(status, read_status());
    // A process can still write its data after it has reported the stop.
    if (status.dwCurrentState == SERVICE_STOPPED) {
      if (!process.is_valid() || WaitForSingleObject(to_handle(process), 0) != WAIT_TIMEOUT)
        return {};
      continue;
    }
    if (!process.is_valid())
      process = adopt_handle(OpenProcess(SYNCHRONIZE, FALSE, status.dwProcessId));
    if (is_requested || status.dwCurrentState == SERVICE_START_PENDING ||
        status.dwCurrentState == SERVICE_STOP_PENDING)
      continue;
    SERVICE_STATUS ignored_status{};
    is_requested = ControlService(handle_.get(), SERVICE_CONTROL_STOP, &ignored_status) != FALSE;
    if (!is_requested && GetLastError() != ERROR_SERVICE_NOT_ACTIVE &&
        GetLastError() != ERROR_SERVICE_REQUEST_TIMEOUT)
      return make_win32_error("cannot stop windows_service={}", name_);
  }
  return make_error("windows_service={} did not stop within timeout={}ms; start it once it has",
                    name_, to_milliseconds(kStopTimeout));
}

}  // namespace tocsin
