#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sandbox/linux/binary/module_map.h"

namespace tocsin {

struct StackFrame {
  std::uint64_t address = 0;  // The instruction pointer, or for an outer frame a return address.
  std::uint64_t stack_pointer = 0;  // For an outer frame, the return address is just below this.
};

// Walks a stopped task's stack with the call frame information (.eh_frame) that stripped binaries
// keep. It caches up to 64 parsed files by path, so one unwinder serves the replicas of one build.
class StackUnwinder {
 public:
  StackUnwinder();
  ~StackUnwinder();

  // Returns frames from the innermost, as far as they can be recovered. With stop_outside_runtime
  // the first frame outside the runtime libraries is the last.
  [[nodiscard]] std::vector<StackFrame> list_frames(int task_id, const Registers& registers,
                                                    const ModuleMap& modules,
                                                    std::size_t max_frame_count,
                                                    bool stop_outside_runtime = false);

 private:
  class FrameTable;
  const FrameTable* find_frame_table(int task_id, const std::string& path);

  std::map<std::string, std::unique_ptr<FrameTable>> tables_by_path_;
};

}  // namespace tocsin
