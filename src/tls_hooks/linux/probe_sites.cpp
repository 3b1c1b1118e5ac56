#include "tls_hooks/linux/probe_sites.h"

#include <asm/ptrace.h>

#include <algorithm>

#include "execution_filter/linux/code/instruction.h"
#include "sandbox/instruction_decoding.h"

namespace tocsin {
namespace {

using namespace std::string_view_literals;
using runtime::Register;
using ArgumentRegisters = std::array<Register, kProbeArgumentCount>;

constexpr ByteView kMasterSecretLabel = "CLIENT_RANDOM\0"sv;
constexpr std::size_t kMaxSetupInstructionCount = 16;
constexpr std::uint64_t kMaxRandomOffset = 0x7fff;
constexpr Register kR8 = 8;

// By Register.
constexpr std::array<std::uint8_t, runtime::kNoRegister> kRegisterOffsets = {
    offsetof(pt_regs, rax), offsetof(pt_regs, rcx), offsetof(pt_regs, rdx), offsetof(pt_regs, rbx),
    offsetof(pt_regs, rsp), offsetof(pt_regs, rbp), offsetof(pt_regs, rsi), offsetof(pt_regs, rdi),
    offsetof(pt_regs, r8),  offsetof(pt_regs, r9),  offsetof(pt_regs, r10), offsetof(pt_regs, r11),
    offsetof(pt_regs, r12), offsetof(pt_regs, r13), offsetof(pt_regs, r14), offsetof(pt_regs, r15)};

// Decodes from the start of the function that contains `offset`, so each result is an instruction.
std::vector<Instruction> decode_function(const ModuleImage& image, std::uint64_t offset) {
  const auto [begin, end] = image.get_frame_table().find_function(offset);
  std::vector<Instruction> instructions;
  for (std::uint64_t next = begin; next < end; next = instructions.back().get_end()) {
    auto instruction = decode_instruction(image.get_code(next, end - next), next);
    if (!instruction) break;
    instructions.push_back(*instruction);
  }
  return instructions;
}

Register to_register(ZydisRegister value) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, value);
  return ZydisRegisterGetClass(whole) == ZYDIS_REGCLASS_GPR64 ? ZydisRegisterGetId(whole)
                                                              : runtime::kNoRegister;
}

// The label of the master secret is the second argument of a direct call.
std::optional<std::uint64_t> find_key_log_function(const ModuleImage& image) {
  const ElfFile& file = image.get_frame_table().get_file();
  const ByteView constants = file.get_section_content(".rodata");
  const std::size_t index = constants.find(kMasterSecretLabel);
  const std::optional<GElf_Shdr> section = file.find_section(".rodata");
  if (index == ByteView::npos || !section) return std::nullopt;
  for (const std::uint64_t reference : image.list_code_references(
           section->sh_addr + index - image.get_frame_table().get_link_address())) {
    const std::vector<Instruction> code = decode_function(image, reference);
    const auto load = std::ranges::upper_bound(code, reference, {}, &Instruction::get_end);
    if (load == code.end() || load->assigned_register != runtime::kRsi) continue;
    const auto call = std::find_if(load + 1, code.end(), [](const Instruction& instruction) {
      return instruction.flow != ControlFlow::Next ||
             instruction.assigned_register == runtime::kRsi;
    });
    if (call != code.end() && call->flow == ControlFlow::Call && call->direct_target)
      return call->direct_target;
  }
  return std::nullopt;
}

// Returns the constants that an accessor adds to its first argument to form an address, in order.
std::vector<std::uint64_t> list_member_offsets(const ModuleImage& image,
                                               std::string_view accessor) {
  std::vector<std::uint64_t> offsets;
  for (const Instruction& entry : decode_function(image, image.find_export(accessor).value_or(0))) {
    const auto [instruction, operands] = decode_instruction_bytes(entry.bytes).value();
    const ZydisDecodedOperand& source = operands[1];
    if (instruction.mnemonic == ZYDIS_MNEMONIC_LEA && source.mem.base == ZYDIS_REGISTER_RDI &&
        source.mem.index == ZYDIS_REGISTER_NONE)
      offsets.push_back(source.mem.disp.value);
    if (instruction.mnemonic == ZYDIS_MNEMONIC_ADD && entry.assigned_register == runtime::kRdi &&
        source.type == ZYDIS_OPERAND_TYPE_IMMEDIATE)
      offsets.push_back(source.imm.value.u);
  }
  std::erase_if(offsets, [](std::uint64_t offset) { return offset > kMaxRandomOffset; });
  return offsets;
}

// For each register, the register whose value at the function's entry it has now.
class RegisterOrigins {
 public:
  RegisterOrigins() {
    for (Register index = 0; index < runtime::kNoRegister; ++index) origins_.at(index) = index;
    origins_.back() = runtime::kNoRegister;
  }

  void apply_instruction(const DecodedInstruction& decoded) {
    const auto& [instruction, operands] = decoded;
    const bool is_copy = instruction.mnemonic == ZYDIS_MNEMONIC_MOV &&
                         instruction.operand_width == 64 &&
                         operands[1].type == ZYDIS_OPERAND_TYPE_REGISTER;
    const Register origin =
        origins_.at(is_copy ? to_register(operands[1].reg.value) : runtime::kNoRegister);
    for (const ZydisDecodedOperand& operand :
         std::span(operands).first(instruction.operand_count)) {
      if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
          (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0)
        origins_.at(to_register(operand.reg.value)) = origin;
    }
    origins_.back() = runtime::kNoRegister;
  }

  // Returns nothing if an argument is lost.
  [[nodiscard]] std::optional<ArgumentRegisters> find_registers(ArgumentRegisters arguments) const {
    for (Register& argument : arguments) {
      const auto* const holder = std::ranges::find(origins_, argument);
      if (holder == origins_.end()) return std::nullopt;
      argument = static_cast<Register>(holder - origins_.begin());
    }
    return arguments;
  }

 private:
  std::array<Register, runtime::kNoRegister + 1> origins_{};
};

// The kernel emulates a direct branch and the push of a register. It single-steps any other
// instruction, which costs 15 times as much. So the probe is at the first of those, if the
// arguments are still in registers there, and otherwise at the entry.
Result<ProbeSite> select_site(const ModuleImage& image, std::uint64_t function_offset,
                              ArgumentRegisters arguments, ProbeSite site) {
  const std::vector<Instruction> code = decode_function(image, function_offset);
  if (code.empty() || code.front().offset != function_offset)
    return make_error("no function starts at offset={:#x}", function_offset);
  const Instruction* selected = &code.front();
  RegisterOrigins origins;
  for (const Instruction& entry :
       std::span(code).first(std::min(code.size(), kMaxSetupInstructionCount))) {
    const DecodedInstruction decoded = decode_instruction_bytes(entry.bytes).value();
    const bool is_emulated =
        entry.direct_target || (decoded.instruction.mnemonic == ZYDIS_MNEMONIC_PUSH &&
                                decoded.operands[0].type == ZYDIS_OPERAND_TYPE_REGISTER);
    if (const auto registers = origins.find_registers(arguments); registers && is_emulated) {
      selected = &entry;
      arguments = *registers;
    }
    if (is_emulated || entry.flow != ControlFlow::Next) break;
    origins.apply_instruction(decoded);
  }
  site.file_offset =
      selected->bytes.data() - image.get_frame_table().get_file().get_content(0, 1).data();
  std::ranges::transform(arguments, site.cookie.register_offsets,
                         [](Register argument) { return kRegisterOffsets.at(argument); });
  return site;
}

}  // namespace

Result<std::vector<ProbeSite>> find_probe_sites(const ModuleImage& image) {
  const bool is_openssl = image.find_export("SSL_get_client_random").has_value();
  if (!is_openssl && !image.find_export("gnutls_session_get_random")) return {};
  std::vector<std::uint64_t> random_offsets;
  if (is_openssl) {
    for (const char* accessor : {"SSL_get_client_random", "SSL_get_server_random"}) {
      if (const auto offsets = list_member_offsets(image, accessor); !offsets.empty())
        random_offsets.push_back(offsets.front());
    }
  } else {
    random_offsets = list_member_offsets(image, "gnutls_session_get_random");
  }
  if (random_offsets.size() != 2)
    return make_error("its accessors of the hello's random are unknown");
  const std::optional<std::uint64_t> key_log_function = find_key_log_function(image);
  if (!key_log_function) return make_error("its key log function was not found");
  const ProbeCookie cookie{.client_random_offset = static_cast<__u16>(random_offsets[0]),
                           .server_random_offset = static_cast<__u16>(random_offsets[1]),
                           .is_openssl = is_openssl};
  using namespace runtime;
  TOCSIN_ASSIGN_OR_RETURN(
      site, select_site(image, *key_log_function, {kRdi, kRsi, kRdx, kRcx}, {.cookie = cookie}));
  std::vector<ProbeSite> sites = {site};
  if (const auto function = image.find_export("_gnutls_prf_raw")) {
    TOCSIN_ASSIGN_OR_RETURN(expansion_site, select_site(image, *function, {kRsi, kRdx, kR8, kRsp},
                                                        {ProbeSite::Program::ExpandedSecret}));
    sites.push_back(expansion_site);
  }
  return sites;
}

}  // namespace tocsin
