#include "execution_filter/linux/patching/patched_process.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <set>

#include "execution_filter/linux/patching/undo_log.h"
#include "platform/linux/process/process_control.h"
#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/ptrace_step.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr char kRuntimeImage[] = {
#include "execution_filter/runtime_image.inc"
};

constexpr std::uint64_t kRuntimeBytes =
    runtime::kStateOffset + round_up_to_page(sizeof(runtime::State));
constexpr std::uint64_t kLowestAddress = 1 << 20;
constexpr std::uint64_t kHighestAddress = (std::uint64_t{1} << 47) - kLowestAddress;
// Kept free below the main thread's stack: twice its default limit.
constexpr std::uint64_t kStackGrowthBytes = 16 << 20;
// Filling a gap of this size costs less than the two injected calls of another mapping.
constexpr std::uint64_t kMaxCodeGapBytes = 16 << 10;

Bytes make_runtime_code() {
  Bytes code(kRuntimeImage, sizeof(kRuntimeImage));
  code.resize(runtime::kStateOffset);
  return code;
}

// Returns the address of each mapping of the module whose code at `offset` is mapped.
std::vector<std::uint64_t> list_module_bases(const ModuleMap& modules, const std::string& module,
                                             std::uint64_t offset) {
  std::vector<std::uint64_t> bases;
  for (const MemoryMapping& mapping : modules.get_mappings()) {
    if (mapping.file_offset != 0 || mapping.inode == 0 || get_module_name(mapping) != module)
      continue;
    const MemoryMapping* const code = modules.find_mapping(mapping.start + offset);
    // Several segments can start in the file's first page.
    if (code != nullptr && code->is_executable && code->inode == mapping.inode &&
        (bases.empty() || modules.find_mapping(bases.back() + offset) != code))
      bases.push_back(mapping.start);
  }
  return bases;
}

bool has_format_hook(const std::shared_ptr<const FunctionPlan>& plan) {
  return std::ranges::any_of(plan->hooks, [](const auto& entry) {
    return entry.second.hook.write.length >= runtime::WriteLength::Format;
  });
}

std::uint64_t find_vsnprintf(int task_id, const ModuleMap& modules, BuildImages& images) {
  using namespace std::string_literals;
  // Debian and Alpine give musl different names.
  for (const std::string& libc : {std::string(kLibcModule), "libc.so"s, "ld-musl-x86_64.so.1"s}) {
    const ModuleImage* const image = images.find_module(libc);
    const auto offset = image == nullptr ? std::nullopt : image->find_export("vsnprintf");
    if (!offset) continue;
    for (const std::uint64_t base : list_module_bases(modules, libc, *offset)) {
      if (image->is_loaded_at(task_id, base)) return base + *offset;
    }
  }
  return 0;
}

// A child that shares its parent's memory may have patched the windows already.
bool has_planned_code(int task_id, const FragmentPlan& fragment, std::uint64_t module_base) {
  Bytes code = read_task_memory(task_id, module_base + fragment.begin, fragment.code.size());
  code.resize(fragment.code.size());
  for (const PatchWindow& window : fragment.windows) {
    const std::size_t index = window.instructions.front().offset - fragment.begin;
    const std::size_t length = window.instructions.back().get_end() - fragment.begin - index;
    if (is_patched_window(ByteView(code).substr(index, length)))
      code.replace(index, length, fragment.code.substr(index, length));
  }
  return code == fragment.code;
}

}  // namespace

// Maps and writes the memory of one stopped task.
class PatchedProcess::Mapper {
 public:
  Mapper(int task_id, ModuleMap modules, const ServiceConfinement& confinement)
      : task_id_(task_id), modules_(std::move(modules)), confinement_(confinement) {}

  [[nodiscard]] int get_task_id() const { return task_id_; }
  [[nodiscard]] const ModuleMap& get_modules() const { return modules_; }

  // Queued code can share pages, but mapped pages are never changed.
  [[nodiscard]] bool can_queue_code(std::uint64_t begin, std::uint64_t end) const {
    const auto next = queued_code_.upper_bound(begin);
    return (next == queued_code_.end() || end <= next->second.address) &&
           is_free(begin & -kPageSize, round_up_to_page(end));
  }

  // state_bytes of writable memory follow the code, which then ends at a page boundary.
  void queue_code(std::uint64_t address, Bytes code, std::uint64_t state_bytes) {
    const std::uint64_t end = address + code.size() + state_bytes;
    queued_code_[end] = {address, std::move(code), state_bytes};
  }

  // Returns the runtime's address, which is directly below a mapping, or 0.
  std::uint64_t queue_separate_runtime() {
    for (const MemoryMapping& mapping : modules_.get_mappings()) {
      const std::uint64_t address = mapping.start - kRuntimeBytes;
      if (!can_queue_code(address, mapping.start)) continue;
      queue_code(address, make_runtime_code(), kRuntimeBytes - runtime::kStateOffset);
      return address;
    }
    return 0;
  }

  // Returns false if another thread has taken an address. can_queue_code then refuses it.
  Result<bool> load_queued_code() {
    auto queue = std::exchange(queued_code_, {});
    for (auto next = queue.begin(); next != queue.end();) {
      CodeBlock& block = next++->second;
      for (; next != queue.end() && can_join_blocks(block, next->second); ++next) {
        block.code.resize(next->second.address - block.address, kTrapOpcodes[0]);
        block.code += next->second.code;
        block.state_bytes = next->second.state_bytes;
      }
      const std::uint64_t begin = block.address & -kPageSize;
      const std::uint64_t end = round_up_to_page(block.address + block.code.size());
      const std::uint64_t length = end + block.state_bytes - begin;
      const auto mapped = map_memory(begin, length, PROT_READ | PROT_WRITE,
                                     MAP_FIXED_NOREPLACE | MAP_NORESERVE | MAP_STACK);
      if (!mapped && errno == EEXIST) {
        modules_.set_anonymous_range(begin, begin + length, false);
        return false;
      }
      TOCSIN_RETURN_IF_ERROR(mapped);
      if (block.state_bytes != 0) disable_huge_pages(begin, length);
      TOCSIN_RETURN_IF_ERROR(load_code({begin, end}, block.address, block.code));
    }
    return true;
  }

  // Returns the runtime that an earlier tracer has left, with its initial state, or 0. Only about
  // 20 runtimes fit near a module.
  std::uint64_t reset_disabled_runtime() {
    for (const MemoryMapping& code : modules_.get_mappings()) {
      const std::uint64_t address = code.end - runtime::kStateOffset;
      if (code.is_executable && code.path.empty() && address >= code.start &&
          read_task_word(task_id_, code.end + offsetof(runtime::State, is_disabled)) == 1 &&
          read_task_memory(task_id_, address, sizeof(kRuntimeImage)) ==
              ByteView(kRuntimeImage, sizeof(kRuntimeImage)) &&
          inject_call({SYS_madvise,
                       {code.end, kRuntimeBytes - runtime::kStateOffset, MADV_DONTNEED}}) == 0) {
        return address;
      }
    }
    return 0;
  }

  Result<> write_memory(std::uint64_t address, ByteView content) const {
    if (overwrite_task_memory(task_id_, address, content)) return {};
    return make_system_error("cannot write address={:#x} of task_id={}", address, task_id_);
  }

 private:
  struct CodeBlock {
    std::uint64_t address = 0;
    Bytes code;
    std::uint64_t state_bytes = 0;
  };

  [[nodiscard]] bool can_join_blocks(const CodeBlock& first, const CodeBlock& second) const {
    return first.state_bytes == 0 &&
           second.address - first.address - first.code.size() <= kMaxCodeGapBytes &&
           is_free(first.address, second.address);
  }

  [[nodiscard]] bool is_free(std::uint64_t begin, std::uint64_t end) const {
    const auto next =
        std::ranges::upper_bound(modules_.get_mappings(), begin, {}, &MemoryMapping::end);
    if (begin < kLowestAddress || begin >= end || end > kHighestAddress) return false;
    return next == modules_.get_mappings().end() ||
           end + (next->path == "[stack]" ? kStackGrowthBytes : 0) <= next->start;
  }

  // Returns std::nullopt without running a call that the task's own seccomp filter forbids.
  std::optional<std::int64_t> inject_call(const SystemCall& call) {
    if (syscall_address_ == 0)
      syscall_address_ = find_syscall_instruction(task_id_, modules_.get_mappings());
    if (!confinement_.allows_call(task_id_, call, syscall_address_)) return std::nullopt;
    if (!injector_) injector_.emplace(task_id_, syscall_address_);
    return injector_->run_syscall(call);
  }

  // After mlockall with MCL_FUTURE, each new mapping counts towards RLIMIT_MEMLOCK. The growth of
  // an unlocked mapping does not. `call` is an mmap at a fixed address.
  bool map_unlocked_memory(SystemCall call) {
    static const bool is_allowed_in_unit =
        is_syscall_allowed(SYS_munlock) && is_syscall_allowed(SYS_mremap);
    const std::uint64_t address = call.arguments[0];
    const std::uint64_t length = std::exchange(call.arguments[1], kPageSize);
    if (!is_allowed_in_unit || inject_call(call) != address) return false;
    if (inject_call({SYS_munlock, {address, kPageSize}}) == 0 &&
        inject_call({SYS_mremap, {address, kPageSize, length}}) == address) {
      return true;
    }
    std::ignore = inject_call({SYS_munmap, {address, kPageSize}});
    return false;
  }

  Result<std::uint64_t> map_memory(std::uint64_t address, std::uint64_t length, unsigned protection,
                                   unsigned flags) {
    const SystemCall call{
        SYS_mmap,
        {address, length, protection, flags | MAP_PRIVATE | MAP_ANONYMOUS, UINT64_MAX, 0}};
    std::optional<std::int64_t> result = inject_call(call);
    if (result == -EAGAIN && map_unlocked_memory(call)) result = address;
    if (!result || *result < 0) {
      errno = static_cast<int>(-result.value_or(-EPERM));
      if (!result) return make_error("{}", kInjectionRefusal);
      return make_system_error("cannot map length={} in task_id={}", length, task_id_);
    }
    modules_.set_anonymous_range(*result, *result + length, (protection & PROT_WRITE) != 0);
    return *result;
  }

  // Turns a writable mapping into code. No page is ever both writable and executable.
  Result<> load_code(AddressRange pages, std::uint64_t address, const Bytes& code) {
    const std::uint64_t length = pages.end - pages.start;
    if (write_task_memory(task_id_, address, code) &&
        inject_call({SYS_mprotect, {pages.start, length, PROT_READ | PROT_EXEC}}) == 0) {
      return {};
    }
    // MemoryDenyWriteExecute refuses that mprotect, but allows this slower way.
    TOCSIN_RETURN_IF_ERROR(map_memory(pages.start, length, PROT_READ | PROT_EXEC, MAP_FIXED));
    return write_memory(address, code);
  }

  // Sparse tables must not become resident in units of 2 MiB. In Linux 6.8 MAP_STACK implies that.
  void disable_huge_pages(std::uint64_t address, std::uint64_t length) {
    if (is_kernel_at_least("6.8")) return;
    std::ignore = inject_call({SYS_madvise, {address, length, MADV_NOHUGEPAGE}});
  }

  int task_id_;
  ModuleMap modules_;
  const ServiceConfinement& confinement_;
  std::uint64_t syscall_address_ = 0;
  std::optional<SyscallInjector> injector_;
  std::map<std::uint64_t, CodeBlock> queued_code_;  // By end address.
};

void PatchedProcess::apply_plans(int task_id, const FunctionPlans& plans, BuildImages& images,
                                 const ServiceConfinement& confinement,
                                 const FailureHandler& handle_failure) {
  if (plans.empty() && patches_.empty()) return;
  Mapper mapper(task_id, images.read_modules(task_id), confinement);
  if (mapper.get_modules().get_mappings().empty()) {
    const Error error{fmt::format(
        "cannot read the mappings of task_id={}; the supervisor needs CAP_SYS_PTRACE", task_id)};
    for (const auto& plan : plans) handle_failure(*plan, error);
    return;
  }
  const bool was_disabled = runtime_address_ != 0 && !has_active_patch();
  const std::set current_plans(plans.begin(), plans.end());
  std::set<std::pair<const FunctionPlan*, std::uint64_t>> installed_plans;
  for (InstalledPatch& patch : patches_) {
    const auto& [address, replacement] = *patch.code->windows.begin();
    // The module may have been unloaded, and loaded again.
    patch.is_active =
        patch.is_active && read_task_memory(task_id, address, replacement.size()) == replacement;
    if (patch.is_active && !current_plans.contains(patch.plan)) {
      restore_code(task_id, patch);
      patch.is_active = false;
    }
    if (patch.is_active) installed_plans.emplace(patch.plan.get(), patch.module_base);
  }
  std::vector<MappedPlan> new_plans;
  for (const auto& plan : plans) {
    if (plan->fragments.empty()) continue;
    for (const std::uint64_t base : list_module_bases(mapper.get_modules(), plan->get_module(),
                                                      plan->fragments.front().begin)) {
      if (!installed_plans.contains({plan.get(), base})) new_plans.push_back({plan, base});
    }
  }
  if (runtime_address_ == 0 && !new_plans.empty())
    runtime_address_ = mapper.reset_disabled_runtime();
  while (!install_plans(mapper, new_plans, handle_failure)) {
  }
  if (runtime_address_ == 0) return;
  const auto write_state = [&](std::size_t offset, std::uint64_t value) {
    std::ignore = mapper.write_memory(runtime_address_ + runtime::kStateOffset + offset,
                                      {reinterpret_cast<const char*>(&value), sizeof(value)});
  };
  if (!has_active_patch()) write_state(offsetof(runtime::State, is_disabled), 1);
  if (has_active_patch() && was_disabled) write_state(offsetof(runtime::State, is_disabled), 0);
  if (std::ranges::any_of(plans, has_format_hook)) {
    write_state(offsetof(runtime::State, vsnprintf_address),
                find_vsnprintf(task_id, mapper.get_modules(), images));
  }
}

bool PatchedProcess::has_active_patch() const {
  return std::ranges::any_of(patches_, &InstalledPatch::is_active);
}

// The runtime follows the first trampolines in their mapping, which saves two injected calls.
Result<FragmentPatch> PatchedProcess::queue_patch(Mapper& mapper, const FunctionPlan& plan,
                                                  const FragmentPlan& fragment,
                                                  std::uint64_t module_base) {
  const bool needs_runtime = runtime_address_ == 0;
  PatchAddresses addresses{module_base, 0, runtime_address_};
  TOCSIN_ASSIGN_OR_RETURN(layout, assemble_patch(plan, fragment, addresses));
  // The three high bytes of the displacement vary. The first choices are negative or large, and so
  // leave room for the heap that follows an executable.
  constexpr std::size_t kBase = kTrapOpcodes.size();
  for (std::size_t choice = 0; choice < kBase * kBase * kBase; ++choice) {
    const std::array bytes = {kTrapOpcodes[0], kTrapOpcodes[choice % kBase],
                              kTrapOpcodes[choice / kBase % kBase],
                              kTrapOpcodes[choice / kBase / kBase]};
    addresses.mirror_displacement = std::bit_cast<std::int32_t>(bytes);
    const std::uint64_t code_address = layout.code_address + addresses.mirror_displacement;
    const std::uint64_t code_end = code_address + layout.code.size();
    if (needs_runtime) addresses.runtime_address = round_up_to_page(code_end);
    const std::uint64_t end = needs_runtime ? addresses.runtime_address + kRuntimeBytes : code_end;
    if (!mapper.can_queue_code(code_address, end)) continue;
    auto patch = assemble_patch(plan, fragment, addresses);
    if (!patch) continue;
    Bytes code = std::exchange(patch->code, {});
    if (needs_runtime) {
      code.resize(addresses.runtime_address - code_address);
      code += make_runtime_code();
    }
    const std::uint64_t state_bytes = end - code_address - code.size();
    mapper.queue_code(code_address, std::move(code), state_bytes);
    runtime_address_ = addresses.runtime_address;
    return patch;
  }
  // Only the trampolines must be near the module, and they fit into much smaller gaps.
  if (needs_runtime) {
    runtime_address_ = mapper.queue_separate_runtime();
    if (runtime_address_ != 0) return queue_patch(mapper, plan, fragment, module_base);
  }
  return make_error("no address near module={} is free", plan.get_module());
}

Result<PatchedProcess::Patches> PatchedProcess::queue_plan(Mapper& mapper,
                                                           const MappedPlan& mapped_plan) {
  Patches patches;
  const std::shared_ptr<const FunctionPlan>& plan = mapped_plan.plan;
  const std::uint64_t module_base = mapped_plan.module_base;
  for (const FragmentPlan& fragment : plan->fragments) {
    // A module that is loaded again at an earlier address finds its trampolines still mapped.
    const auto previous = std::ranges::find_if(patches_, [&](const InstalledPatch& patch) {
      return patch.fragment == &fragment && patch.module_base == module_base;
    });
    if (previous != patches_.end()) {
      patches.push_back({plan, &fragment, module_base, previous->code});
      continue;
    }
    TOCSIN_ASSIGN_OR_RETURN(code, queue_patch(mapper, *plan, fragment, module_base));
    patches.push_back(
        {plan, &fragment, module_base, std::make_shared<const FragmentPatch>(std::move(code))});
  }
  return patches;
}

bool PatchedProcess::install_plans(Mapper& mapper, const std::vector<MappedPlan>& plans,
                                   const FailureHandler& handle_failure) {
  const std::uint64_t previous_runtime_address = runtime_address_;
  std::vector<Result<Patches>> patches_by_plan;
  patches_by_plan.reserve(plans.size());
  for (const auto& plan : plans) patches_by_plan.push_back(queue_plan(mapper, plan));
  const Result<bool> is_loaded = mapper.load_queued_code();
  if (!is_loaded.value_or(false)) {
    runtime_address_ = previous_runtime_address;
    if (is_loaded.has_value()) return false;
    patches_by_plan.assign(plans.size(), forward_error(is_loaded));
  }
  for (std::size_t index = 0; index < plans.size(); ++index) {
    const Result<> status = patches_by_plan[index].and_then(
        [&](const Patches& patches) { return write_windows(mapper, patches); });
    if (!status) handle_failure(*plans[index].plan, status.error());
  }
  return true;
}

Result<> PatchedProcess::write_windows(const Mapper& mapper, const Patches& patches) {
  for (const InstalledPatch& patch : patches) {
    if (!has_planned_code(mapper.get_task_id(), *patch.fragment, patch.module_base)) {
      return make_error("task_id={} runs other code at {}", mapper.get_task_id(),
                        to_string(CodeAddress{patch.plan->get_module(), patch.fragment->begin}));
    }
  }
  for (const InstalledPatch& patch : patches) {
    std::erase_if(patches_, [&](const InstalledPatch& other) { return other.code == patch.code; });
    patches_.push_back(patch);
    for (const auto& [address, replacement] : patch.code->windows) {
      TOCSIN_RETURN_IF_ERROR(mapper.write_memory(address, replacement));
    }
  }
  return {};
}

std::map<std::uint64_t, ByteView> PatchedProcess::list_original_bytes(const InstalledPatch& patch) {
  std::map<std::uint64_t, ByteView> windows;
  for (const auto& [address, replacement] : patch.code->windows) {
    const std::uint64_t index = address - patch.module_base - patch.fragment->begin;
    windows[address] = patch.fragment->code.substr(index, replacement.size());
  }
  return windows;
}

void PatchedProcess::restore_code(int task_id, const InstalledPatch& patch) {
  for (const auto& [address, original] : list_original_bytes(patch))
    std::ignore = overwrite_task_memory(task_id, address, original);
}

void PatchedProcess::save_undo_log(int task_id) const {
  std::map<std::uint64_t, ByteView> windows;
  for (const InstalledPatch& patch : patches_) {
    if (patch.is_active) windows.merge(list_original_bytes(patch));
  }
  if (runtime_address_ != 0) write_undo_log(task_id, runtime_address_, windows);
}

void PatchedProcess::remove_everything(int task_id, BuildImages& images) {
  const ModuleMap modules = images.read_modules(task_id);
  for (const InstalledPatch& patch : std::exchange(patches_, {})) {
    const auto bases = list_module_bases(modules, patch.plan->get_module(), patch.fragment->begin);
    if (std::ranges::count(bases, patch.module_base) != 0) restore_code(task_id, patch);
  }
  runtime_address_ = 0;
}

AddressRange PatchedProcess::get_runtime_range() const {
  return {runtime_address_, runtime_address_ + kRuntimeBytes};
}

std::optional<std::uint64_t> PatchedProcess::find_trampoline_address(std::uint64_t address) const {
  // A trap that was raised just before its patch was removed arrives afterwards.
  // NOLINTNEXTLINE(modernize-loop-convert): clang-tidy 14 cannot parse std::views::reverse.
  for (auto patch = patches_.rbegin(); patch != patches_.rend(); ++patch) {
    const auto entry = patch->code->trampoline_addresses.find(address);
    if (entry != patch->code->trampoline_addresses.end()) return entry->second;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> PatchedProcess::find_original_address(std::uint64_t address) const {
  for (const InstalledPatch& patch : patches_) {
    const auto entry = patch.code->original_addresses.find(address);
    if (entry != patch.code->original_addresses.end()) return entry->second;
  }
  return std::nullopt;
}

}  // namespace tocsin
