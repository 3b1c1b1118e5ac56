#include "cli/enrolment_commands.h"
#include "platform/child_process.h"
#include "platform/windows/process/process_launch.h"

namespace tocsin {

// The installer has usually started the service, which then waits for its configuration.
Result<> start_packaged_agent() {
  const std::shared_ptr<SC_HANDLE__> manager(OpenSCManagerW(nullptr, nullptr, SC_MANAGER_CONNECT),
                                             CloseServiceHandle);
  if (!manager) return make_win32_error("cannot open the service control manager");
  const std::shared_ptr<SC_HANDLE__> service(OpenServiceW(manager.get(), L"Tocsin", SERVICE_START),
                                             CloseServiceHandle);
  if (service &&
      (StartServiceW(service.get(), 0, nullptr) || GetLastError() == ERROR_SERVICE_ALREADY_RUNNING))
    return {};
  return make_win32_error("cannot start the service Tocsin");
}

// The agent gets a hidden console of its own, which carries Ctrl-Break to its services.
Result<int> start_detached_agent(const Path& config_path, const Path& log_path) {
  TOCSIN_ASSIGN_OR_RETURN(log_file, open_for_append(log_path, 0600));
  TOCSIN_ASSIGN_OR_RETURN(
      agent,
      launch_process({.arguments = {get_sibling_path("tocsin.exe").string(), "agent", "-c",
                                    std::filesystem::absolute(config_path).string()},
                      .environment = get_environment(),
                      .standard_handles = {nullptr, to_handle(log_file), to_handle(log_file)},
                      .creation_flags = CREATE_NO_WINDOW}));
  // Without limits, closing the job does not end the process.
  JOBOBJECT_EXTENDED_LIMIT_INFORMATION limits{};
  if (!SetInformationJobObject(to_handle(agent.job), JobObjectExtendedLimitInformation, &limits,
                               sizeof(limits)))
    return make_win32_error("cannot detach the agent with pid={}", agent.process_id);
  ResumeThread(to_handle(agent.thread));
  return agent.process_id;
}

}  // namespace tocsin
