#include "observer/linux/call_traps.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "observer/linux/exec_breakpoints.h"
#include "platform/files.h"
#include "platform/linux/process/ptrace_injection.h"
#include "platform/linux/process/watched_calls.h"
#include "sandbox/pages.h"

namespace tocsin {
namespace {

using namespace std::string_literals;

// A block of stubs has this layout:
//   0   kMagic, and the number of stubs
//   32  the trap for writes, and at 48 that for mappings: int3 or nop, and kTrapEnd
//   64  the tests of the call, and at 496 the trap for an execve
//   512 the stubs: the moved instructions, lea r11 to the `syscall`, a jump to the tests, and in
//       the last byte the length of the moved instructions
// `syscall` overwrites r11, so no code needs its value.
constexpr ByteView kMagic = "tocsin-call-traps-2";
constexpr std::uint64_t kCountOffset = 24;
constexpr std::uint64_t kWriteTrapOffset = 32;
constexpr std::uint64_t kMappingTrapOffset = 48;
constexpr std::uint64_t kTestsOffset = 64;
constexpr std::uint64_t kExecTrapOffset = 496;
constexpr std::uint64_t kStubsOffset = 512;
constexpr std::uint64_t kStubBytes = 32;
constexpr std::uint64_t kMaxBlockBytes = 1 << 20;

constexpr ByteView kJumpToCall = "\x41\xff\xe3";  // jmp r11
constexpr ByteView kTrapEnd = "\x41\xff\xe3tocsin-trap";
constexpr ByteView kLoadCallAddress = "\x4c\x8d\x1d";  // lea r11, [rip + ...]
constexpr ByteView kJump = "\xe9";
constexpr std::uint64_t kMaxDistance = std::uint64_t{7} << 28;
constexpr std::uint64_t kLowestAddress = 1 << 20;
constexpr std::size_t kMaxCachedMappingCount = 4096;

Bytes encode_word(std::uint64_t value) { return {reinterpret_cast<const char*>(&value), 4}; }

std::int32_t decode_word(ByteView bytes) {
  std::int32_t value = 0;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

// `code` starts at `base`.
void append_relative(Bytes& code, std::uint64_t base, ByteView opcode, std::uint64_t target) {
  code += opcode;
  code += encode_word(target - (base + code.size() + 4));
}

Bytes make_block(std::uint64_t address, std::uint64_t code_address,
                 const std::vector<CallSite>& sites) {
  Bytes block(kMagic);
  block.resize(kCountOffset);
  block += encode_word(sites.size());
  for (const std::uint64_t offset : {kWriteTrapOffset, kMappingTrapOffset}) {
    block.resize(offset);
    block.append("\x90").append(kTrapEnd);
  }
  block.resize(kTestsOffset);
  for (const WriteCall& call : kWriteCalls) {
    block += '\x3d' + encode_word(call.number);  // cmp eax
    if (call.flags_index >= 0) {
      // jne over the next two instructions, and test esi or edx
      block += (call.flags_index == 1 ? "\x75\x0c\xf7\xc6"s : "\x75\x0c\xf7\xc2"s);
      block += encode_word(kWriteFlags);
    }
    append_relative(block, 0, call.flags_index >= 0 ? "\x0f\x85" : "\x0f\x84", kWriteTrapOffset);
  }
  for (const std::uint64_t number : {SYS_execve, SYS_execveat}) {
    block += '\x3d' + encode_word(number);
    append_relative(block, 0, "\x0f\x84", kExecTrapOffset);
  }
  // cmp eax; jne done; test dl, PROT_EXEC; jz done; test r10b, MAP_ANONYMOUS; jz trap
  block += '\x3d' + encode_word(SYS_mmap) + "\x75\x0f\xf6\xc2\x04\x74\x0a\x41\xf6\xc2\x20";
  append_relative(block, 0, "\x0f\x84", kMappingTrapOffset);
  block += kJumpToCall;
  block.resize(kExecTrapOffset);
  block.append("\x90").append(kTrapEnd);
  block.resize(kStubsOffset);
  for (const auto& [offset, instructions] : sites) {
    const std::size_t end = block.size() + kStubBytes;
    block += instructions;
    append_relative(block, address, kLoadCallAddress, code_address + offset + instructions.size());
    append_relative(block, 0, kJump, kTestsOffset);
    block.resize(end);
    block.back() = static_cast<char>(instructions.size());
  }
  return block;
}

struct Stub {
  std::uint64_t address = 0;
  std::uint64_t site_address = 0;
  Bytes instructions;

  [[nodiscard]] Bytes make_jump() const {
    Bytes jump;
    append_relative(jump, site_address, kJump, address);
    return jump;
  }
};

std::optional<Stub> parse_stub(std::uint64_t address, ByteView bytes) {
  if (bytes.size() < kStubBytes) return std::nullopt;
  const auto length = static_cast<std::uint8_t>(bytes[kStubBytes - 1]);
  const std::size_t end = length + kLoadCallAddress.size() + 4;
  if (length < kJumpBytes || end >= kStubBytes ||
      !bytes.substr(length).starts_with(kLoadCallAddress))
    return std::nullopt;
  return Stub{address, address + end + decode_word(bytes.substr(end - 4)) - length,
              Bytes(bytes.substr(0, length))};
}

// The kernel merges adjacent blocks into one mapping.
std::vector<std::uint64_t> list_blocks(int task_id, const std::vector<MemoryMapping>& mappings) {
  std::vector<std::uint64_t> addresses;
  for (const MemoryMapping& mapping : mappings) {
    if (!mapping.is_executable || mapping.is_writable || !mapping.path.empty() ||
        mapping.end - mapping.start > kMaxBlockBytes)
      continue;
    for (std::uint64_t address = mapping.start; address < mapping.end; address += kPageSize) {
      if (read_task_memory(task_id, address, kMagic.size()) == kMagic) addresses.push_back(address);
    }
  }
  return addresses;
}

// Returns the stubs whose sites now have their jump. A library may have been unmapped since.
std::vector<std::uint64_t> update_block(int task_id, std::uint64_t address, TrappedCalls calls) {
  for (const auto& [offset, is_enabled] : {std::pair{kWriteTrapOffset, calls.has_writes},
                                           {kMappingTrapOffset, calls.has_code_mappings},
                                           {kExecTrapOffset, calls.has_execs}})
    std::ignore = overwrite_task_memory(task_id, address + offset, is_enabled ? "\xcc" : "\x90");
  const auto count = read_task_value<std::uint16_t>(task_id, address + kCountOffset).value_or(0);
  const Bytes stubs = read_task_memory(task_id, address + kStubsOffset, count * kStubBytes);
  std::vector<std::uint64_t> site_addresses;
  for (std::size_t offset = 0; offset < stubs.size(); offset += kStubBytes) {
    const auto stub = parse_stub(address + kStubsOffset + offset, ByteView(stubs).substr(offset));
    if (!stub) continue;
    const Bytes original = stub->instructions + Bytes(kSyscallInstruction);
    const Bytes patched = stub->make_jump() + original.substr(kJumpBytes);
    const Bytes current = read_task_memory(task_id, stub->site_address, original.size());
    const Bytes& expected = calls.empty() ? original : patched;
    if (current == expected ||
        ((current == original || current == patched) &&
         overwrite_task_memory(task_id, stub->site_address, expected.substr(0, kJumpBytes))))
      site_addresses.push_back(stub->site_address);
  }
  return site_addresses;
}

// Returns the free address that is nearest to `code`, or 0. The heap and the stack grow.
std::uint64_t find_free_address(const std::vector<MemoryMapping>& mappings,
                                const MemoryMapping& code, std::uint64_t size) {
  const auto measure_distance = [&](std::uint64_t address) {
    return std::max(address + size, code.end) - std::min(address, code.start);
  };
  std::optional<std::uint64_t> best;
  const MemoryMapping lowest{.end = kLowestAddress, .path = "[heap]"};
  const MemoryMapping* below = &lowest;
  for (const MemoryMapping& above : mappings) {
    const bool is_large = above.start >= below->end + size && above.start < kMappableEnd;
    for (const std::uint64_t address : {above.path == "[stack]" ? 0 : above.start - size,
                                        below->path == "[heap]" ? 0 : below->end}) {
      if (is_large && address != 0 &&
          (!best || measure_distance(address) < measure_distance(*best)))
        best = address;
    }
    below = &above;
  }
  return best && measure_distance(*best) < kMaxDistance ? *best : 0;
}

Result<std::uint64_t> add_block(int task_id, const MemoryMapping& code,
                                const std::vector<CallSite>& sites) {
  const std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
  const std::uint64_t size = round_up_to_page(kStubsOffset + sites.size() * kStubBytes);
  const std::uint64_t address = find_free_address(mappings, code, size);
  const SystemCall call{SYS_mmap,
                        {address, size, PROT_READ | PROT_EXEC,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, UINT64_MAX, 0}};
  if (address == 0 ||
      std::cmp_not_equal(
          SyscallInjector(task_id, find_syscall_instruction(task_id, mappings)).run_syscall(call),
          address) ||
      !overwrite_task_memory(task_id, address, make_block(address, code.start, sites)))
    return make_error("cannot map the call traps of module={} in task_id={}",
                      escape_bytes(code.path), task_id);
  return address;
}

}  // namespace

const std::vector<CallSite>& CallTraps::get_sites(int task_id, const MemoryMapping& code) {
  if (sites_by_mapping_.size() == kMaxCachedMappingCount) sites_by_mapping_.clear();
  const std::uint64_t size = code.end - code.start;
  const auto change_time_ns = static_cast<std::uint64_t>(
      read_file_metadata(fmt::format("/proc/{}/map_files/{:x}-{:x}", task_id, code.start, code.end))
          .change_time_ns);
  const std::array key = {code.device, code.inode, change_time_ns, code.file_offset, size};
  if (!sites_by_mapping_.contains(key)) {
    static const std::vector<CallSite> no_sites;
    const Bytes content = read_task_memory(task_id, code.start, size);
    if (content.empty()) return no_sites;  // The task has ended.
    sites_by_mapping_[key] = find_call_sites(content);
  }
  return sites_by_mapping_.at(key);
}

Result<> CallTraps::update_process(int task_id, TrappedCalls calls) {
  const std::vector<MemoryMapping> mappings = read_memory_mappings(task_id);
  std::vector<std::uint64_t> site_addresses;
  for (const std::uint64_t address : list_blocks(task_id, mappings))
    std::ranges::copy(update_block(task_id, address, calls), std::back_inserter(site_addresses));
  for (const MemoryMapping& code : mappings) {
    const auto is_inside = [&](std::uint64_t address) {
      return address >= code.start && address < code.end;
    };
    if (calls.empty() || !code.is_executable || code.inode == 0 || code.is_shared ||
        std::ranges::any_of(site_addresses, is_inside) ||
        (!calls.has_effects() && !makes_exec_calls(task_id, mappings, code)))
      continue;
    const std::vector<CallSite>& sites = get_sites(task_id, code);
    if (sites.empty()) continue;
    TOCSIN_ASSIGN_OR_RETURN(address, add_block(task_id, code, sites));
    update_block(task_id, address, calls);
  }
  return {};
}

void CallTraps::update_task(int task_id) {
  std::optional<Registers> registers = read_registers(task_id);
  for (std::uint64_t distance = 1; registers && distance < kJumpBytes; ++distance) {
    const std::uint64_t site_address = registers->rip - distance;
    const Bytes jump = read_task_memory(task_id, site_address, kJumpBytes);
    if (jump.size() != kJumpBytes || !jump.starts_with(kJump)) continue;
    const std::uint64_t address = site_address + kJumpBytes + decode_word(jump.substr(1));
    const auto stub = parse_stub(address, read_task_memory(task_id, address, kStubBytes));
    if (!stub || stub->site_address != site_address) continue;
    registers->rip = address + distance;
    return write_registers(task_id, *registers);
  }
}

bool CallTraps::enter_trapped_call(const TaskEvent& event) {
  const std::optional<Registers> registers = read_breakpoint_registers(event);
  if (!registers || read_task_memory(event.task_id, registers->rip, kTrapEnd.size()) != kTrapEnd)
    return false;
  enter_call(event.task_id, *registers, registers->rax,
             registers->r11 + kSyscallInstruction.size());
  return true;
}

}  // namespace tocsin
