#pragma once

#include "platform/child_process.h"

namespace asio {
class io_context;
}

namespace tocsin {

// A child of an event loop. Destruction kills it, and `io_context` reaps it later: a killed process
// must still be scheduled to exit, which can take seconds at a low priority on a saturated CPU.
// Once `io_context` has stopped, destruction waits like that of a ChildProcess.
class HelperProcess {
 public:
  HelperProcess(asio::io_context& io_context, ChildProcess process)
      : io_context_(&io_context), process_(std::make_unique<ChildProcess>(std::move(process))) {}
  HelperProcess(HelperProcess&& other) noexcept = default;
  ~HelperProcess();

  [[nodiscard]] int get_pid() const { return process_->get_pid(); }

 private:
  asio::io_context* io_context_;
  std::unique_ptr<ChildProcess> process_;
};

}  // namespace tocsin
