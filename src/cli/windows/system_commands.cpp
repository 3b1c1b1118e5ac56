// `tocsin run-service`: the agent under the service control manager.
#include <io.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <mutex>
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
constexpr DWORD kStopHintMs = 10'000;  // The checkpoint advances every second.
constexpr Duration kShutdownMargin = std::chrono::seconds(30);
constexpr std::uint64_t kMaxLogBytes = std::uint64_t{16} << 20;

std::string service_config_path;
SERVICE_STATUS_HANDLE status_handle = nullptr;

void report_state(DWORD state) {
  // A service that accepts only SHUTDOWN is killed after a few seconds.
  constexpr DWORD kControls =
      SERVICE_ACCEPT_STOP | SERVICE_ACCEPT_PRESHUTDOWN | SERVICE_ACCEPT_PARAMCHANGE;
  static auto& mutex = *new std::mutex();  // It outlasts the thread of handle_control.
  static SERVICE_STATUS status{};
  const std::lock_guard lock(mutex);
  if (status.dwCurrentState == SERVICE_STOPPED) return;
  const bool is_stopping = state == SERVICE_STOP_PENDING;
  status = {.dwServiceType = SERVICE_WIN32_OWN_PROCESS,
            .dwCurrentState = state,
            .dwControlsAccepted = state == SERVICE_RUNNING ? kControls : 0,
            .dwCheckPoint = is_stopping ? status.dwCheckPoint + 1 : 0,
            .dwWaitHint = is_stopping ? kStopHintMs : 0};
  SetServiceStatus(status_handle, &status);
}

DWORD WINAPI handle_control(DWORD control, DWORD /*event_type*/, void* /*event_data*/,
                            void* /*context*/) {
  if (control == SERVICE_CONTROL_PARAMCHANGE) std::raise(kReloadSignal);
  if (control == SERVICE_CONTROL_PARAMCHANGE || control == SERVICE_CONTROL_INTERROGATE)
    return NO_ERROR;
  if (control != SERVICE_CONTROL_STOP && control != SERVICE_CONTROL_PRESHUTDOWN)
    return ERROR_CALL_NOT_IMPLEMENTED;
  report_state(SERVICE_STOP_PENDING);
  // An agent that is just starting misses the first signal.
  std::thread([] {
    for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
      std::raise(SIGTERM);
      report_state(SERVICE_STOP_PENDING);
    }
  }).detach();
  return NO_ERROR;
}

void change_service_setting(DWORD level, void* value, std::string_view purpose) {
  const SC_HANDLE manager = OpenSCManagerW(nullptr, nullptr, SC_MANAGER_CONNECT);
  const SC_HANDLE service =
      OpenServiceW(manager, kServiceName, SERVICE_CHANGE_CONFIG | SERVICE_START);
  if (!ChangeServiceConfig2W(service, level, value))
    spdlog::warn("{}", make_win32_error("cannot {}", purpose).value().message);
  CloseServiceHandle(service);
  CloseServiceHandle(manager);
}

// Windows Installer cannot set these.
void enable_restart_after_crash() {
  SC_ACTION restart{SC_ACTION_RESTART, /*Delay=*/500};
  SERVICE_FAILURE_ACTIONSW actions{.dwResetPeriod = 60, .cActions = 1, .lpsaActions = &restart};
  change_service_setting(SERVICE_CONFIG_FAILURE_ACTIONS, &actions, "enable restarts after a crash");
}

// At a shutdown, the protected services get their stop_timeout.
void set_shutdown_timeout(const Config& config) {
  Duration timeout = SupervisorSettings().stop_timeout;
  for (const ServiceConfig& service : config.services)
    timeout = std::max(timeout, service.supervisor.stop_timeout);
  SERVICE_PRESHUTDOWN_INFO setting{to_timeout_ms(timeout + kShutdownMargin)};
  change_service_setting(SERVICE_CONFIG_PRESHUTDOWN_INFO, &setting, "set the shutdown timeout");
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
  status_handle = RegisterServiceCtrlHandlerExW(kServiceName, handle_control, nullptr);
  redirect_output(Path(service_config_path).replace_filename("agent.log"));
  enable_restart_after_crash();
  report_state(SERVICE_RUNNING);
  std::string last_error;
  do {
    const Result<Config> config = load_config(service_config_path);
    if (config) set_shutdown_timeout(*config);
    const Result<> result = config.and_then(run_agent);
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

Result<> run_self_test(const std::string& report_path) {
  return replace_process(
      {get_sibling_path("tocsin-selftest").string(), absolute(Path(report_path)).string()});
}

}  // namespace

// Unlike ProgramData, the program's directory cannot be created in advance by an ordinary user.
std::string get_default_config_path() { return get_sibling_path("tocsin.toml").string(); }

void add_system_commands(CLI::App& program) {
  add_adopt_command(*program.get_subcommand("service"));
  auto [parser, config_path] =
      add_command(program, "run-service", "Run the agent as the Windows service", dispatch_service);
  add_config_option(parser, config_path);
  auto [test_parser, report_path] = add_command(
      program, "selftest", "Try the assumptions about Windows, and write a report", run_self_test);
  test_parser.add_option("-o,--output", report_path = "tocsin-selftest.txt", "The report's file")
      ->capture_default_str();
}

}  // namespace tocsin
