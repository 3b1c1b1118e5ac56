// `tocsin run-service`: the agent under the service control manager.
#include <io.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <thread>

#include "agent/run_agent.h"
#include "cli/command_groups.h"
#include "platform/child_process.h"
#include "platform/replace_process.h"
#include "platform/windows/win32.h"
#include "supervisor/windows/background_stop.h"

namespace tocsin {
namespace {

constexpr const wchar_t* kServiceName = L"Tocsin";
constexpr Duration kRestartDelay = std::chrono::seconds(2);
// Protected services get their stop_timeout.
constexpr DWORD kStopHintMs = 90'000;
constexpr std::uint64_t kMaxLogBytes = std::uint64_t{16} << 20;

std::string service_config_path;
SERVICE_STATUS_HANDLE status_handle = nullptr;

void report_state(DWORD state) {
  constexpr DWORD kControls =
      SERVICE_ACCEPT_STOP | SERVICE_ACCEPT_SHUTDOWN | SERVICE_ACCEPT_PARAMCHANGE;
  SERVICE_STATUS status{.dwServiceType = SERVICE_WIN32_OWN_PROCESS,
                        .dwCurrentState = state,
                        .dwControlsAccepted = state == SERVICE_RUNNING ? kControls : 0,
                        .dwWaitHint = state == SERVICE_STOP_PENDING ? kStopHintMs : 0};
  SetServiceStatus(status_handle, &status);
}

void WINAPI handle_control(DWORD control) {
  if (control == SERVICE_CONTROL_PARAMCHANGE) std::raise(kReloadSignal);
  if (control != SERVICE_CONTROL_STOP && control != SERVICE_CONTROL_SHUTDOWN) return;
  report_state(SERVICE_STOP_PENDING);
  // An agent that is just starting misses the first signal.
  std::thread([] {
    for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) std::raise(SIGTERM);
  }).detach();
}

// Windows Installer cannot set these.
void enable_restart_after_crash() {
  const SC_HANDLE manager = OpenSCManagerW(nullptr, nullptr, SC_MANAGER_CONNECT);
  const SC_HANDLE service =
      OpenServiceW(manager, kServiceName, SERVICE_CHANGE_CONFIG | SERVICE_START);
  SC_ACTION restart{SC_ACTION_RESTART, /*Delay=*/500};
  SERVICE_FAILURE_ACTIONSW actions{.dwResetPeriod = 60, .cActions = 1, .lpsaActions = &restart};
  if (!ChangeServiceConfig2W(service, SERVICE_CONFIG_FAILURE_ACTIONS, &actions))
    spdlog::warn("{}", make_win32_error("cannot enable restarts after a crash").value().message);
  CloseServiceHandle(service);
  CloseServiceHandle(manager);
}

// The protected services inherit the log, and the console that carries Ctrl-Break.
void redirect_output(const Path& log_path) {
  AllocConsole();
  // A protected service can send these two to every process of the console.
  SetConsoleCtrlHandler(
      [](DWORD event) -> BOOL { return event == CTRL_C_EVENT || event == CTRL_BREAK_EVENT; }, TRUE);
  if (std::error_code error; read_file_metadata(log_path).size_bytes > kMaxLogBytes)
    rename(log_path, Path(log_path) += ".1", error);
  Result<FileDescriptor> log = open_for_append(log_path, 0600);
  if (!log) return;
  const int descriptor = log->release();
  for (const DWORD stream : {STD_OUTPUT_HANDLE, STD_ERROR_HANDLE})
    SetStdHandle(stream, to_handle(descriptor));
  using StreamSink = spdlog::sinks::stdout_sink_base<spdlog::details::console_mutex>;
  spdlog::default_logger()->sinks() = {
      std::make_shared<StreamSink>(_fdopen(_open_osfhandle(descriptor, 0), "ab"))};
}

// The installer starts the service before the host is enrolled, so it waits for a configuration.
void WINAPI run_service(DWORD /*argument_count*/, wchar_t** /*arguments*/) {
  // These outlast the thread of handle_control.
  auto& io_context = *new asio::io_context();
  auto& stop_signals = *new asio::signal_set(io_context, SIGTERM);
  const asio::signal_set reload_signals(io_context, kReloadSignal);
  stop_signals.async_wait([](std::error_code /*error*/, int /*signal_number*/) {});
  status_handle = RegisterServiceCtrlHandlerW(kServiceName, handle_control);
  redirect_output(Path(service_config_path).replace_filename("agent.log"));
  enable_restart_after_crash();
  report_state(SERVICE_RUNNING);
  std::string last_error;
  do {
    const Result<> result = load_config(service_config_path).and_then(run_agent);
    if (!result && std::exchange(last_error, result.error().message) != result.error().message)
      spdlog::error("{}", last_error);
  } while (io_context.run_for(kRestartDelay) == 0);
  wait_for_stopping_services();
  report_state(SERVICE_STOPPED);
}

Result<> dispatch_service(const std::string& config_path) {
  service_config_path = config_path;
  std::wstring name = kServiceName;
  const std::array<SERVICE_TABLE_ENTRYW, 2> services{{{name.data(), run_service}, {}}};
  if (!StartServiceCtrlDispatcherW(services.data()))
    return make_win32_error(
        "only the service control manager runs this command; use `tocsin agent`");
  return {};
}

}  // namespace

// Unlike ProgramData, the program's directory cannot be created in advance by an ordinary user.
std::string get_default_config_path() { return get_sibling_path("tocsin.toml").string(); }

void add_system_commands(CLI::App& program) {
  auto [parser, config_path] =
      add_command(program, "run-service", "Run the agent as the Windows service", dispatch_service);
  add_config_option(parser, config_path);
  program.add_subcommand("selftest", "Test confinement and the main job on this host")
      ->callback(
          [] { exit_if_error(replace_process({get_sibling_path("tocsin-selftest").string()})); });
}

}  // namespace tocsin
