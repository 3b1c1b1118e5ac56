#include "agent/enrolment/enrolment_context.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "platform/clock.h"

namespace tocsin {

void EnrolmentContext::submit_write(const std::string& subject, BackgroundWriter::Write write,
                                    BackgroundWriter::ResultHandler handler) const {
  writer.submit_write(subject, std::move(write),
                      [executor = io_context.get_executor(),
                       handler = std::move(handler)](const Result<>& result) mutable {
                        // What the handler owns must be destroyed on the event loop.
                        asio::post(executor, [handler = std::exchange(handler, {}), result] {
                          if (handler) handler(result);
                        });
                      });
}

void schedule_call(asio::steady_timer& timer, TimePoint time, std::function<void()> handler) {
  timer.cancel();
  if (time == overlay::kNever) return;
  const TimePoint current_time = get_current_time();
  timer.expires_after(std::max(time, current_time) - current_time);
  timer.async_wait([handler = std::move(handler)](std::error_code error) {
    if (!error) handler();
  });
}

}  // namespace tocsin
