#include "supervisor/windows/hosted_monitor.h"

#include <spdlog/spdlog.h>

#include <asio/steady_timer.hpp>
#include <future>

#include "platform/local_socket.h"
#include "platform/message_channel.h"
#include "platform/windows/security/access_control.h"
#include "sandbox/windows/replay/service_dispatcher.h"
#include "supervisor/windows/host_command.h"
#include "supervisor/windows/host_protocol.h"
#include "supervisor/windows/receive_queue_monitor.h"
#include "supervisor/windows/windows_service.h"

namespace tocsin {
namespace {

constexpr Duration kMinPollInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(500);

Result<std::string> find_account_sid(std::string name) {
  if (name.starts_with(R"(.\)")) name.erase(0, 2);
  if (name.empty() || _stricmp(name.c_str(), "LocalSystem") == 0) return kLocalSystemSid;
  std::array<BYTE, SECURITY_MAX_SID_SIZE> sid{};
  std::array<wchar_t, 256> domain{};
  DWORD sid_bytes = sid.size();
  DWORD domain_length = domain.size();
  SID_NAME_USE use{};
  if (!LookupAccountNameW(nullptr, to_utf16(name).c_str(), sid.data(), &sid_bytes, domain.data(),
                          &domain_length, &use))
    return make_win32_error("cannot find the service's account={}", name);
  return format_sid(sid.data());
}

// The account may create and replace files there.
Result<> create_socket_directory(const Path& directory, const std::string& account_name) {
  TOCSIN_ASSIGN_OR_RETURN(sid, find_account_sid(account_name));
  const std::string sddl = fmt::format("D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;;{:#x};;;{})",
                                       FILE_GENERIC_READ | FILE_ADD_FILE | FILE_DELETE_CHILD, sid);
  std::error_code ignored_error;
  create_directories(directory.parent_path(), ignored_error);
  SecurityAttributes attributes(sddl);
  if (CreateDirectoryW(directory.c_str(), attributes.get())) return {};
  // The account can have made it a junction, which must not be followed.
  const FileDescriptor handle = adopt_handle(CreateFileW(
      directory.c_str(), WRITE_DAC, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE, nullptr,
      OPEN_EXISTING, FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT, nullptr));
  if (handle.is_valid() && SetKernelObjectSecurity(to_handle(handle), DACL_SECURITY_INFORMATION,
                                                   attributes.get()->lpSecurityDescriptor))
    return {};
  return make_win32_error("cannot prepare directory {}", directory.string());
}

// The steps that can block, for a background thread.
struct HostConnector {
  Result<FileDescriptor> connect_to_host() {
    TOCSIN_ASSIGN_OR_RETURN(service, WindowsService::open(name, SERVICE_START));
    TOCSIN_ASSIGN_OR_RETURN(config, service.read_config());
    const std::optional<HostCommand> command = parse_host_command(config.image_path);
    if (!command || command->ports != expected.ports ||
        _stricmp(command->socket_path.c_str(), expected.socket_path.c_str()) != 0) {
      return make_error(
          "its ImagePath does not match its table; run `tocsin service adopt {} --apply`", name);
    }
    if (account_name != config.account_name) {
      TOCSIN_RETURN_IF_ERROR(
          create_socket_directory(Path(expected.socket_path).parent_path(), config.account_name));
      account_name = config.account_name;
    }
    TOCSIN_ASSIGN_OR_RETURN(status, service.read_status());
    if (status.dwCurrentState == SERVICE_STOPPED) {
      if (!std::exchange(should_start, false)) return make_error("it is stopped");
      TOCSIN_RETURN_IF_ERROR(service.start_service());
    }
    Result<FileDescriptor> socket = connect_local_socket(expected.socket_path);
    if (!socket) return make_error("its host does not listen at {}", expected.socket_path);
    should_start = false;
    return socket;
  }

  std::string name;
  HostCommand expected;
  std::optional<std::string> account_name;  // The one that the directory admits.
  bool should_start = false;
};

void restart_gracefully(const std::string& name) {
  const Result<> result =
      WindowsService::open(name, SERVICE_START | SERVICE_STOP).and_then([](const auto& service) {
        return service.stop_service().and_then([&] { return service.start_service(); });
      });
  if (!result) spdlog::error("{}", result.error().message);
}

// The host proves that it can read a file by its digest. Without the content, a broker reports
// that the file has changed.
BuildFile read_reported_file(const std::string& path, const Digest& digest) {
  Result<BuildFile> file = read_build_file(path);
  if (file && file->digest == digest) return std::move(*file);
  return {digest, std::make_shared<const Bytes>()};
}

template <typename Value>
bool is_running(const std::future<Value>& task) {
  return task.valid() && task.wait_for(Duration::zero()) != std::future_status::ready;
}

class HostedMonitor final : public ServiceMonitor {
 public:
  HostedMonitor(asio::io_context& io_context, SupervisorSettings settings, Handlers handlers)
      : io_context_(io_context),
        settings_(std::move(settings)),
        handlers_(std::move(handlers)),
        connector_{settings_.windows_service,
                   make_host_command(settings_, settings_.instance_directory)} {
    start_timer(Duration::zero(), &HostedMonitor::start_connection);
  }

  void update_replica_settings(const ReplicaSettings& settings) override {
    settings_.replica = settings;
    if (server_) start_timer(Duration::zero(), &HostedMonitor::report_server);
  }

  void set_stop_timeout(Duration /*timeout*/) override {}
  void set_enforced(bool is_enforced) override { is_enforced_ = is_enforced; }

  bool restart_service(bool is_forced) override {
    if (!channel_) return false;
    if (is_forced) {
      is_killed_ = true;
      send_request(HostKillRequest{});
    } else if (!is_running(restart_)) {
      restart_ = std::async(std::launch::async, restart_gracefully, settings_.windows_service);
    }
    return true;
  }

  void add_execution_filter(const BugId& bug_id, const ExecutionFilter& filter) override {
    update_.filters.filters[bug_id] = filter;
    send_filters();
  }

  void set_execution_filters(const ExecutionFilterSet& filters) override {
    update_.filters = filters;
    send_filters();
  }

  void send_exec_decision(const ExecDecision& decision) override { send_request(decision); }

  // A host reports no server before it has applied the filters of its connection.
  [[nodiscard]] const std::map<BugId, std::string>* get_filter_failures() const override {
    return !channel_ || report_.update_id == update_.update_id ? &report_.failures : nullptr;
  }

 private:
  void start_timer(Duration delay, void (HostedMonitor::*handler)()) {
    timer_.expires_after(delay);
    timer_.async_wait([this, handler, lifetime = std::weak_ptr(lifetime_)](std::error_code error) {
      if (!error && !lifetime.expired()) (this->*handler)();
    });
  }

  void start_connection() {
    connection_ = std::async(std::launch::async, &HostConnector::connect_to_host, &connector_);
    start_timer(kMinPollInterval, &HostedMonitor::finish_connection);
  }

  void finish_connection() {
    if (is_running(connection_))
      return start_timer(kMinPollInterval, &HostedMonitor::finish_connection);
    Result<FileDescriptor> socket = connection_.get();
    if (!socket) {
      retry_delay_ = std::clamp(retry_delay_ * 5 / 4, kMinPollInterval, kMaxPollInterval);
      start_timer(retry_delay_, &HostedMonitor::start_connection);
      // Shorter gaps are part of each restart.
      if (retry_delay_ == kMaxPollInterval)
        call_if_set(handlers_.on_stopped, socket.error().message);
      return;
    }
    channel_.emplace(
        io_context_, std::move(*socket),
        MessageChannel::Handlers{
            .on_message = std::bind_front(&HostedMonitor::handle_message, this),
            .on_close = [this](const Error& /*reason*/) { disconnect_host("its host ended"); }});
    send_filters();
    call_if_set(handlers_.on_stopped, "it has not opened its port");
  }

  void disconnect_host(const std::string& reason) {
    channel_.reset();
    server_.reset();
    report_ = {};
    connector_.should_start |= std::exchange(is_killed_, false);
    start_timer(retry_delay_, &HostedMonitor::start_connection);
    call_if_set(handlers_.on_stopped, reason);
    call_if_set(handlers_.on_filter_report);
  }

  void send_request(const HostRequest& request) {
    if (channel_) channel_->send_message(encode_host_request(request));
  }

  void send_filters() {
    ++update_.update_id;
    send_request(update_);
  }

  void report_server() {
    if (!server_) return;
    apply_replica_settings(spec_, settings_.replica, settings_.private_paths);
    call_if_set(
        handlers_.on_ready,
        RunningService{compute_build_id(spec_), spec_, server_->backend, server_->process_id,
                       queue_monitor_.watch_sockets(server_->process_id, server_->datagram_ports),
                       server_->routes});
  }

  void handle_message(ByteView payload) {
    const Result<HostEvent> event = decode_host_event(payload);
    if (!event) {
      retry_delay_ = kMaxPollInterval;
      return disconnect_host(event.error().message);
    }
    std::visit([this](const auto& value) { handle_event(value); }, *event);
  }

  void handle_event(const HostedServer& server) {
    if (!server_) {
      spec_ = {.arguments = server.arguments,
               .environment = server.environment,
               .working_directory = server.working_directory,
               .protocol = settings_.protocol,
               .fixed_port = settings_.service_port,
               .staging_directory =
                   Path(settings_.lock_directory).replace_extension(".replicas").string()};
      if (server.is_main_process)
        set_variable(spec_.environment,
                     std::string(kServiceNameVariable) + settings_.windows_service);
    }
    for (const auto& [path, digest] : server.code_digests) {
      BuildFile& file = spec_.code_files[path];
      if (!file.content || file.digest != digest) file = read_reported_file(path, digest);
    }
    server_ = server;
    retry_delay_ = {};
    report_server();
  }
  void handle_event(const HostFilterReport& report) {
    report_ = report;
    for (auto& [bug_id, reason] : report_.failures) reason = escape_bytes(reason);
    call_if_set(handlers_.on_filter_report);
  }
  void handle_event(const HostedStop& stop) {
    connector_.should_start = stop.is_final && stop.has_crashed && is_enforced_;
    if (stop.is_final) return disconnect_host(stop.reason);
    server_.reset();
    call_if_set(handlers_.on_stopped, stop.reason);
  }
  void handle_event(const ServiceCrash& crash) const { call_if_set(handlers_.on_crash, crash); }
  void handle_event(const ServiceExec& exec) const { call_if_set(handlers_.on_exec, exec); }
  void handle_event(const ExecutionFilterHit& hit) const {
    call_if_set(handlers_.on_filter_hit, hit);
  }
  void handle_event(const ExecQuery& query) const { call_if_set(handlers_.on_exec_query, query); }

  asio::io_context& io_context_;
  SupervisorSettings settings_;
  Handlers handlers_;
  HostConnector connector_;  // It belongs to connection_ while that is valid.
  std::future<Result<FileDescriptor>> connection_;
  std::future<void> restart_;
  asio::steady_timer timer_{io_context_};
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::optional<MessageChannel> channel_;
  HostFilterUpdate update_;
  HostFilterReport report_;
  std::optional<HostedServer> server_;
  ReplicaSpec spec_;
  ReceiveQueueMonitor queue_monitor_;
  Duration retry_delay_{};
  bool is_enforced_ = false;
  bool is_killed_ = false;
};

}  // namespace

std::unique_ptr<ServiceMonitor> create_hosted_monitor(asio::io_context& io_context,
                                                      SupervisorSettings settings,
                                                      LiveServiceHandlers handlers) {
  return std::make_unique<HostedMonitor>(io_context, std::move(settings), std::move(handlers));
}

}  // namespace tocsin
