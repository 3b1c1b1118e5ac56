#pragma once

#include <vector>

#include "platform/windows/win32.h"

namespace tocsin {

struct WindowsServiceConfig {
  DWORD type = 0;
  std::string image_path;    // As stored: environment variables are not expanded.
  std::string account_name;  // Empty or "LocalSystem" for SYSTEM.
  bool is_disabled = false;
  bool is_launch_protected = false;
};

struct WindowsServiceEntry {
  std::string name;
  SERVICE_STATUS_PROCESS status{};
};

// Every installed service that is no driver.
[[nodiscard]] Result<std::vector<WindowsServiceEntry>> list_windows_services();

// A service of the service control manager. Each call can block while the manager is busy.
class WindowsService {
 public:
  // Querying is always allowed. `access` adds rights such as SERVICE_START.
  [[nodiscard]] static Result<WindowsService> open(const std::string& name, DWORD access = 0);

  [[nodiscard]] Result<WindowsServiceConfig> read_config() const;
  // A service whose process has ended counts as stopped.
  [[nodiscard]] Result<SERVICE_STATUS_PROCESS> read_status() const;
  // Changes no other setting. A running process is not affected.
  [[nodiscard]] Result<> set_image_path(const std::string& image_path) const;
  // Succeeds if it runs already. It may still be starting on return.
  [[nodiscard]] Result<> start_service() const;
  // Asks it to stop, and waits until its process has ended. Never kills it.
  [[nodiscard]] Result<> stop_service() const;

 private:
  WindowsService(std::string name, SC_HANDLE handle)
      : name_(std::move(name)), handle_(handle, CloseServiceHandle) {}

  std::string name_;
  std::shared_ptr<SC_HANDLE__> handle_;
};

}  // namespace tocsin
