#include "trace/translation/code_preloader.h"

#include <queue>
#include <unordered_set>

#include "trace/translation/code_loader.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxServiceBlockCount = 3000;
// Most blocks that a library function can reach never run.
constexpr std::size_t kMaxLibraryBlockCount = 1000;

class CodePreloader {
 public:
  CodePreloader(BlockCache& cache, int task_id) : cache_(cache), modules_(task_id) {
    task_.get_memory().select_task(task_id);
    for (const MemoryMapping& mapping : modules_.get_mappings()) {
      is_library_by_mapping_.push_back(modules_.is_runtime_library(mapping.start));
    }
  }

  void preload_blocks() {
    for (const MemoryMapping& mapping : modules_.get_mappings()) {
      if (!mapping.is_executable || modules_.is_runtime_library(mapping.start)) continue;
      for (const std::uint64_t offset : cache_.get_block_index(mapping).list_offsets()) {
        add_address(mapping.start + offset);
      }
    }
    for (; !pending_.empty(); pending_.pop()) visit_block(pending_.front());
  }

 private:
  // Returns false if the address is not executable.
  bool add_address(std::uint64_t address) {
    const MemoryMapping* mapping = modules_.find_mapping(address);
    if (mapping == nullptr || !mapping->is_executable) return false;
    const bool is_library = is_library_by_mapping_[mapping - modules_.get_mappings().data()];
    auto& visited = is_library ? library_addresses_ : service_addresses_;
    if (visited.size() < (is_library ? kMaxLibraryBlockCount : kMaxServiceBlockCount) &&
        visited.insert(address).second) {
      pending_.push(address);
    }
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
  std::vector<bool> is_library_by_mapping_;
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
