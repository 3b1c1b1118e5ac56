#include "execution_filter/linux/runtime/support.h"

// A trampoline steps over the red zone, pushes Context::hook_distance and calls enter_runtime,
// which preserves every register and flag. r15 points to the Context throughout (-ffixed-r15), so
// that a check can be abandoned at any instruction.
asm(R"(
  .pushsection .entry, "ax"
  .globl enter_runtime
  jmp 1f
  .org 16
enter_runtime:
  lea -144(%rsp), %rsp
  .set slot, 0
  .irp name, rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15
    mov %\name, slot(%rsp)
    .set slot, slot + 8
  .endr
  lahf
  seto %al
  mov %rax, 136(%rsp)
  movq $0, 128(%rsp)
  lea 288(%rsp), %rax
  mov %rax, 32(%rsp)
  mov %rsp, %r15
  mov %rsp, %rdi
  and $-16, %rsp
  call run_hook
  jmp 2f
1:
  mov 24(%r15), %rbx
  mov 40(%r15), %rbp
  mov 96(%r15), %r12
  mov 104(%r15), %r13
  mov 112(%r15), %r14
2:
  mov %r15, %rsp
  mov 136(%rsp), %rax
  add $127, %al
  sahf
  mov (%rsp), %rax
  mov 8(%rsp), %rcx
  mov 16(%rsp), %rdx
  .set slot, 48
  .irp name, rsi, rdi, r8, r9, r10, r11
    mov slot(%rsp), %\name
    .set slot, slot + 8
  .endr
  mov 120(%rsp), %r15
  lea 144(%rsp), %rsp
  ret $136
  .popsection
)");

namespace tocsin::runtime {
namespace {

static_assert(offsetof(Context, flags) == 136 && sizeof(Context) + 128 == 288);

// The trampoline's call is followed by a short jump to the instruction, and then by the skip path.
constexpr std::uint64_t kShortJumpBytes = 2;
constexpr std::uint32_t kWriteSteps =
    kLimitToObjectSize | kLimitToFrame | kLimitToAllocation | kMarkData | kMarkEmitted;

bool run_steps(Context& context, const Hook& hook, ThreadRecord& thread) {
  const std::uint32_t steps = hook.steps;
  if (steps & kVerifyInput) verify_input(context, thread);
  if (steps & kRestoreStack) restore_stack(context, hook);
  if (steps & kRecordFrame) record_frame(context, hook);
  if (steps & kEnterWriter) thread.allocation_end = 0;
  if (steps & kEndSkipping) thread.skip_end = 0;
  if (steps & kVerifyFrame) verify_frame(context, hook, thread);
  if (steps & kFailFrame) call_tracer(Request::ReportHit, hook, kVerifyFrame);
  if (steps & kRecordBase) record_base(context, hook, thread);
  if (steps & kSaveStack) save_stack(context, hook);
  bool is_skipped = (steps & kWriteSteps) && check_write(context, hook, thread);
  if (hook.has_base) thread.base_pointer = 0;
  if ((steps & (kVerifyTarget | kVerifyCode)) && check_target(context, hook)) {
    context.registers[kRax] = 0;
    is_skipped = true;
  }
  if (steps & kReportEdge) report_edge(context, hook);
  if (steps & kReleaseFrame) release_frame(context, thread);
  return is_skipped;
}

}  // namespace

extern "C" [[gnu::used]] void run_hook(Context& context) {
  if (runtime_state.is_disabled) return;
  const auto& hook = *reinterpret_cast<const Hook*>(context.return_address + context.hook_distance);
  std::uint64_t thread_pointer = 0;
  asm("mov %%fs:0, %0" : "=r"(thread_pointer));
  ThreadRecord* thread = find_or_add_value(runtime_state.threads, thread_pointer);
  ThreadRecord temporary_record;
  if (thread == nullptr) thread = &(temporary_record = {});
  if (run_steps(context, hook, *thread)) context.return_address += kShortJumpBytes;
}

}  // namespace tocsin::runtime
