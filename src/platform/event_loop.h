#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>

#include "common/time.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// A readiness-based event loop for the guard's data path. Unlike Asio's reactor it reports
// readiness without a system call per wait and without a buffer per pending read.
// Single-threaded. The loop outlives its watches and timers. A handler may destroy any watch or
// timer, including its own as its last action.
class EventLoop {
 public:
  struct Readiness {
    bool is_readable = false;
    bool is_writable = false;
    bool has_urgent_data = false;
    bool is_peer_shut_down = false;
    bool has_error = false;
  };

  enum class Trigger : std::uint8_t {
    WhileReadable,  // Level-triggered, input only.
    OnChange,       // Edge-triggered, both directions.
  };

  // Owns a descriptor and its registration. The descriptor must have no duplicate.
  class Watch {
   public:
    Watch(EventLoop& loop, std::function<void(Readiness)> handler)
        : loop_(loop), handler_(std::move(handler)) {}
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { close(); }

    [[nodiscard]] Result<> open(FileDescriptor descriptor, Trigger trigger);
    void close();
    // Suspends or resumes a WhileReadable watch.
    void set_enabled(bool is_enabled);
    // Within one iteration the handlers of a group run consecutively, oldest event first, and
    // groups are in the order of their oldest events. A watch starts in group 0.
    void set_dispatch_group(std::uint8_t group) { dispatch_group_ = group; }

    [[nodiscard]] bool is_open() const { return descriptor_.is_valid(); }
    [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

   private:
    friend class EventLoop;
    EventLoop& loop_;
    std::function<void(Readiness)> handler_;
    FileDescriptor descriptor_;
    std::uint8_t dispatch_group_ = 0;
  };

  // Calls its handler once per start, at most about a millisecond late on an idle loop.
  class Timer {
   public:
    Timer(EventLoop& loop, std::function<void()> handler)
        : loop_(loop), handler_(std::move(handler)), position_(loop.timers_.end()) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { cancel(); }

    // Replaces any pending deadline. With no delay, the handler runs after the ready descriptors.
    void start(Duration delay = {});
    // Like start, but keeps a pending deadline.
    void start_if_idle(Duration delay = {});
    void cancel();
    [[nodiscard]] bool is_pending() const { return position_ != loop_.timers_.end(); }

   private:
    friend class EventLoop;
    EventLoop& loop_;
    std::function<void()> handler_;
    std::multimap<TimePoint, Timer*>::iterator position_;
  };

  // Throws std::system_error if no descriptor is available.
  EventLoop();
  ~EventLoop();

  void run();
  void stop() { is_stopped_ = true; }

  // The number of descriptors that were ready in the current iteration: a measure of load.
  [[nodiscard]] std::size_t get_ready_count() const { return ready_count_; }

 private:
  struct Poller;  // Each operating system has its own definition.

  [[nodiscard]] int compute_timeout_ms() const;
  void dispatch_events();
  void dispatch_timers();

  std::unique_ptr<Poller> poller_;
  std::size_t ready_count_ = 0;
  std::multimap<TimePoint, Timer*> timers_;
  bool is_stopped_ = false;
};

}  // namespace tocsin
