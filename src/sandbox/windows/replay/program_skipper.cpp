#include "sandbox/windows/replay/program_skipper.h"

#include <winternl.h>

#include <array>
#include <climits>

#include "call_policy/cmd_lexer.h"

namespace tocsin {
namespace {

// Of CreateProcessInternalW's tenth and eleventh arguments, from the stack pointer at its entry.
constexpr std::uint64_t kStartupInfoOffset = 0x50;
constexpr std::uint64_t kProcessInformationOffset = 0x58;
constexpr DWORD kSubstituteId = 0x7ffffffc;  // Of a skipped program's process and thread.
constexpr std::size_t kMinClientPathBytes = 8;
constexpr ByteView kPendingOutput = "1\n";
constexpr Duration kWriteTimeout = std::chrono::seconds(1);

// A function that returns `result` if the register `argument` holds a skipped program's handle.
struct HandleFunction {
  std::string_view module_name;
  std::string_view name;
  std::uint64_t result;
  DWORD64 CONTEXT::*argument = &CONTEXT::Rcx;
};

constexpr auto kHandleFunctions = std::to_array<HandleFunction>({
    {"kernelbase.dll", "ResumeThread", 1},
    {"kernelbase.dll", "GetProcessId", kSubstituteId},
    {"kernelbase.dll", "GetThreadId", kSubstituteId},
    {"kernelbase.dll", "SetPriorityClass", TRUE},
    {"kernelbase.dll", "SetThreadPriority", TRUE},
    {"kernelbase.dll", "TerminateProcess", TRUE},
    {"ntdll.dll", "NtAssignProcessToJobObject", 0, &CONTEXT::Rdx},
});

ACCESS_MASK query_granted_access(const FileDescriptor& handle) {
  PUBLIC_OBJECT_BASIC_INFORMATION information{};
  if (handle.is_valid()) {
    NtQueryObject(to_handle(handle), ObjectBasicInformation, &information, sizeof(information),
                  nullptr);
  }
  return information.GrantedAccess;
}

bool is_named_by_input(const std::string& path, ByteView input) {
  if (is_cmd_interpreter(path)) return false;
  const ByteView text = ByteView(path).substr(0, MAX_PATH);
  for (std::size_t offset = 0; offset + kMinClientPathBytes <= text.size(); ++offset) {
    if (input.find(text.substr(offset, kMinClientPathBytes)) != ByteView::npos) return true;
  }
  return false;
}

template <typename Value>
ByteView view_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

}  // namespace

Result<> ProgramSkipper::add_hooks(const LoadedModule& module) {
  if (!module.is_system_library) return {};
  for (const HandleFunction& function : kHandleFunctions) {
    if (function.module_name != module.name) continue;
    const auto handle_call = [this, function](StoppedThread& thread) {
      if (is_substitute_handle(thread.registers.*function.argument))
        breakpoints_.skip_function(thread, function.result);
    };
    TOCSIN_RETURN_IF_ERROR(
        breakpoints_.add_export_breakpoint(module, function.name, this, handle_call));
  }
  // Wine's kernel32.dll has a GetExitCodeProcess that does not call kernelbase.dll.
  if (module.name == "kernel32.dll") {
    std::ignore = breakpoints_.add_export_breakpoint(
        module, "GetExitCodeProcess", this,
        std::bind_front(&ProgramSkipper::handle_exit_code_query, this));
  }
  if (module.name != "kernelbase.dll") return {};
  const std::optional<std::uint32_t> offset = module.image->find_export("WriteFile");
  if (!offset) return make_error("{} does not export WriteFile", module.name);
  write_file_address_ = module.base + *offset;
  return breakpoints_.add_export_breakpoint(
      module, "GetExitCodeProcess", this,
      std::bind_front(&ProgramSkipper::handle_exit_code_query, this));
}

void ProgramSkipper::set_conditions(ReplayConditions conditions, Bytes input) {
  conditions_ = std::move(conditions);
  input_ = std::move(input);
}

std::uint64_t ProgramSkipper::add_write_code() {
  using namespace std::string_literals;
  return process_.add_constant(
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
}

bool ProgramSkipper::skip_program(const std::string& path, StoppedThread& thread) {
  const std::size_t bit_index = std::min<std::size_t>(skipped_count_++, CHAR_BIT - 1);
  const DWORD exit_code = conditions_.helper_failure_mask >> bit_index & 1U;
  if (exit_code != 0 && is_named_by_input(path, input_)) return false;
  const std::uint64_t code_address = add_write_code();
  CONTEXT& registers = thread.registers;
  const PROCESS_INFORMATION information{create_signalled_handle(), create_signalled_handle(),
                                        kSubstituteId, kSubstituteId};
  const auto address = process_.read_word(registers.Rsp + kProcessInformationOffset);
  if (code_address == 0 || information.hProcess == nullptr || !address ||
      !process_.write_memory(*address, view_bytes(information)))
    return false;
  for (HANDLE handle : {information.hProcess, information.hThread})
    exit_codes_by_handle_[reinterpret_cast<std::uint64_t>(handle)] = exit_code;
  const std::uint64_t output_handle = find_output_handle(thread);
  registers.R8 = exit_code == 0 ? conditions_.helper_output.size() : 0;
  if (registers.R8 != 0) {
    registers.Rcx = output_handle;
    registers.Rdx = process_.add_constant(conditions_.helper_output);
  } else if (const ACCESS_MASK access = query_pipe_access(output_handle);
             access != 0 && (access & FILE_READ_DATA) == 0) {  // A socket is also readable.
    pending_pipes_[output_handle] = access;
  }
  registers.Rip = code_address;
  return true;
}

// A thread of the replica writes, because a write to a full pipe blocks.
bool ProgramSkipper::write_pending_output() {
  using namespace std::string_literals;
  if (writer_thread_.is_valid()) {
    if (WaitForSingleObject(to_handle(writer_thread_), 0) != WAIT_TIMEOUT ||
        get_current_time() > writer_deadline_)
      writer_thread_ = {};
    return true;
  }
  while (!pending_pipes_.empty() && !writer_thread_.is_valid()) {
    const auto pipe = pending_pipes_.extract(pending_pipes_.begin());
    if (query_pipe_access(pipe.key()) != pipe.mapped()) continue;
    Bytes code =
        "\x48\xba"s.append(view_bytes(process_.add_constant(Bytes(kPendingOutput))));  // mov rdx
    code.append("\x49\xb8").append(view_bytes(kPendingOutput.size()));                 // mov r8
    code.append("\x48\xb8").append(view_bytes(add_write_code()));                      // mov rax
    code.append("\xff\xe0");                                                           // jmp rax
    const std::uint64_t code_address = process_.add_constant(code);
    if (code_address == 0) break;
    writer_thread_ = adopt_handle(CreateRemoteThread(
        process_.get_handle(), nullptr, 0, reinterpret_cast<LPTHREAD_START_ROUTINE>(code_address),
        reinterpret_cast<void*>(pipe.key()), 0, nullptr));
    writer_deadline_ = get_current_time() + kWriteTimeout;
  }
  return writer_thread_.is_valid();
}

FileDescriptor ProgramSkipper::copy_handle(std::uint64_t handle) const {
  HANDLE copy = nullptr;
  DuplicateHandle(process_.get_handle(), reinterpret_cast<HANDLE>(handle), GetCurrentProcess(),
                  &copy, 0, FALSE, DUPLICATE_SAME_ACCESS);
  return adopt_handle(copy);
}

ACCESS_MASK ProgramSkipper::query_pipe_access(std::uint64_t handle) const {
  const FileDescriptor copy = copy_handle(handle);
  return copy.is_valid() && GetFileType(to_handle(copy)) == FILE_TYPE_PIPE
             ? query_granted_access(copy)
             : 0;
}

// The value of a closed substitute may since have been reused for a real thread.
bool ProgramSkipper::is_substitute_handle(std::uint64_t handle) const {
  return exit_codes_by_handle_.contains(handle) &&
         query_granted_access(copy_handle(handle)) == SYNCHRONIZE;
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
  const std::uint64_t handle = thread.registers.Rcx;
  if (is_substitute_handle(handle) &&
      process_.write_memory(thread.registers.Rdx, view_bytes(exit_codes_by_handle_.at(handle))))
    breakpoints_.skip_function(thread, TRUE);
}

}  // namespace tocsin
