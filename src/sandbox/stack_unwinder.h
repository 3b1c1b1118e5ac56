#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sandbox/module_map.h"

namespace tocsin {

// Walks a stopped task's stack with the call frame information (.eh_frame) that stripped binaries
// keep. It caches up to 64 parsed files by path, so one unwinder serves the replicas of one build.
class StackUnwinder {
 public:
  StackUnwinder();
  ~StackUnwinder();

  // Returns the instruction pointer followed by return addresses, as far as they can be recovered.
  // It stops after the first frame that leaves the runtime libraries.
  [[nodiscard]] std::vector<std::uint64_t> unwind_stack(int task_id, const Registers& registers,
                                                        const ModuleMap& modules,
                                                        std::size_t max_frame_count);

 private:
  class FrameTable;
  const FrameTable* find_frame_table(int task_id, const std::string& path);

  std::map<std::string, std::unique_ptr<FrameTable>> tables_by_path_;
};

}  // namespace tocsin
