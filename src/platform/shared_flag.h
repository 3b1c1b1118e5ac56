#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/result.h"
#include "common/time.h"
#include "platform/file_descriptor.h"

namespace tocsin {

struct ReceiveQueueTable;

// A flag in shared memory, which other processes read without a system call. It starts set, and
// on Linux only the object that created it can change it.
class SharedFlag {
 public:
  [[nodiscard]] static Result<std::shared_ptr<SharedFlag>> create();
  // `descriptor` comes from get_descriptor() in another process. Fails unless the file is sealed,
  // because a truncation would make is_set() fault.
  [[nodiscard]] static Result<std::shared_ptr<const SharedFlag>> open(FileDescriptor descriptor);
  // Like open for a file that a trusted process has opened. Its only system call is mmap.
  [[nodiscard]] static Result<std::shared_ptr<const SharedFlag>> open_trusted(
      FileDescriptor descriptor);

  SharedFlag(const SharedFlag&) = delete;
  SharedFlag& operator=(const SharedFlag&) = delete;
  ~SharedFlag();

  [[nodiscard]] bool is_set() const { return (value_->load() & kValueMask) != 0; }
  void set() { value_->store(1); }
  // Linux only. Like set, and the kernel clears the flag when the calling thread ends, even by
  // SIGKILL. The caller must be the main thread, and use no robust mutex or other such flag.
  void set_until_exit();
  void clear() { value_->store(0); }
  // Clears the flag as the kernel does after set_until_exit.
  void mark_owner_ended() { value_->store(kOwnerEndedBit); }
  [[nodiscard]] bool has_owner_ended() const { return (value_->load() & kOwnerEndedBit) != 0; }
  // Linux only. A time that follows the flag in the same memory. It starts at 0.
  void set_event_time(TimePoint time) { get_event_word().store(time.time_since_epoch().count()); }
  [[nodiscard]] TimePoint get_event_time() const {
    return TimePoint(Duration(queue_table_ == nullptr ? get_event_word().load() : 0));
  }
  // It follows the flag in the same memory, and every holder may write it. Null on Linux.
  [[nodiscard]] ReceiveQueueTable* get_queue_table() const { return queue_table_; }
  [[nodiscard]] const std::shared_ptr<const FileDescriptor>& get_descriptor() const {
    return descriptor_;
  }

 private:
  static constexpr std::uint32_t kValueMask = 0x3fffffff;      // FUTEX_TID_MASK.
  static constexpr std::uint32_t kOwnerEndedBit = 0x40000000;  // FUTEX_OWNER_DIED.
  static constexpr std::size_t kFlagBytes = sizeof(std::uint32_t);

  SharedFlag(FileDescriptor descriptor, void* mapping)
      : descriptor_(std::make_shared<FileDescriptor>(std::move(descriptor))),
        value_(static_cast<std::atomic<std::uint32_t>*>(mapping)) {}
  static Result<std::shared_ptr<SharedFlag>> map_file(FileDescriptor descriptor, int protection);
  [[nodiscard]] std::atomic<std::int64_t>& get_event_word() const {
    return reinterpret_cast<std::atomic<std::int64_t>*>(value_)[1];
  }

  std::shared_ptr<const FileDescriptor> descriptor_;
  std::atomic<std::uint32_t>* value_;
  ReceiveQueueTable* queue_table_ = nullptr;
};

}  // namespace tocsin
