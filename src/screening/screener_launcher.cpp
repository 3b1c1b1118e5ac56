#include "screening/screener_launcher.h"

#include <algorithm>

#include "platform/helper_process.h"
#include "platform/local_socket.h"
#include "platform/message_channel.h"
#include "resources/host_resources.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxErrorBytes = 65536;
constexpr std::size_t kMaxReportedErrorBytes = 1024;

}  // namespace

struct ScreenerLauncher::Process {
  OpaqueReplicaSpec spec;
  screening_wire::Setup setup;
  FileDescriptor guard_channel;  // The screener's end, until it has been spawned.
  asio::steady_timer timer;
  std::shared_ptr<ReplicaReservation> reservation{};
  std::optional<HelperProcess> child{};
  std::unique_ptr<MessageChannel> channel{};
  FileDescriptor standby_guard_channel{};  // Valid until the standby is activated.
  bool is_retired = false;
};

ScreenerLauncher::ScreenerLauncher(asio::io_context& io_context, std::string service)
    : io_context_(io_context), service_(std::move(service)) {}
ScreenerLauncher::~ScreenerLauncher() = default;

Result<FileDescriptor> ScreenerLauncher::start_screener(const OpaqueReplicaSpec& spec,
                                                        const screening_wire::Setup& setup) {
  Result<FileDescriptor> channel = request_process(spec, setup);
  if (!channel) last_error_ = channel.error().message;
  return channel;
}

void ScreenerLauncher::start_standby(const OpaqueReplicaSpec& spec) {
  discard_standby();
  if (!supports_standby_screener()) return;
  screening_wire::Setup setup;
  setup.set_is_standby(true);
  if (Result<FileDescriptor> channel = request_process(spec, setup))
    processes_.back()->standby_guard_channel = std::move(*channel);
}

void ScreenerLauncher::discard_standby() {
  processes_.remove_if(
      [](const auto& process) { return process->standby_guard_channel.is_valid(); });
}

void ScreenerLauncher::retire_screeners() {
  for (const auto& process : processes_)
    process->is_retired = !process->standby_guard_channel.is_valid();
}

FileDescriptor ScreenerLauncher::activate_standby(const screening_wire::Setup& setup) {
  for (const auto& process : processes_) {
    if (!process->standby_guard_channel.is_valid() || !process->child) continue;
    process->reservation->purpose = ReplicaPurpose::Screening;
    process->reservation->max_spare_count = 1;
    HostResources::get(io_context_).schedule_rebalance();
    process->channel->send_message(setup.SerializeAsString());
    return std::exchange(process->standby_guard_channel, {});
  }
  discard_standby();  // It may be waiting for memory.
  return {};
}

Result<FileDescriptor> ScreenerLauncher::request_process(const OpaqueReplicaSpec& spec,
                                                         const screening_wire::Setup& setup) {
  if (processes_.size() == kMaxScreenerCount) processes_.pop_front();
  TOCSIN_ASSIGN_OR_RETURN(guard_sockets, create_socket_pair());
  const bool has_primary = std::ranges::any_of(processes_, [](const auto& process) {
    return !process->is_retired && !process->setup.is_secondary();
  });
  const auto entry = processes_.insert(
      processes_.end(),
      std::make_shared<Process>(
          Process{spec, setup, std::move(guard_sockets.second), asio::steady_timer(io_context_)}));
  (*entry)->setup.set_is_secondary(has_primary);
  (*entry)->reservation =
      HostResources::get(io_context_)
          .reserve_replica(service_,
                           setup.is_standby() ? ReplicaPurpose::Standby : ReplicaPurpose::Screening,
                           [this, entry] { handle_reservation_change(entry); });
  (*entry)->reservation->max_spare_count =
      supports_standby_screener() && !setup.is_standby() ? 1 : 0;
  return std::move(guard_sockets.first);
}

void ScreenerLauncher::handle_reservation_change(ProcessList::iterator entry) {
  using State = ReplicaReservation::State;
  Process& process = **entry;
  const State state = process.reservation->state;
  const bool is_standby = process.standby_guard_channel.is_valid();
  Result<> status;
  if (state == State::Granted) {
    if (!process.child) status = spawn_process(entry);
    screening_wire::Allowance allowance;
    allowance.set_replica_count(1 + process.reservation->spare_count);
    if (status && process.reservation->max_spare_count > 0)
      process.channel->send_message(allowance.SerializeAsString());
  } else if (state == State::Denied && !is_standby) {
    status =
        make_error("{}", HostResources::get(io_context_).describe_denial(*process.reservation));
  } else if (state == State::Revoked && is_standby) {
    start_standby(OpaqueReplicaSpec(process.spec));
  } else if (state == State::Revoked) {
    // An empty Allowance asks the screener to exit. One that ignores it is killed.
    process.channel->send_message({});
    process.timer.expires_after(process.spec.settings.limits.startup_timeout);
    process.timer.async_wait(
        [this, entry, token = std::weak_ptr(*entry)](std::error_code /*error*/) {
          if (!token.expired()) processes_.erase(entry);
        });
  }
  if (status) return;
  last_error_ = status.error().message;
  processes_.erase(entry);
}

Result<> ScreenerLauncher::spawn_process(ProcessList::iterator entry) {
  Process& process = **entry;
  const FileDescriptor guard_channel = std::move(process.guard_channel);
  TOCSIN_ASSIGN_OR_RETURN(agent_sockets, create_socket_pair());
  TOCSIN_RETURN_IF_ERROR(process.spec.send_to_worker(agent_sockets.first.get()));
  SpawnOptions options{{get_sibling_path("tocsin-screener").string()},
                       {{kChannelDescriptor, agent_sockets.second.get()},
                        {kScreenerGuardDescriptor, guard_channel.get()}}};
  options.waits_for_exec = false;
  TOCSIN_ASSIGN_OR_RETURN(child, ChildProcess::spawn(options));
  process.reservation->process_id = process.child.emplace(io_context_, std::move(child)).get_pid();
  MessageChannel::Handlers handlers{
      [this](ByteView error) { last_error_ = escape_bytes(error, kMaxReportedErrorBytes); },
      [this, entry](const Error& /*reason*/) { processes_.erase(entry); }};
  process.channel = std::make_unique<MessageChannel>(io_context_, std::move(agent_sockets.first),
                                                     std::move(handlers), kMaxErrorBytes);
  for (const Bytes& message : process.spec.encode_remaining_messages())
    process.channel->send_message(message);
  process.channel->send_message(process.setup.SerializeAsString());
  return {};
}

}  // namespace tocsin
