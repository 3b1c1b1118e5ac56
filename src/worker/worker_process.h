#pragma once

#include <asio/steady_timer.hpp>
#include <memory>
#include <optional>

#include "platform/message_channel.h"
#include "worker/worker.pb.h"
#include "worker/worker_pool.h"

namespace tocsin {

class HelperProcess;

// The agent's end of one tocsin-worker. Destruction kills the process; a handler may do that.
class WorkerProcess {
 public:
  // Sends the spec, and `setup` completed from `options`. handlers.on_close also reports a timeout.
  [[nodiscard]] static Result<std::unique_ptr<WorkerProcess>> spawn(
      asio::io_context& io_context, const WorkerPoolOptions& options, worker_protocol::Setup setup,
      const MessageChannel::Handlers& handlers);

  WorkerProcess(asio::io_context& io_context, std::unique_ptr<HelperProcess> process,
                FileDescriptor socket, Duration timeout, const MessageChannel::Handlers& handlers);
  ~WorkerProcess();

  // Starts the timeout, which runs until cancel_timeout.
  void send_request(ByteView payload);
  void cancel_timeout() { timeout_token_.reset(); }
  void send_spare_count(std::size_t spare_count);
  [[nodiscard]] int get_process_id() const;

 private:
  std::unique_ptr<HelperProcess> process_;
  MessageChannel channel_;
  std::function<void(const Error&)> on_timeout_;
  Duration timeout_;
  asio::steady_timer timer_;
  std::shared_ptr<void> timeout_token_;  // A timer handler acts only while its token exists.
};

}  // namespace tocsin
