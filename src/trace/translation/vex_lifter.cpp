#include "trace/translation/vex_lifter.h"

#include <algorithm>
#include <array>
#include <cassert>
#include <csetjmp>

#include "trace/translation/block.h"

// libVEX type-checks its own output twice for each block, which is a third of the time to lift it.
// The linker's --wrap option redirects those calls here.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" void __wrap_sanityCheckIRSB(const IRSB* /*block*/, const HChar* /*caller*/,
                                       Bool /*requires_flatness*/, IRType /*word_type*/) {}

namespace tocsin {
namespace {

constexpr int kMaxBlockInstructionCount = 32;

// libVEX reports an internal error by calling a function that must not return.
std::jmp_buf failure_target;

__attribute__((noreturn)) void abandon_lifting() { std::longjmp(failure_target, 1); }

VexTranslateArgs initialize_vex() {
  VexControl control;
  LibVEX_default_VexControl(&control);
  control.iropt_level = 0;
  control.iropt_register_updates_default = VexRegUpdAllregsAtEachInsn;
  control.iropt_unroll_thresh = 0;
  control.guest_max_insns = kMaxBlockInstructionCount;
  control.guest_chase = False;
  const auto discard_log = [](const HChar*, SizeT) {};
  LibVEX_Init(abandon_lifting, discard_log, 0, &control);

  VexTranslateArgs arguments{};
  arguments.arch_guest = arguments.arch_host = VexArchAMD64;
  LibVEX_default_VexArchInfo(&arguments.archinfo_guest);
  arguments.archinfo_guest.endness = VexEndnessLE;
  arguments.archinfo_guest.hwcaps =
      VEX_HWCAPS_AMD64_SSE3 | VEX_HWCAPS_AMD64_SSSE3 | VEX_HWCAPS_AMD64_CX16;
  // Older processors run tzcnt and lzcnt as bsf and bsr, and so must the interpreter.
  if (__builtin_cpu_supports("bmi")) {
    arguments.archinfo_guest.hwcaps |= VEX_HWCAPS_AMD64_AVX | VEX_HWCAPS_AMD64_AVX2 |
                                       VEX_HWCAPS_AMD64_BMI | VEX_HWCAPS_AMD64_LZCNT;
  }
  arguments.archinfo_host = arguments.archinfo_guest;
  LibVEX_default_VexAbiInfo(&arguments.abiinfo_both);
  arguments.abiinfo_both.guest_stack_redzone_size = 128;
  arguments.abiinfo_both.guest_amd64_assume_fs_is_const = True;
  arguments.abiinfo_both.guest_amd64_assume_gs_is_const = True;
  arguments.chase_into_ok = [](void*, Addr) -> Bool { return False; };
  arguments.needs_self_check = [](void*, VexRegisterUpdates*, const VexGuestExtents*) -> UInt {
    return 0;
  };
  arguments.guest_bytes_addr = kLiftAddress;
  arguments.disp_cp_xassisted = &failure_target;  // Must not be null; only the back end uses it.
  return arguments;
}

const IRSB* run_front_end(VexTranslateArgs& arguments) {
  VexTranslateResult result;
  VexRegisterUpdates register_updates = VexRegUpd_INVALID;
  if (setjmp(failure_target) != 0) return nullptr;
  return LibVEX_FrontEnd(&arguments, &result, &register_updates);
}

}  // namespace

const IRSB* lift_code(ByteView code) {
  assert(code.size() <= kMaxBlockBytes);
  static const VexTranslateArgs default_arguments = initialize_vex();

  // libVEX takes no length. The int3 padding ends the block and covers the decoder's lookahead.
  std::array<UChar, kMaxBlockBytes + 4 * kMaxInstructionBytes> padded_code;
  std::fill(std::copy(code.begin(), code.end(), padded_code.begin()), padded_code.end(), 0xcc);
  VexGuestExtents extents;
  VexTranslateArgs arguments = default_arguments;
  arguments.guest_bytes = padded_code.data();
  arguments.guest_extents = &extents;
  return run_front_end(arguments);
}

}  // namespace tocsin
