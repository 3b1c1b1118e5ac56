// tocsin-service-host: what the service control manager starts for an adopted service; see
// HostCommand. It debugs the service's program, which connects to the manager itself. It needs no
// agent, so the filters stay in force without one.
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "platform/async_local_socket.h"
#include "platform/child_process.h"
#include "platform/clock.h"
#include "platform/local_socket.h"
#include "platform/message_channel.h"
#include "platform/windows/network/winsock.h"
#include "supervisor/windows/host_command.h"
#include "supervisor/windows/host_protocol.h"
#include "supervisor/windows/service_run.h"

namespace tocsin {
namespace {

constexpr Duration kServerPollInterval = std::chrono::milliseconds(10);
constexpr Duration kListenRetryDelay = std::chrono::milliseconds(100);
// For the agent to read the last events. The end of a process discards what its peer has not read.
constexpr Duration kDisconnectionTimeout = std::chrono::seconds(5);
// For the debugged helpers to follow the program. The end of this process kills them.
constexpr Duration kHelperExitTimeout = std::chrono::seconds(10);

Result<LaunchedProcess> launch_original(const HostCommand& command, DWORD creation_flags) {
  TOCSIN_ASSIGN_OR_RETURN(program, find_command_program(command.original_command));
  LaunchOptions options{
      .arguments = {program},
      .environment = get_environment(),
      .creation_flags = creation_flags | DETACHED_PROCESS | CREATE_DEFAULT_ERROR_MODE,
      .command_line = command.original_command,
      .outlives_job = true};
  set_variable(options.environment, kNormalHeapVariable);
  return launch_process(options);
}

int read_exit_code(HANDLE process) {
  DWORD exit_code = ERROR_PROCESS_ABORTED;
  if (process != INVALID_HANDLE_VALUE) GetExitCodeProcess(process, &exit_code);
  return static_cast<int>(exit_code);
}

// The server is the process that opens the first port. While there is none, every new descendant
// is debugged too, because it may become the server.
class ServiceHost {
 public:
  explicit ServiceHost(HostCommand command) : command_(std::move(command)) {}

  // Returns the program's exit code, once it and the server have ended.
  int run_service() {
    main_run_ = create_run();
    main_run_->get_debugger().start_process(std::bind_front(launch_original, command_),
                                            std::bind_front(&ServiceHost::follow_child, this));
    listen_for_agent();
    poll_for_server();
    const auto work = asio::make_work_guard(io_context_);
    while (server_ || channel_ || !has_ended_) io_context_.run_one();
    const auto deadline = std::chrono::steady_clock::now() + kHelperExitTimeout;
    while (!runs_.empty() && io_context_.run_one_until(deadline) != 0) {
    }
    return read_exit_code(main_run_->get_debugger().get_process().get_handle());
  }

 private:
  using Run = std::shared_ptr<ServiceRun>;

  // These two also run on the debugger's thread.
  Run create_run() {
    const std::uint64_t run_id = next_run_id_++;
    Run run = std::make_shared<ServiceRun>(
        ReplicaSpec(), PortPlan{.listeners = command_.ports, .is_live = true},
        [this, run_id](ServiceEvent event) {
          asio::post(io_context_,
                     [this, run_id, event = std::move(event)] { handle_event(run_id, event); });
        });
    asio::post(io_context_, [this, run_id, run] { runs_[run_id] = run; });
    return run;
  }
  std::shared_ptr<Debugger> follow_child() {
    // A wrapper can replace its server before the event loop has seen that one end.
    const auto has_port = [](const std::weak_ptr<ServiceRun>& candidate) {
      const Run run = candidate.lock();
      return run && run->has_opened_port();
    };
    std::erase_if(child_runs_, [](const auto& run) { return run.expired(); });
    if (has_port(main_run_) || std::ranges::any_of(child_runs_, has_port)) return nullptr;
    const Run run = create_run();
    child_runs_.push_back(run);
    return {run, &run->get_debugger()};
  }

  void start_timer(asio::steady_timer& timer, Duration delay, void (ServiceHost::*handler)()) {
    timer.expires_after(delay);
    timer.async_wait([this, handler](std::error_code error) {
      if (!error) (this->*handler)();
    });
  }

  void poll_for_server() {
    if (server_ || has_ended_) return;
    start_timer(server_timer_, kServerPollInterval, &ServiceHost::poll_for_server);
    for (const auto& [run_id, run] : runs_) {
      if (!run->has_opened_port()) continue;
      settle_deadline_ = std::min(settle_deadline_, get_current_time() + kMaxSettleTime);
      if (!run->is_idle() && get_current_time() < settle_deadline_) return;
      server_ = run;
      has_crashed_ = false;
      apply_filters();
      return report_server();
    }
  }

  // The agent creates the socket's directory. A previous host may still be listening there.
  void listen_for_agent() {
    if (has_ended_) return;
    Result<FileDescriptor> listener = listen_local_socket(command_.socket_path);
    if (!listener)
      return start_timer(agent_timer_, kListenRetryDelay, &ServiceHost::listen_for_agent);
    listener_ = make_async_local_socket(io_context_, std::move(*listener));
    accept_agent();
  }

  void accept_agent() {
    listener_->async_wait(asio::socket_base::wait_read, [this](std::error_code error) {
      if (error || !listener_) return;
      const auto listener = static_cast<int>(listener_->native_handle());
      if (SocketResult<FileDescriptor> socket = accept_client(listener, nullptr)) {
        is_agent_current_ = false;
        channel_.emplace(io_context_, std::move(*socket),
                         MessageChannel::Handlers{
                             .on_message = std::bind_front(&ServiceHost::handle_request, this),
                             .on_close = [this](const Error& /*reason*/) { disconnect_agent(); }});
      }
      accept_agent();
    });
  }

  void disconnect_agent() { channel_.reset(); }

  void send_event(const HostEvent& event) {
    if (channel_ && is_agent_current_) channel_->send_message(encode_host_event(event));
  }

  void handle_request(ByteView payload) {
    Result<HostRequest> request = decode_host_request(payload);
    if (!request) return disconnect_agent();
    if (auto* update = std::get_if<HostFilterUpdate>(&*request)) {
      filter_update_ = std::move(*update);
      const bool is_first_update = !std::exchange(is_agent_current_, true);
      apply_filters();
      if (is_first_update) report_server();
    } else if (const auto* decision = std::get_if<ExecDecision>(&*request)) {
      if (server_) server_->apply_decision(*decision);
      resume_released_threads();
    } else {
      main_run_->kill_service();
    }
  }

  void apply_filters() {
    if (server_) server_->set_filters(filter_update_.filters);
    report_filters();
  }

  void report_filters() {
    HostFilterReport report{filter_update_.update_id};
    if (server_) report.failures = server_->get_filter_failures();
    send_event(report);
  }

  void report_server() {
    if (!server_) return;
    const RunningService service = server_->describe_service();
    const ReplicaSpec spec = service.replica_spec;
    HostedServer server{.process_id = service.process_id,
                        .is_main_process = server_ == main_run_,
                        .arguments = spec.arguments,
                        .environment = spec.environment,
                        .working_directory = spec.working_directory,
                        .backend = service.backend,
                        .routes = service.routes,
                        .datagram_ports = server_->get_datagram_ports()};
    for (const auto& [path, file] : spec.code_files) server.code_digests[path] = file.digest;
    send_event(server);
  }

  void resume_released_threads() {
    const TimePoint release_time = server_ ? server_->resume_released_threads() : TimePoint::max();
    if (release_time == TimePoint::max()) return;
    start_timer(exec_timer_, std::min(release_time - get_current_time(), ExecGate::kRunTimeout),
                &ServiceHost::resume_released_threads);
  }

  void handle_event(std::uint64_t run_id, const ServiceEvent& event) {
    const auto entry = runs_.find(run_id);
    if (entry == runs_.end()) return;
    const Run run = entry->second;
    if (const auto* end = std::get_if<ServiceEnd>(&event)) {
      runs_.erase(entry);
      handle_end(run, end->reason);
    } else if (run == server_) {
      std::visit([this](const auto& value) { handle_server_event(value); }, event);
    }
  }

  void handle_server_event(const BuildChange& /*change*/) {
    report_filters();
    report_server();
  }
  void handle_server_event(const ServiceCrash& crash) {
    has_crashed_ = true;
    send_event(crash);
  }
  void handle_server_event(const ExecutionFilterHit& hit) {
    has_crashed_ |= hit.action == HitAction::EndedProcess;
    send_event(hit);
  }
  void handle_server_event(const ExecQuery& query) {
    resume_released_threads();
    send_event(query);
  }
  void handle_server_event(const ServiceExec& exec) { send_event(exec); }
  void handle_server_event(const ServiceEnd& /*end*/) {}

  void handle_end(const Run& run, const std::string& reason) {
    const bool is_server = run == server_;
    if (is_server) server_.reset();
    if (has_ended_ || (run != main_run_ && !is_server)) return;
    has_ended_ = run == main_run_;
    send_event(HostedStop{reason, has_ended_, has_crashed_ && !main_run_->has_reported_stop()});
    settle_deadline_ = TimePoint::max();
    if (!has_ended_) return poll_for_server();
    listener_.reset();
    start_timer(agent_timer_, kDisconnectionTimeout, &ServiceHost::disconnect_agent);
  }

  const HostCommand command_;
  asio::io_context io_context_;
  asio::steady_timer server_timer_{io_context_};
  asio::steady_timer agent_timer_{io_context_};
  asio::steady_timer exec_timer_{io_context_};
  std::optional<AsyncLocalSocket> listener_;
  std::optional<MessageChannel> channel_;
  HostFilterUpdate filter_update_;
  bool is_agent_current_ = false;  // The connected agent has sent its filters.
  // After the start only the debugger's thread uses these two.
  std::uint64_t next_run_id_ = 0;
  std::vector<std::weak_ptr<ServiceRun>> child_runs_;
  std::map<std::uint64_t, Run> runs_;  // Those that have not ended.
  Run main_run_;
  Run server_;
  TimePoint settle_deadline_ = TimePoint::max();
  bool has_crashed_ = false;  // The latest server has.
  bool has_ended_ = false;    // The main process has.
};

Result<int> run_host() {
  std::optional<HostCommand> command = parse_host_command(to_utf8(GetCommandLineW()));
  if (!command) return make_error("only the service control manager runs this program");
  // At a shutdown, Windows ends the processes of a console. The service must get its time to stop.
  FreeConsole();
  // After Tocsin's removal no guard can serve the ports, so the service keeps them.
  if (std::error_code error; !exists(get_sibling_path("../../tocsin.exe"), error) && !error) {
    TOCSIN_ASSIGN_OR_RETURN(launched, launch_original(*command, 0));
    ResumeThread(to_handle(launched.thread));
    WaitForSingleObject(to_handle(launched.process), INFINITE);
    return read_exit_code(to_handle(launched.process));
  }
  TOCSIN_ASSIGN_OR_RETURN(free_port, find_free_port(command->ports.front().protocol));
  for (PortMapping& mapping : command->ports) {
    if (mapping.private_port == 0) mapping.private_port = free_port;
  }
  // Its destruction would kill the descendants that the service has left running.
  auto& host = *new ServiceHost(std::move(*command));
  return host.run_service();  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks)
}

}  // namespace
}  // namespace tocsin

int main() {
  const tocsin::Result<int> exit_code = tocsin::run_host();
  if (!exit_code) fmt::print(stderr, "tocsin-service-host: {}\n", exit_code.error().message);
  return exit_code.value_or(ERROR_PROCESS_ABORTED);
}
