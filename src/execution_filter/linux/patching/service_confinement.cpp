#include "execution_filter/linux/patching/service_confinement.h"

#include <linux/audit.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>

#include "platform/linux/process/procfs.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxProgramCount = 256;

int count_seccomp_filters(int task_id) { return read_status_number(task_id, "Seccomp_filters"); }

std::optional<std::uint32_t> apply_operation(unsigned code, std::uint32_t left,
                                             std::uint32_t right) {
  // clang-format off
  switch (BPF_CLASS(code) | BPF_OP(code)) {
    case BPF_ALU | BPF_ADD: return left + right;
    case BPF_ALU | BPF_SUB: return left - right;
    case BPF_ALU | BPF_MUL: return left * right;
    case BPF_ALU | BPF_DIV: return right == 0 ? std::nullopt : std::optional(left / right);
    case BPF_ALU | BPF_AND: case BPF_JMP | BPF_JSET: return left & right;
    case BPF_ALU | BPF_OR: return left | right;
    case BPF_ALU | BPF_XOR: return left ^ right;
    case BPF_ALU | BPF_LSH: return left << (right % 32);
    case BPF_ALU | BPF_RSH: return left >> (right % 32);
    case BPF_ALU | BPF_NEG: return -left;
    case BPF_JMP | BPF_JEQ: return left == right;
    case BPF_JMP | BPF_JGT: return left > right;
    case BPF_JMP | BPF_JGE: return left >= right;
    default: return std::nullopt;
  }
  // clang-format on
}

using ScratchMemory = std::array<std::uint32_t, BPF_MEMWORDS>;

std::optional<std::uint32_t> load_word(const sock_filter& instruction, const seccomp_data& call,
                                       const ScratchMemory& memory) {
  const unsigned mode = BPF_MODE(instruction.code);
  if (mode == BPF_IMM) return instruction.k;
  if (mode == BPF_LEN) return sizeof(call);
  if (mode == BPF_MEM && instruction.k < memory.size()) return memory[instruction.k];
  if (mode != BPF_ABS || instruction.k >= sizeof(call)) return std::nullopt;
  return std::bit_cast<std::array<std::uint32_t, sizeof(call) / 4>>(call)[instruction.k / 4];
}

}  // namespace

std::uint32_t evaluate_seccomp_filter(ByteView program, const seccomp_data& call) {
  std::uint32_t accumulator = 0;
  std::uint32_t index_register = 0;
  ScratchMemory memory{};
  for (std::size_t index = 0; index < program.size() / sizeof(sock_filter); ++index) {
    sock_filter instruction{};
    std::memcpy(&instruction, &program[index * sizeof(instruction)], sizeof(instruction));
    const unsigned code = instruction.code;
    const unsigned kind = BPF_CLASS(code);
    if (kind == BPF_RET) return BPF_RVAL(code) == BPF_A ? accumulator : instruction.k;
    const std::uint32_t operand = BPF_SRC(code) == BPF_X ? index_register : instruction.k;
    const auto value = kind == BPF_LD || kind == BPF_LDX
                           ? load_word(instruction, call, memory)
                           : apply_operation(code, accumulator, operand);
    if (code == (BPF_JMP | BPF_JA)) {
      index += instruction.k;
    } else if (code == (BPF_MISC | BPF_TAX)) {
      index_register = accumulator;
    } else if (code == (BPF_MISC | BPF_TXA)) {
      accumulator = index_register;
    } else if ((kind == BPF_ST || kind == BPF_STX) && instruction.k < memory.size()) {
      memory[instruction.k] = kind == BPF_ST ? accumulator : index_register;
    } else if (!value) {
      break;
    } else if (kind == BPF_JMP) {
      index += *value != 0 ? instruction.jt : instruction.jf;
    } else {
      (kind == BPF_LDX ? index_register : accumulator) = *value;
    }
  }
  return SECCOMP_RET_KILL;
}

std::optional<std::set<Bytes>> read_seccomp_filters(int task_id) {
  std::set<Bytes> programs;
  for (long index = 0;; ++index) {
    const long length = ptrace(PTRACE_SECCOMP_GET_FILTER, task_id, index, nullptr);
    if (length < 0) return errno == ENOENT ? std::optional(programs) : std::nullopt;
    // SECCOMP_FILTER_FLAG_TSYNC can add a filter in between, so the buffer fits any.
    Bytes program(BPF_MAXINSNS * sizeof(sock_filter), '\0');
    program.resize(std::max(0L, ptrace(PTRACE_SECCOMP_GET_FILTER, task_id, index, program.data())) *
                   sizeof(sock_filter));
    programs.insert(std::move(program));
  }
}

bool is_call_allowed(const std::set<Bytes>& programs, const SystemCall& call,
                     std::uint64_t syscall_address) {
  seccomp_data data{static_cast<int>(call.number), AUDIT_ARCH_X86_64,
                    syscall_address + kSyscallInstruction.size()};
  std::ranges::copy(call.arguments, data.args);
  return std::ranges::all_of(programs, [&](const Bytes& program) {
    const std::uint32_t action = evaluate_seccomp_filter(program, data) & SECCOMP_RET_ACTION_FULL;
    return action == SECCOMP_RET_ALLOW || action == SECCOMP_RET_LOG;
  });
}

bool is_seccomp_installation(const Registers& registers) {
  const auto operation = static_cast<std::uint32_t>(registers.rdi);
  // libseccomp detects supported flags with a null program.
  if (registers.rdx == 0) return false;
  if (registers.orig_rax == SYS_seccomp) return operation == SECCOMP_SET_MODE_FILTER;
  return registers.orig_rax == SYS_prctl && operation == PR_SET_SECCOMP &&
         registers.rsi == SECCOMP_MODE_FILTER;
}

void ServiceConfinement::observe_event(const TaskEvent& event) {
  if (event.is_termination()) installing_process_ids_.erase(event.task_id);
  if (event.kind != TaskEventKind::Seccomp) return;
  const std::optional<Registers> registers = read_registers(event.task_id);
  if (registers && is_seccomp_installation(*registers))
    record_filter(event.task_id, registers->rdx);
}

void ServiceConfinement::record_filter(int task_id, std::uint64_t program_address) {
  const int process_id = read_status_number(task_id, "Tgid");
  const int filter_count =
      inherited_filter_count_ ? *inherited_filter_count_ : count_seccomp_filters(task_id);
  const auto header = read_task_value<sock_fprog>(task_id, program_address).value_or(sock_fprog{});
  Bytes program =
      read_task_memory(task_id, reinterpret_cast<std::uint64_t>(header.filter),
                       std::min<std::size_t>(header.len, BPF_MAXINSNS) * sizeof(sock_filter));
  if (!read_registers(task_id)) return;  // It was killed during the reads.
  inherited_filter_count_ = filter_count;
  installing_process_ids_.insert(process_id);
  if (programs_.size() >= kMaxProgramCount && !programs_.contains(program)) program.clear();
  programs_.insert(std::move(program));
}

bool ServiceConfinement::allows_call(int task_id, const SystemCall& call,
                                     std::uint64_t syscall_address) const {
  if (has_unknown_filters) return false;
  const bool is_allowed = is_call_allowed(programs_, call, syscall_address);
  return is_allowed || (!installing_process_ids_.contains(read_status_number(task_id, "Tgid")) &&
                        count_seccomp_filters(task_id) == inherited_filter_count_);
}

}  // namespace tocsin
