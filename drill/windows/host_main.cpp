// Usage: wine-host CONFIG_FILE
// Runs tocsin.exe for a Linux controller, which cannot open a named pipe. It answers each framed
// control request on its standard input with a framed {"id", "result" or "error"} there. The
// request {"arguments"} runs tocsin.exe instead, and with "in_background" does not wait for it.
// For each table with `windows_service`, it first installs, adopts and starts the toy of that name.
#include <thread>

#include "agent/control_client.h"
#include "config/config.h"
#include "drill/windows/standard_streams.h"
#include "platform/child_process.h"
#include "platform/message_framing.h"
#include "platform/windows/io/open_file.h"
#include "platform/windows/process/process_launch.h"
#include "supervisor/windows/windows_service.h"

namespace tocsin {
namespace {

Result<nlohmann::json> run_command_line(const nlohmann::json& request,
                                        std::vector<ChildProcess>& background_processes) {
  std::vector<std::string> arguments = request.at("arguments");
  arguments.insert(arguments.begin(), get_sibling_path("tocsin").string());
  const TemporaryDirectory directory;
  const Path output_path = directory.get_path() / "output";
  TOCSIN_ASSIGN_OR_RETURN(output, open_for_append(output_path, 0600));
  TOCSIN_ASSIGN_OR_RETURN(process, ChildProcess::spawn({arguments, {{1, output.get()}}}));
  if (request.value("in_background", false)) {
    background_processes.push_back(std::move(process));
    return nlohmann::json::object();
  }
  const int exit_code = process.wait_for_exit().value_or(1);
  TOCSIN_ASSIGN_OR_RETURN(text, read_file(output_path));
  return nlohmann::json{{"exit_code", exit_code}, {"output", text}};
}

void relay_requests(const Path& socket_path) {
  const int channel = HandleToLong(open_duplex_stream(STDIN_FILENO));
  std::vector<ChildProcess> background_processes;
  for (Bytes header(kMessageHeaderBytes, '\0');
       read_exactly(channel, header.data(), header.size());) {
    Bytes payload(decode_message_header(header, kMaxLocalMessageBytes).value(), '\0');
    if (!read_exactly(channel, payload.data(), payload.size())) return;
    const auto message = nlohmann::json::parse(payload);
    const nlohmann::json& request = message.at("request");
    const Result<nlohmann::json> result = request.contains("arguments")
                                              ? run_command_line(request, background_processes)
                                              : send_control_request(socket_path, request);
    nlohmann::json reply{{"id", message.at("id")}};
    reply[result ? "result" : "error"] = result ? *result : nlohmann::json(result.error().message);
    Bytes frame;
    append_framed_message(frame, encode_json(reply));
    if (!write_all(channel, frame)) return;
  }
}

Result<> run_program(const std::vector<std::string>& arguments) {
  TOCSIN_ASSIGN_OR_RETURN(process, ChildProcess::spawn({arguments}));
  if (process.wait_for_exit() == 0) return {};
  return make_error("`{}` failed", join_command_line(arguments));
}

// The machines of run-wine.sh boot without one.
Result<> start_service_manager() {
  // Wine's default gives a service 10 s to start, which an overloaded machine can exceed.
  constexpr std::string_view kTimeoutMs = "240000";
  RegSetKeyValueA(HKEY_LOCAL_MACHINE, R"(SYSTEM\CurrentControlSet\Control)", "ServicesPipeTimeout",
                  REG_SZ, kTimeoutMs.data(), kTimeoutMs.size() + 1);
  const FileDescriptor start_event =
      adopt_handle(CreateEventW(nullptr, TRUE, FALSE, L"__wine_SvcctlStarted"));
  TOCSIN_ASSIGN_OR_RETURN(manager,
                          launch_process({.arguments = {R"(C:\windows\system32\services.exe)"},
                                          .environment = get_environment(),
                                          .creation_flags = DETACHED_PROCESS,
                                          .outlives_job = true}));
  ResumeThread(to_handle(manager.thread));
  WaitForSingleObject(to_handle(start_event), INFINITE);
  return {};
}

Result<> start_toy_service(const SupervisorSettings& settings, const std::string& config_path) {
  const std::string& name = settings.windows_service;
  const std::string command =
      join_command_line({(get_sibling_path("toys") / (name + ".exe")).string(),
                         std::to_string(settings.service_port)});
  TOCSIN_RETURN_IF_ERROR(start_service_manager());
  TOCSIN_RETURN_IF_ERROR(
      run_program({R"(C:\windows\system32\sc.exe)", "create", name, "binPath=", command}));
  TOCSIN_RETURN_IF_ERROR(run_program({get_sibling_path("tocsin").string(), "service", "adopt", name,
                                      "--apply", "-c", config_path}));
  return WindowsService::open(name, SERVICE_START)
      .and_then(std::mem_fn(&WindowsService::start_service));
}

Result<int> run_host(const std::string& config_path) {
  for (const ServiceConfig& service : load_config(config_path).value_or(Config()).services) {
    if (!service.supervisor.windows_service.empty())
      TOCSIN_RETURN_IF_ERROR(start_toy_service(service.supervisor, config_path));
  }
  TOCSIN_ASSIGN_OR_RETURN(socket_path, load_control_socket_path(config_path));
  TOCSIN_ASSIGN_OR_RETURN(
      agent,
      ChildProcess::spawn({{get_sibling_path("tocsin").string(), "agent", "-c", config_path}}));
  std::thread(relay_requests, socket_path).detach();
  return agent.wait_for_exit().value_or(1);
}

}  // namespace
}  // namespace tocsin

int main(int argument_count, char** arguments) {
  const tocsin::Result<int> status = tocsin::run_host(argument_count == 2 ? arguments[1] : "");
  if (!status) fmt::print(stderr, "wine-host: {}\n", status.error().message);
  return status.value_or(1);
}
