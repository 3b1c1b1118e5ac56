#pragma once

#include <atomic>
#include <memory>

#include "common/result.h"
#include "platform/file_descriptor.h"

namespace tocsin {

// A flag in shared memory, which other processes read without a system call. It starts set, and
// only the object that created it can change it.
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

  [[nodiscard]] bool is_set() const { return value_->load() != 0; }
  void set() { value_->store(1); }
  void clear() { value_->store(0); }
  [[nodiscard]] const std::shared_ptr<const FileDescriptor>& get_descriptor() const {
    return descriptor_;
  }

 private:
  SharedFlag(FileDescriptor descriptor, void* mapping)
      : descriptor_(std::make_shared<FileDescriptor>(std::move(descriptor))),
        value_(static_cast<std::atomic<char>*>(mapping)) {}
  static Result<std::shared_ptr<SharedFlag>> map_file(FileDescriptor descriptor, int protection);

  std::shared_ptr<const FileDescriptor> descriptor_;
  std::atomic<char>* value_;
};

}  // namespace tocsin
