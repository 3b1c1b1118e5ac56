#include "screening/screener_launcher.h"

#include "platform/child_process.h"
#include "platform/local_socket.h"
#include "platform/message_channel.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxErrorBytes = 65536;
constexpr std::size_t kMaxReportedErrorBytes = 1024;

}  // namespace

struct ScreenerLauncher::Process {
  ChildProcess child;
  std::unique_ptr<MessageChannel> channel;
  FileDescriptor standby_guard_channel;  // Valid until the standby is activated.
};

ScreenerLauncher::ScreenerLauncher(asio::io_context& io_context) : io_context_(io_context) {}
ScreenerLauncher::~ScreenerLauncher() = default;

Result<FileDescriptor> ScreenerLauncher::start_screener(const OpaqueReplicaSpec& spec,
                                                        const screening_wire::Setup& setup) {
  Result<FileDescriptor> channel = spawn_process(spec, setup);
  if (!channel) last_error_ = channel.error().message;
  return channel;
}

void ScreenerLauncher::start_standby(const OpaqueReplicaSpec& spec) {
  discard_standby();
  if (!supports_standby_screener()) return;
  screening_wire::Setup setup;
  setup.set_is_standby(true);
  if (Result<FileDescriptor> channel = spawn_process(spec, setup))
    processes_.back()->standby_guard_channel = std::move(*channel);
}

void ScreenerLauncher::discard_standby() {
  processes_.remove_if(
      [](const auto& process) { return process->standby_guard_channel.is_valid(); });
}

FileDescriptor ScreenerLauncher::activate_standby(const screening_wire::Setup& setup) {
  for (const auto& process : processes_) {
    if (!process->standby_guard_channel.is_valid()) continue;
    process->channel->send_message(setup.SerializeAsString());
    return std::exchange(process->standby_guard_channel, {});
  }
  return {};
}

Result<FileDescriptor> ScreenerLauncher::spawn_process(const OpaqueReplicaSpec& spec,
                                                       const screening_wire::Setup& setup) {
  if (processes_.size() == kMaxScreenerCount) processes_.pop_front();
  TOCSIN_ASSIGN_OR_RETURN(agent_sockets, create_socket_pair());
  TOCSIN_ASSIGN_OR_RETURN(guard_sockets, create_socket_pair());
  TOCSIN_RETURN_IF_ERROR(spec.send_to_worker(agent_sockets.first.get()));
  SpawnOptions options{{get_sibling_path("tocsin-screener").string()},
                       {{kChannelDescriptor, agent_sockets.second.get()},
                        {kScreenerGuardDescriptor, guard_sockets.second.get()}}};
  options.waits_for_exec = false;
  TOCSIN_ASSIGN_OR_RETURN(child, ChildProcess::spawn(options));
  const auto entry =
      processes_.insert(processes_.end(), std::make_unique<Process>(Process{std::move(child)}));
  MessageChannel::Handlers handlers{
      [this](ByteView error) { last_error_ = escape_bytes(error, kMaxReportedErrorBytes); },
      [this, entry](const Error& /*reason*/) { processes_.erase(entry); }};
  (*entry)->channel = std::make_unique<MessageChannel>(io_context_, std::move(agent_sockets.first),
                                                       std::move(handlers), kMaxErrorBytes);
  for (const Bytes& message : spec.encode_remaining_messages())
    (*entry)->channel->send_message(message);
  (*entry)->channel->send_message(setup.SerializeAsString());
  return std::move(guard_sockets.first);
}

}  // namespace tocsin
