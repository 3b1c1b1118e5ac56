#include "sandbox/windows/debug/breakpoints.h"

#include <algorithm>

#include "sandbox/instruction_decoding.h"

namespace tocsin {
namespace {

constexpr DWORD kTrapFlag = 0x100;

Bytes encode_absolute_jump(std::uint64_t target) {
  return Bytes("\xff\x25\0\0\0\0", 6)
      .append(reinterpret_cast<const char*>(&target), sizeof(target));
}

}  // namespace

Result<> Breakpoints::add_breakpoint(std::uint64_t address, const void* owner, Handler handler) {
  if (!breakpoints_.contains(address)) {
    // The loader or a security product may have changed the code since it was read from the file.
    const Bytes code = process_.read_memory(address, ZYDIS_MAX_INSTRUCTION_LENGTH);
    const std::optional<DecodedInstruction> decoded = decode_instruction_bytes(code);
    if (!decoded)
      return make_error("no instruction starts at {}",
                        to_string(process_.to_code_address(address)));
    const ZydisDecodedInstruction& instruction = decoded->instruction;
    Breakpoint& breakpoint = breakpoints_[address] = {code.substr(0, instruction.length)};
    if ((instruction.attributes & ZYDIS_ATTRIB_IS_RELATIVE) == 0 &&
        instruction.mnemonic != ZYDIS_MNEMONIC_CALL) {
      breakpoint.copy_address = process_.add_constant(
          breakpoint.instruction + encode_absolute_jump(address + instruction.length));
    }
  }
  breakpoints_[address].handlers.emplace_back(owner, std::move(handler));
  if (!write_first_byte(address))
    return make_win32_error("cannot set a breakpoint at {}",
                            to_string(process_.to_code_address(address)));
  return {};
}

Result<> Breakpoints::add_export_breakpoint(const LoadedModule& module, std::string_view name,
                                            const void* owner, Handler handler) {
  const std::optional<std::uint32_t> offset = module.image->find_export(name);
  if (!offset) return make_error("{} does not export {}", module.name, name);
  return add_breakpoint(module.base + *offset, owner, std::move(handler));
}

void Breakpoints::remove_breakpoints(const void* owner) {
  for (auto& [address, breakpoint] : breakpoints_) {
    if (std::erase_if(breakpoint.handlers,
                      [&](const auto& entry) { return entry.first == owner; }) > 0)
      write_first_byte(address);
  }
}

void Breakpoints::forget_module(const LoadedModule& module) {
  breakpoints_.erase(breakpoints_.lower_bound(module.base),
                     breakpoints_.lower_bound(module.base + module.image->get_size_bytes()));
}

bool Breakpoints::handle_hit(StoppedThread& thread, std::uint64_t address) {
  const auto entry = breakpoints_.find(address);
  if (entry == breakpoints_.end()) return false;
  Breakpoint& breakpoint = entry->second;
  thread.registers.Rip = address;
  for (const auto& [owner, handler] : breakpoint.handlers) {
    handler(thread);
    if (thread.registers.Rip != address) return true;
  }
  for (const void* owner : std::exchange(expired_owners_, {})) remove_breakpoints(owner);
  if (breakpoint.copy_address != 0) {
    thread.registers.Rip = breakpoint.copy_address;
    return true;
  }
  thread.registers.EFlags |= kTrapFlag;
  steps_[thread.id] = address;
  ++breakpoint.stepping_thread_count;
  update_suspensions();
  write_first_byte(address);
  return true;
}

bool Breakpoints::finish_step(DWORD thread_id) {
  const auto step = steps_.extract(thread_id);
  if (!step) return false;
  if (const auto entry = breakpoints_.find(step.mapped()); entry != breakpoints_.end()) {
    --entry->second.stepping_thread_count;
    write_first_byte(entry->first);
  }
  update_suspensions();
  return true;
}

// Running a real `ret` keeps a hardware shadow stack consistent.
void Breakpoints::skip_function(StoppedThread& thread, std::uint64_t value) {
  thread.registers.Rax = value;
  thread.registers.Rip = process_.add_constant("\xc3");
}

void Breakpoints::suspend_before_hit(StoppedThread& thread) {
  thread.registers.Rip = process_.add_constant(encode_absolute_jump(thread.registers.Rip));
  SuspendThread(process_.get_threads().at(thread.id).handle);
}

bool Breakpoints::write_first_byte(std::uint64_t address) const {
  const Breakpoint& breakpoint = breakpoints_.at(address);
  const bool is_armed = !breakpoint.handlers.empty() && breakpoint.stepping_thread_count == 0;
  return process_.write_memory(address, is_armed ? "\xcc" : breakpoint.instruction.substr(0, 1));
}

void Breakpoints::update_suspensions() {
  for (const auto& [id, thread] : process_.get_threads()) {
    const bool must_wait = !steps_.empty() && !steps_.contains(id);
    if (!must_wait && std::erase(suspended_thread_ids_, id) > 0) ResumeThread(thread.handle);
    if (!must_wait || std::ranges::count(suspended_thread_ids_, id) > 0) continue;
    SuspendThread(thread.handle);
    suspended_thread_ids_.push_back(id);
  }
  if (steps_.empty()) suspended_thread_ids_.clear();
}

}  // namespace tocsin
