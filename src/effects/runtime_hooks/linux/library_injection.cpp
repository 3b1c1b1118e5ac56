#include "effects/runtime_hooks/linux/library_injection.h"

#include <dlfcn.h>
#include <elf.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "platform/files.h"
#include "platform/linux/process/procfs.h"
#include "platform/linux/process/ptrace_step.h"

namespace tocsin {
namespace {

constexpr char kLibraryImage[] = {
#include "effects/hook_library.inc"
};

// The red zone of the interrupted function, and the argument text.
constexpr std::uint64_t kReservedStackBytes = 512;
constexpr std::size_t kMaxTableBytes = std::size_t{1} << 20;
// A runtime handles these, and the kernel ends a task that has blocked one that it raises.
constexpr std::uint64_t kFaultSignalMask = 1U << (SIGSEGV - 1) | 1U << (SIGBUS - 1) |
                                           1U << (SIGILL - 1) | 1U << (SIGFPE - 1) |
                                           1U << (SIGTRAP - 1) | 1U << (SIGSYS - 1);

template <typename Entry>
std::vector<Entry> read_table(int task_id, std::uint64_t address, std::size_t byte_count) {
  const Bytes content = read_task_memory(task_id, address, std::min(byte_count, kMaxTableBytes));
  std::vector<Entry> entries(content.size() / sizeof(Entry));
  content.copy(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(Entry));
  return entries;
}

// Reads the symbols from memory, because an upgrade may have replaced the file. In glibc, the
// string table follows the symbol table, and the loader has relocated the addresses of both.
std::map<std::string, std::uint64_t> find_libc_functions(int task_id) {
  const std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
  const auto libc = std::ranges::find_if(
      mappings, [](const MemoryMapping& mapping) { return mapping.path.ends_with("/libc.so.6"); });
  const auto header =
      libc == mappings.end() ? std::nullopt : read_task_value<Elf64_Ehdr>(task_id, libc->start);
  if (!header) return {};
  std::map<std::int64_t, std::uint64_t> tags;
  for (const auto& segment : read_table<Elf64_Phdr>(task_id, libc->start + header->e_phoff,
                                                    header->e_phnum * sizeof(Elf64_Phdr))) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (const auto& entry :
         read_table<Elf64_Dyn>(task_id, libc->start + segment.p_vaddr, segment.p_memsz))
      tags[entry.d_tag] = entry.d_un.d_val;
  }
  const Bytes names =
      read_task_memory(task_id, tags[DT_STRTAB], std::min(tags[DT_STRSZ], kMaxTableBytes));
  std::map<std::string, std::uint64_t> functions;
  for (const auto& symbol :
       read_table<Elf64_Sym>(task_id, tags[DT_SYMTAB], tags[DT_STRTAB] - tags[DT_SYMTAB])) {
    if (symbol.st_name >= names.size() || symbol.st_shndx == SHN_UNDEF) continue;
    const std::string_view name = &names[symbol.st_name];
    if (name == "close" || name == "dlopen" || name == "dlsym" || name == "memfd_create")
      functions.emplace(name, libc->start + symbol.st_value);
  }
  return functions;
}

}  // namespace

ByteView get_hook_library_image() { return {kLibraryImage, sizeof(kLibraryImage)}; }

Result<LibraryInjection> LibraryInjection::start_injection(int task_id, int process_id,
                                                           const Registers& registers,
                                                           hooks::HookType type) {
  constexpr std::size_t kFunctionCount = 4;
  LibraryInjection injection;
  injection.functions_ = find_libc_functions(task_id);
  if (injection.functions_.size() != kFunctionCount)
    return make_error("the runtime hooks need glibc 2.35 or later");
  injection.task_id_ = task_id;
  injection.process_id_ = process_id;
  injection.type_ = type;
  injection.saved_registers_ = registers;
  injection.saved_extended_state_ = read_extended_state(task_id);
  injection.saved_signal_mask_ = read_signal_mask(task_id);
  injection.stack_address_ = (registers.rsp - kReservedStackBytes) & ~std::uint64_t{15};
  write_signal_mask(task_id, ~kFaultSignalMask);
  injection.call_function(Step::FindLoaded, injection.functions_.at("dlsym"), 0,
                          injection.push_text(hooks::kInstallFunctionName));
  return injection;
}

bool LibraryInjection::handle_stop() {
  const std::optional<Registers> registers = read_registers(task_id_);
  if (!registers || registers->rsp != stack_address_ || registers->rip != saved_registers_.rip)
    return false;
  advance_step(registers->orig_rax);
  return true;
}

// The pending system call becomes a getpid, after which the function starts.
void LibraryInjection::call_function(Step step, std::uint64_t address, std::uint64_t first_argument,
                                     std::uint64_t second_argument) {
  const std::uint64_t return_address = saved_registers_.rip - kSyscallInstruction.size();
  Registers registers = saved_registers_;
  registers.orig_rax = SYS_getpid;
  registers.rip = address;
  registers.rsp = stack_address_ - sizeof(return_address);
  registers.rdi = first_argument;
  registers.rsi = second_argument;
  if (!write_task_memory(task_id_, registers.rsp,
                         {reinterpret_cast<const char*>(&return_address), sizeof(return_address)}))
    return restore_task(hooks::InstallResult::NotReady);
  step_ = step;
  write_registers(task_id_, registers);
}

std::uint64_t LibraryInjection::push_text(const std::string& text) const {
  return write_task_memory(task_id_, stack_address_, text + '\0') ? stack_address_ : 0;
}

void LibraryInjection::advance_step(std::uint64_t return_value) {
  switch (step_) {
    case Step::FindLoaded:
    case Step::FindEntry:
      if (return_value != 0)
        return call_function(Step::Install, return_value, static_cast<std::uint64_t>(type_));
      if (step_ == Step::FindEntry)
        return restore_task(make_error("dlopen cannot load the runtime hooks from /proc/self/fd"));
      return call_function(Step::CreateFile, functions_.at("memfd_create"),
                           push_text(hooks::kLibraryName), MFD_CLOEXEC);
    case Step::CreateFile: {
      descriptor_ = static_cast<int>(return_value);
      if (descriptor_ < 0)
        return restore_task(make_error("memfd_create fails for the runtime hooks"));
      const FileDescriptor file = duplicate_task_descriptor(task_id_, process_id_, descriptor_);
      std::ignore = write_all(file.get(), get_hook_library_image());
      // The loader remembers this path, so it must differ from one that the service may use.
      return call_function(Step::Load, functions_.at("dlopen"),
                           push_text(fmt::format("/proc/self/./fd/./{}", descriptor_)),
                           RTLD_NOW | RTLD_GLOBAL);
    }
    case Step::Load:
      return call_function(Step::CloseFile, functions_.at("close"), descriptor_);
    case Step::CloseFile:
      return call_function(Step::FindEntry, functions_.at("dlsym"), 0,
                           push_text(hooks::kInstallFunctionName));
    case Step::Install:
      return restore_task(static_cast<hooks::InstallResult>(return_value));
  }
}

void LibraryInjection::restore_task(Result<hooks::InstallResult> result) {
  std::ignore = write_extended_state(task_id_, saved_extended_state_);
  write_registers(task_id_, saved_registers_);
  write_signal_mask(task_id_, saved_signal_mask_);
  result_ = std::move(result);
}

}  // namespace tocsin
