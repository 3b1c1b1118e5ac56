#pragma once

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <functional>
#include <optional>

#include "common/result.h"

namespace tocsin {

// Saves files in order on a thread that starts on first use, to keep fsync off the event loop.
class BackgroundWriter {
 public:
  BackgroundWriter() = default;
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;
  ~BackgroundWriter() {
    if (thread_) thread_->join();
  }

  // A failure is logged with `subject`.
  void submit_write(std::string subject, std::function<Result<>()> write) {
    if (!thread_) thread_.emplace(1);
    asio::post(*thread_, [subject = std::move(subject), write = std::move(write)] {
      if (const Result<> result = write(); !result)
        spdlog::error("{} is not saved: {}", subject, result.error().message);
    });
  }

 private:
  std::optional<asio::thread_pool> thread_;
};

}  // namespace tocsin
