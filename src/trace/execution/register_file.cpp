#include "trace/execution/register_file.h"

#include <cstring>
#include <utility>

namespace tocsin {
namespace {

using RegisterField = decltype(&Registers::rax);

constexpr std::array<RegisterField, 16> kGeneralRegisterFields{
    &Registers::rax, &Registers::rcx, &Registers::rdx, &Registers::rbx,
    &Registers::rsp, &Registers::rbp, &Registers::rsi, &Registers::rdi,
    &Registers::r8,  &Registers::r9,  &Registers::r10, &Registers::r11,
    &Registers::r12, &Registers::r13, &Registers::r14, &Registers::r15};

template <typename Visitor>
void visit_register_fields(Visitor visit) {
  for (std::size_t index = 0; index < kGeneralRegisterFields.size(); ++index) {
    visit(kRaxOffset + index * 8, kGeneralRegisterFields[index]);
  }
  visit(kRipOffset, &Registers::rip);
  visit(kFsBaseOffset, &Registers::fs_base);
  visit(kGsBaseOffset, &Registers::gs_base);
}

void import_bytes(ShadowedPointer destination, const void* source, std::size_t size) {
  for (std::size_t index = 0; index < size; ++index) {
    const std::uint8_t byte = static_cast<const std::uint8_t*>(source)[index];
    if (std::exchange(destination.bytes[index], byte) != byte) destination.shadows[index] = 0;
  }
}

}  // namespace

std::uint64_t RegisterFile::get_word(std::size_t offset) const {
  std::uint64_t word = 0;
  std::memcpy(&word, &bytes[offset], sizeof(word));
  return word;
}

std::uint64_t RegisterFile::get_flags() const {
  return LibVEX_GuestAMD64_get_rflags(reinterpret_cast<const VexGuestAMD64State*>(bytes.data()));
}

void RegisterFile::set_flags(std::uint64_t flags) {
  LibVEX_GuestAMD64_put_rflags(flags, reinterpret_cast<VexGuestAMD64State*>(bytes.data()));
  std::fill_n(&shadows[kFlagsThunkOffset], kFlagsThunkSize, 0);
}

void RegisterFile::import_registers(const Registers& registers) {
  visit_register_fields([&](std::size_t offset, RegisterField field) {
    import_bytes(at(offset), &(registers.*field), 8);
  });
}

void RegisterFile::export_registers(Registers& registers) const {
  visit_register_fields(
      [&](std::size_t offset, RegisterField field) { registers.*field = get_word(offset); });
  registers.eflags = get_flags();
}

void RegisterFile::import_vectors(const VectorRegisters& vectors) {
  import_bytes(at(kVectorOffset), vectors.data(), vectors.size());
}

std::bitset<kVectorRegisterCount> RegisterFile::take_cleared_registers() {
  std::bitset<kVectorRegisterCount> registers;
  for (std::size_t index = 0; index < registers.size(); ++index) {
    registers[index] = std::exchange(bytes[kClearedUpperBitsOffset + index], 0) != 0;
  }
  return registers;
}

VectorRegisters RegisterFile::export_vectors() const {
  VectorRegisters vectors;
  std::memcpy(vectors.data(), &bytes[kVectorOffset], vectors.size());
  return vectors;
}

}  // namespace tocsin
