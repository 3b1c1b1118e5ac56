#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/violation.h"
#include "sandbox/linux/binary/frame_table.h"
#include "sandbox/linux/binary/module_map.h"

namespace tocsin {

struct StackFrame {
  std::uint64_t address = 0;  // The instruction pointer, or for an outer frame a return address.
  std::uint64_t stack_pointer = 0;  // For an outer frame, the return address is just below this.
  // The rest is 0 if the frame could not be unwound.
  std::uint64_t return_slot = 0;       // The address of its return address.
  std::uint64_t first_saved_slot = 0;  // Its lowest saved register, or else return_slot.
  // The function overwrites these slots by design, to transfer control to an exception handler.
  bool is_exception_dispatch = false;
};

// Walks a stopped task's stack with the call frame information (.eh_frame) that stripped binaries
// keep. It caches up to 64 parsed files by path, so one unwinder serves the replicas of one build.
class StackUnwinder {
 public:
  // Returns null for an unknown path.
  using TableSource = std::function<const FrameTable*(const std::string& path)>;

  StackUnwinder() = default;
  // For a live service, whose paths may name other files by now.
  explicit StackUnwinder(TableSource find_table) : find_table_(std::move(find_table)) {}

  // Returns frames from the innermost, as far as they can be recovered. With stop_outside_runtime
  // the first frame outside the runtime libraries is the last.
  [[nodiscard]] std::vector<StackFrame> list_frames(int task_id, const Registers& registers,
                                                    const ModuleMap& modules,
                                                    std::size_t max_frame_count,
                                                    bool stop_outside_runtime = false);
  // Converts frames to plain data, and adds the range of each function.
  [[nodiscard]] CallFrames describe_frames(int task_id, std::span<const StackFrame> frames,
                                           const ModuleMap& modules);

 private:
  const FrameTable* find_frame_table(int task_id, const std::string& path);

  TableSource find_table_;
  std::map<std::string, std::unique_ptr<FrameTable>> tables_by_path_;
};

}  // namespace tocsin
