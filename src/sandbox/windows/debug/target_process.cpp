#include "sandbox/windows/debug/target_process.h"

#include <winternl.h>

#include <algorithm>

#include "platform/windows/io/open_file.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

constexpr std::size_t kConstantRegionBytes = 65536;
// A code location is printable ASCII of at most 512 bytes, and an escaped byte takes 4.
constexpr std::size_t kMaxEscapedNameBytes = 96;

std::string to_lower_case(std::wstring text) {
  CharLowerBuffW(text.data(), static_cast<DWORD>(text.size()));
  return to_utf8(text);
}

}  // namespace

bool is_system_path(const Path& path) {
  std::wstring directory(MAX_PATH, L'\0');
  directory.resize(GetSystemWindowsDirectoryW(directory.data(), MAX_PATH));
  const std::string name = to_lower_case(path.native());
  return name.starts_with(to_lower_case(directory + LR"(\system32\)")) ||
         name.starts_with(to_lower_case(directory + LR"(\winsxs\)"));
}

BranchRegisters to_branch_registers(const CONTEXT& registers) {
  BranchRegisters result{.rip = registers.Rip};
  std::memcpy(result.general.data(), &registers.Rax, sizeof(result.general));
  return result;
}

const LoadedModule* TargetProcess::find_module(std::uint64_t address) const {
  const auto next = modules_.upper_bound(address);
  if (next == modules_.begin()) return nullptr;
  const LoadedModule& module = std::prev(next)->second;
  return address - module.base < module.image->get_size_bytes() ? &module : nullptr;
}

const LoadedModule* TargetProcess::find_module(std::string_view name) const {
  for (const auto& [base, module] : modules_) {
    if (module.name == name) return &module;
  }
  return nullptr;
}

CodeAddress TargetProcess::to_code_address(std::uint64_t address) const {
  const LoadedModule* module = find_module(address);
  return module == nullptr ? CodeAddress() : CodeAddress{module->name, address - module->base};
}

Bytes TargetProcess::read_memory(std::uint64_t address, std::size_t length) const {
  Bytes data(length, '\0');
  const auto read_range = [&](std::size_t offset, std::size_t count) {
    return ReadProcessMemory(get_handle(), reinterpret_cast<void*>(address + offset), &data[offset],
                             count, nullptr);
  };
  if (read_range(0, length)) return data;
  std::size_t offset = 0;
  for (std::size_t count = kPageSize - address % kPageSize;
       offset + count < length && read_range(offset, count); count = kPageSize) {
    offset += count;
  }
  return data.substr(0, offset);
}

std::optional<std::uint64_t> TargetProcess::read_word(std::uint64_t address) const {
  return decode_value<std::uint64_t>(read_memory(address, sizeof(std::uint64_t)));
}

std::wstring TargetProcess::read_wide_string(std::uint64_t address) const {
  constexpr std::size_t kMaxLength = 32768;
  std::wstring text;
  for (const std::size_t length : {std::size_t{1024}, kMaxLength}) {
    const Bytes data = read_memory(address, length * sizeof(wchar_t));
    text.assign(data.size() / sizeof(wchar_t), L'\0');
    std::memcpy(text.data(), data.data(), text.size() * sizeof(wchar_t));
    text.resize(std::wcslen(text.c_str()));
    if (text.size() < length) break;
  }
  return text;
}

MemoryReader TargetProcess::make_memory_reader() const {
  return std::bind_front(&TargetProcess::read_memory, this);
}

// WriteProcessMemory lifts the protection of code for the duration of the write.
bool TargetProcess::write_memory(std::uint64_t address, ByteView data) const {
  void* destination = reinterpret_cast<void*>(address);
  return WriteProcessMemory(get_handle(), destination, data.data(), data.size(), nullptr) &&
         FlushInstructionCache(get_handle(), destination, data.size());
}

bool TargetProcess::is_executable(std::uint64_t address) const {
  if (const LoadedModule* module = find_module(address))
    return module->image->is_executable(address - module->base);
  constexpr DWORD kExecutable =
      PAGE_EXECUTE | PAGE_EXECUTE_READ | PAGE_EXECUTE_READWRITE | PAGE_EXECUTE_WRITECOPY;
  MEMORY_BASIC_INFORMATION region{};
  VirtualQueryEx(get_handle(), reinterpret_cast<void*>(address), &region, sizeof(region));
  return region.State == MEM_COMMIT && (region.Protect & kExecutable) != 0;
}

std::uint64_t TargetProcess::read_process_parameter(std::uint64_t offset) const {
  PROCESS_BASIC_INFORMATION information{};
  NtQueryInformationProcess(get_handle(), ProcessBasicInformation, &information,
                            sizeof(information), nullptr);
  const auto parameters = read_word(reinterpret_cast<std::uint64_t>(information.PebBaseAddress) +
                                    offsetof(PEB, ProcessParameters));
  return read_word(parameters.value_or(0) + offset).value_or(0);
}

std::uint64_t TargetProcess::read_standard_output_handle() const {
  constexpr std::uint64_t kStandardOutputOffset = 0x28;
  return read_process_parameter(kStandardOutputOffset);
}

Path TargetProcess::read_working_directory() const {
  constexpr std::uint64_t kDirectoryTextOffset = 0x40;
  // The round trip replaces unpaired surrogates, for which a Path throws.
  return to_utf16(to_utf8(read_wide_string(read_process_parameter(kDirectoryTextOffset))));
}

std::wstring TargetProcess::read_command_line() const {
  return read_wide_string(
      read_process_parameter(offsetof(RTL_USER_PROCESS_PARAMETERS, CommandLine.Buffer)));
}

std::vector<std::string> TargetProcess::read_environment() const {
  constexpr std::uint64_t kEnvironmentOffset = 0x80;
  std::vector<std::string> environment;
  for (std::uint64_t address = read_process_parameter(kEnvironmentOffset);;) {
    const std::wstring variable = read_wide_string(address);
    if (variable.empty()) return environment;
    environment.push_back(to_utf8(variable));
    address += (variable.size() + 1) * sizeof(wchar_t);
  }
}

std::uint64_t TargetProcess::add_constant(const Bytes& data) {
  if (const auto entry = constants_.find(data); entry != constants_.end()) return entry->second;
  const std::size_t aligned_bytes = (data.size() + 15) / 16 * 16;
  if (free_constant_bytes_ < aligned_bytes) {
    next_constant_address_ = reinterpret_cast<std::uint64_t>(VirtualAllocEx(
        get_handle(), nullptr, kConstantRegionBytes, MEM_COMMIT | MEM_RESERVE, PAGE_EXECUTE_READ));
    free_constant_bytes_ = next_constant_address_ == 0 ? 0 : kConstantRegionBytes;
  }
  if (free_constant_bytes_ < aligned_bytes || !write_memory(next_constant_address_, data)) return 0;
  free_constant_bytes_ -= aligned_bytes;
  return constants_[data] =
             std::exchange(next_constant_address_, next_constant_address_ + aligned_bytes);
}

void TargetProcess::kill_process() const {
  TerminateProcess(get_handle(), ERROR_PROCESS_ABORTED);
  if (launched_.job.is_valid()) TerminateJobObject(to_handle(launched_.job), ERROR_PROCESS_ABORTED);
}

const LoadedModule* TargetProcess::add_module(const FileDescriptor& file, std::uint64_t base) {
  Result<std::shared_ptr<const PeImage>> image = PeImage::open(file);
  if (!image) return nullptr;
  const Path path = get_final_path(file);
  std::string name = to_lower_case(path.filename().native());
  if (!is_printable_ascii(name)) name = escape_bytes(name, kMaxEscapedNameBytes);
  // Wine keeps its system libraries elsewhere, all in one directory.
  const LoadedModule* ntdll = find_module("ntdll.dll");
  const bool is_system_library =
      is_system_path(path) ||
      (ntdll == nullptr ? name == "ntdll.dll"
                        : Path(ntdll->path).parent_path() == path.parent_path());
  return &(modules_[base] = {base, path.string(), std::move(name), is_system_library,
                             std::move(*image)});
}

const TargetThread& TargetProcess::add_thread(DWORD thread_id, HANDLE handle) {
  CONTEXT registers{.ContextFlags = CONTEXT_CONTROL};
  GetThreadContext(handle, &registers);
  return threads_[thread_id] = {handle, registers.Rsp, next_thread_serial_number_++};
}

}  // namespace tocsin
