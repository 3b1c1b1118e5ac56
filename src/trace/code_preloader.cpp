#include "trace/code_preloader.h"

#include <queue>
#include <unordered_set>

#include "trace/code_loader.h"

namespace tocsin {
namespace {

// Applies to the service's code and to the runtime libraries separately.
constexpr std::size_t kMaxVisitedBlockCount = 3000;

class CodePreloader {
 public:
  CodePreloader(BlockCache& cache, int task_id) : cache_(cache), modules_(task_id) {
    task_.get_memory().select_task(task_id);
  }

  void preload_blocks() {
    for (const MemoryMapping& mapping : modules_.get_mappings()) {
      if (!mapping.is_executable || modules_.is_runtime_library(mapping.start)) continue;
      for (const auto& entry : cache_.get_block_index(mapping))
        add_address(mapping.start + entry.first);
    }
    for (; !pending_.empty(); pending_.pop()) visit_block(pending_.front());
  }

 private:
  // Returns false if the address is not executable.
  bool add_address(std::uint64_t address) {
    const MemoryMapping* mapping = modules_.find_mapping(address);
    if (mapping == nullptr || !mapping->is_executable) return false;
    auto& visited = modules_.is_runtime_library(address) ? library_addresses_ : service_addresses_;
    if (visited.size() < kMaxVisitedBlockCount && visited.insert(address).second)
      pending_.push(address);
    return true;
  }

  void visit_block(std::uint64_t address) {
    const LoadedBlock loaded = load_block(state_, cache_, task_, address);
    for (const Block::Constant& constant : loaded.block->constants) {
      if (!constant.is_relative) continue;
      // It is a branch target, or data such as an entry of the global offset table.
      const std::uint64_t target = address + constant.bits;
      if (!add_address(target)) add_address(task_.get_memory().load_word(target));
    }
    // The cases of a jump table follow one another.
    if (!loaded.is_runtime_library) add_address(address + loaded.block->code.size());
  }

  BlockCache& cache_;
  const ModuleMap modules_;
  const TraceOptions options_{};
  TraceState state_{options_};
  Task task_{.process = std::make_shared<Process>(Process{AddressSpace(state_.memory_counters)})};
  std::unordered_set<std::uint64_t> service_addresses_;
  std::unordered_set<std::uint64_t> library_addresses_;
  std::queue<std::uint64_t> pending_;
};

}  // namespace

void preload_code(BlockCache& cache, int task_id) {
  CodePreloader(cache, task_id).preload_blocks();
}

}  // namespace tocsin
