#include "worker/worker_process.h"

#include <asio/io_context.hpp>

#include "platform/helper_process.h"
#include "platform/local_socket.h"
#include "worker/protocol.h"

namespace tocsin {

Result<std::unique_ptr<WorkerProcess>> WorkerProcess::spawn(
    asio::io_context& io_context, const WorkerPoolOptions& options, worker_protocol::Setup setup,
    const MessageChannel::Handlers& handlers) {
  TOCSIN_ASSIGN_OR_RETURN(sockets, create_socket_pair());
  TOCSIN_RETURN_IF_ERROR(options.replica_spec.send_to_worker(sockets.first.get()));
  const SpawnOptions spawn_options{
      .arguments = options.worker_command.empty()
                       ? std::vector<std::string>{get_sibling_path("tocsin-worker").string()}
                       : options.worker_command,
      .descriptors = {{kChannelDescriptor, sockets.second.get()}},
      .waits_for_exec = false};
  TOCSIN_ASSIGN_OR_RETURN(process, ChildProcess::spawn(spawn_options));
  auto worker = std::make_unique<WorkerProcess>(
      io_context, std::make_unique<HelperProcess>(io_context, std::move(process)),
      std::move(sockets.first), options.job_timeout, handlers);
  for (const Bytes& message : options.replica_spec.encode_remaining_messages())
    worker->channel_.send_message(message);

  setup.set_version(kWorkerProtocolVersion);
  setup.set_service(options.service);
  setup.set_minimisation_nanoseconds(options.minimisation_timeout.count());
  for (const std::string& program : options.call_policy.allowed_programs) {
    setup.add_allowed_programs(program);
  }
  worker->send_request(setup.SerializeAsString());
  return worker;
}

WorkerProcess::WorkerProcess(asio::io_context& io_context, std::unique_ptr<HelperProcess> process,
                             FileDescriptor socket, Duration timeout,
                             const MessageChannel::Handlers& handlers)
    : process_(std::move(process)),
      channel_(io_context, std::move(socket), handlers, kMaxWorkerReportBytes),
      on_timeout_(handlers.on_close),
      timeout_(timeout),
      timer_(io_context) {}

WorkerProcess::~WorkerProcess() = default;

int WorkerProcess::get_process_id() const { return process_->get_pid(); }

void WorkerProcess::send_spare_count(std::size_t spare_count) {
  worker_protocol::Job message;
  message.set_spare_count(spare_count);
  channel_.send_message(message.SerializeAsString());
}

void WorkerProcess::send_request(ByteView payload) {
  channel_.send_message(payload);
  timeout_token_ = std::make_shared<bool>();
  timer_.expires_after(timeout_);
  timer_.async_wait([this, token = std::weak_ptr(timeout_token_)](std::error_code) {
    if (token.expired()) return;
    const auto handler = on_timeout_;  // It may destroy this object.
    handler({fmt::format("no report within job_timeout={}ms", to_milliseconds(timeout_))});
  });
}

}  // namespace tocsin
