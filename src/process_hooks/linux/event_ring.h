#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "common/time.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"
#include "process_hooks/linux/kernel_abi.h"

struct ring_buffer;  // NOLINT(readability-identifier-naming): libbpf's name.

namespace tocsin {

// Receives the events of one service from ProcessHooks. The kernel never waits for the reader: it
// counts the events that do not fit. Only `create` needs privileges. Not thread-safe.
class EventRing {
 public:
  // The header is the first member of the structure that its type names.
  using EventHandler = std::function<void(const ProcessEvent& header)>;

  // Replaces the service's previous ring. Blocks for one RCU grace period.
  [[nodiscard]] static Result<std::unique_ptr<EventRing>> create(const Path& pin_directory,
                                                                 std::uint32_t service_id,
                                                                 EventHandler handler);
  EventRing() = default;
  EventRing(const EventRing&) = delete;
  EventRing& operator=(const EventRing&) = delete;
  ~EventRing();

  // Readable while an event waits.
  [[nodiscard]] int get_descriptor() const { return map_.get(); }
  // Calls the handler for the waiting events, at most kMaxBatchCount times.
  void consume_events();
  // Starts a new ServerRecord, in which the kernel notes a failure of this process.
  void set_server(std::uint32_t process_id);
  // For a process that may have ended before set_server.
  void record_server_end();
  // Whether the server has ended by a crash or SIGKILL.
  [[nodiscard]] bool has_server_failed() const;
  // See service_starts.bpf.h.
  [[nodiscard]] TimePoint read_start_time() const;

 private:
  static constexpr int kMaxBatchCount = 256;

  FileDescriptor map_;
  FileDescriptor servers_;
  FileDescriptor starts_;
  std::uint32_t service_id_ = 0;
  ring_buffer* buffer_ = nullptr;
  EventHandler handler_;
  int batch_count_ = 0;
};

}  // namespace tocsin
