#include "platform/helper_process.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

namespace tocsin {
namespace {

constexpr Duration kMinPollInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(500);

struct KilledProcess {
  std::unique_ptr<ChildProcess> process;
  asio::steady_timer timer;
};

void schedule_poll(const std::shared_ptr<KilledProcess>& killed, Duration interval) {
  killed->timer.expires_after(interval);
  killed->timer.async_wait([killed, interval](std::error_code /*error*/) {
    if (!killed->process->wait_for_exit(Duration::zero()))
      schedule_poll(killed, std::min(2 * interval, kMaxPollInterval));
  });
}

}  // namespace

HelperProcess::~HelperProcess() {
  if (!process_ || io_context_->stopped()) return;
  process_->send_signal(kKillSignal);
  schedule_poll(std::make_shared<KilledProcess>(
                    KilledProcess{std::move(process_), asio::steady_timer(*io_context_)}),
                kMinPollInterval);
}

}  // namespace tocsin
