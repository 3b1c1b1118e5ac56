#include "sandbox/windows/replay/program_skipper.h"

#include <climits>

namespace tocsin {
namespace {

// Of CreateProcessInternalW's tenth and eleventh arguments, from the stack pointer at its entry.
constexpr std::uint64_t kStartupInfoOffset = 0x50;
constexpr std::uint64_t kProcessInformationOffset = 0x58;

template <typename Value>
ByteView view_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

}  // namespace

Result<> ProgramSkipper::add_hooks(const LoadedModule& module) {
  if (!module.is_system_library || module.name != "kernelbase.dll") return {};
  const std::optional<std::uint32_t> offset = module.image->find_export("WriteFile");
  if (!offset) return make_error("{} does not export WriteFile", module.name);
  write_file_address_ = module.base + *offset;
  return breakpoints_.add_export_breakpoint(
      module, "GetExitCodeProcess", this,
      std::bind_front(&ProgramSkipper::handle_exit_code_query, this));
}

bool ProgramSkipper::skip_program(StoppedThread& thread) {
  using namespace std::string_literals;
  const std::uint64_t code_address = process_.add_constant(
      "\x48\x83\xec\x38"                      // sub rsp, 0x38
      "\x4c\x8d\x4c\x24\x28"                  // lea r9, [rsp + 0x28]
      "\x48\xc7\x44\x24\x20\x00\x00\x00\x00"  // mov qword [rsp + 0x20], 0
      "\x48\xb8"s +                           // mov rax, WriteFile
      Bytes(view_bytes(write_file_address_)) +
      "\x4d\x85\xc0\x74\x02"  // test r8, r8; jz +2
      "\xff\xd0"              // call rax
      "\xb8\x01\x00\x00\x00"  // mov eax, TRUE
      "\x48\x83\xc4\x38"      // add rsp, 0x38
      "\xc3"s);               // ret
  CONTEXT& registers = thread.registers;
  const PROCESS_INFORMATION information{create_signalled_handle(), create_signalled_handle()};
  const auto address = process_.read_word(registers.Rsp + kProcessInformationOffset);
  if (code_address == 0 || information.hProcess == nullptr || !address ||
      !process_.write_memory(*address, view_bytes(information)))
    return false;
  const std::size_t bit_index = std::min<std::size_t>(skipped_count_++, CHAR_BIT - 1);
  const DWORD exit_code = conditions_.helper_failure_mask >> bit_index & 1U;
  exit_codes_by_handle_[reinterpret_cast<std::uint64_t>(information.hProcess)] = exit_code;
  registers.R8 = exit_code == 0 ? conditions_.helper_output.size() : 0;
  if (registers.R8 != 0) {
    registers.Rcx = find_output_handle(thread);
    registers.Rdx = process_.add_constant(conditions_.helper_output);
  }
  registers.Rip = code_address;
  return true;
}

HANDLE ProgramSkipper::create_signalled_handle() const {
  const FileDescriptor event = adopt_handle(CreateEventW(nullptr, TRUE, TRUE, nullptr));
  HANDLE copy = nullptr;
  if (event.is_valid()) {
    DuplicateHandle(GetCurrentProcess(), to_handle(event), process_.get_handle(), &copy,
                    SYNCHRONIZE, FALSE, 0);
  }
  return copy;
}

std::uint64_t ProgramSkipper::find_output_handle(const StoppedThread& thread) const {
  const auto address = process_.read_word(thread.registers.Rsp + kStartupInfoOffset);
  const auto startup =
      decode_value<STARTUPINFOW>(process_.read_memory(address.value_or(0), sizeof(STARTUPINFOW)));
  return startup && (startup->dwFlags & STARTF_USESTDHANDLES) != 0
             ? reinterpret_cast<std::uint64_t>(startup->hStdOutput)
             : process_.read_standard_output_handle();
}

void ProgramSkipper::handle_exit_code_query(StoppedThread& thread) {
  const auto entry = exit_codes_by_handle_.find(thread.registers.Rcx);
  if (entry != exit_codes_by_handle_.end() &&
      process_.write_memory(thread.registers.Rdx, view_bytes(entry->second)))
    breakpoints_.skip_function(thread, TRUE);
}

}  // namespace tocsin
