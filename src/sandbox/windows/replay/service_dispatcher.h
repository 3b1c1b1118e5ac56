#pragma once

#include "sandbox/windows/debug/breakpoints.h"

namespace tocsin {

// In a replica's environment, followed by the name under which the service control manager runs it.
inline constexpr std::string_view kServiceNameVariable = "TOCSIN_WINDOWS_SERVICE=";

// Stands in for the service control manager, which a replica cannot reach. ServiceMain runs on a
// new thread, and gets no control request. The dispatcher returns once the service has reported
// SERVICE_STOPPED. Without kServiceNameVariable no call is changed.
class ServiceDispatcher {
 public:
  ServiceDispatcher(TargetProcess& process, Breakpoints& breakpoints,
                    const std::vector<std::string>& environment);

  [[nodiscard]] Result<> add_hooks(const LoadedModule& module);

 private:
  // Returns 0 for an empty table.
  [[nodiscard]] std::uint64_t find_service_main(std::uint64_t table_address, bool is_wide) const;
  [[nodiscard]] std::uint64_t add_arguments(bool is_wide);
  void handle_dispatcher_start(bool is_wide, StoppedThread& thread);
  void handle_status_report(StoppedThread& thread);

  TargetProcess& process_;
  Breakpoints& breakpoints_;
  std::string service_name_;
  FileDescriptor stop_event_;
};

}  // namespace tocsin
