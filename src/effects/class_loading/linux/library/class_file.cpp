#include "effects/class_loading/linux/library/class_file.h"

#include <algorithm>

#include "effects/class_loading/canary_class.h"

namespace tocsin::hooks {
namespace {

constexpr unsigned kStaticFlag = 0x8;
constexpr unsigned kNativeFlag = 0x100;
constexpr unsigned kPublicInterfaceFlags = 0x201;
constexpr std::size_t kMaxReferenceBytes = std::size_t{16} << 20;

enum ConstantTag : std::uint8_t { Text = 1, Class = 7, String = 8, MethodHandle = 15 };

// The size of a constant's content by its tag, and of an instruction by its opcode.
constexpr std::string_view kConstantSizes = "000448822444400324422";
constexpr std::string_view kInstructionSizes =
    "1111111111111111"
    "2323322222111111"
    "1111111111111111"
    "1111112222211111"
    "1111111111111111"
    "1111111111111111"
    "1111111111111111"
    "1111111111111111"
    "1111311111111111"
    "1111111113333333"
    "3333333332001111"
    "1133333335532311"
    "3311043355";

// A read past the end gives zeros, and marks the reader as failed.
class Reader {
 public:
  explicit Reader(std::string_view input) : remaining_(input) {}

  std::string_view read_bytes(std::size_t length) {
    const std::string_view bytes = remaining_.substr(0, length);
    has_failed_ |= bytes.size() < length;
    remaining_.remove_prefix(bytes.size());
    return bytes;
  }
  std::uint32_t read_number(std::size_t byte_count = 2) {
    std::uint32_t value = 0;
    for (const char byte : read_bytes(byte_count)) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  std::string_view remaining_;
  bool has_failed_ = false;
};

// Returns 0 for an invalid instruction.
std::size_t get_instruction_size(std::string_view code, std::size_t offset) {
  constexpr std::uint8_t kIncrement = 0x84, kTableSwitch = 0xaa, kWide = 0xc4;
  const auto opcode = static_cast<std::uint8_t>(code[offset]);
  if (opcode >= kInstructionSizes.size()) return 0;
  if (kInstructionSizes[opcode] != '0') return kInstructionSizes[opcode] - '0';
  Reader operands(code.substr(offset + 1));
  if (opcode == kWide) return operands.read_number(1) == kIncrement ? 6 : 4;
  const std::size_t header_bytes = 3 - offset % 4 + 4;  // The padding and the default target.
  operands.read_bytes(header_bytes);
  const std::uint32_t first = operands.read_number(4);
  if (opcode != kTableSwitch) return 1 + header_bytes + 4 + std::size_t{8} * first;
  return 1 + header_bytes + 8 + 4 * (std::size_t{operands.read_number(4) - first} + 1);
}

void add_named_types(std::string_view signature, std::vector<std::string>& types) {
  while (!signature.empty()) {
    const bool has_name = signature.front() == 'L' || signature.front() == 'T';
    const std::size_t end = has_name ? signature.find_first_of(";<") : 0;
    if (end == std::string_view::npos) return;
    if (signature.front() == 'L') types.emplace_back(signature.substr(1, end - 1));
    signature.remove_prefix(end + 1);
  }
}

class ClassParser {
 public:
  explicit ClassParser(std::string_view bytes) : reader_(bytes) {}

  std::optional<ClassFile> parse_file() {
    if (reader_.read_bytes(4) != kClassFileMagic || !read_constants()) return std::nullopt;
    file_.is_public_interface =
        (reader_.read_number() & kPublicInterfaceFlags) == kPublicInterfaceFlags;
    file_.name = get_name(reader_.read_number());
    if (const unsigned index = reader_.read_number()) file_.supertypes.push_back(get_name(index));
    for (unsigned count = reader_.read_number(); count > 0 && is_valid(); --count)
      file_.supertypes.push_back(get_name(reader_.read_number()));
    for (const bool is_method : {false, true}) {
      for (unsigned count = reader_.read_number(); count > 0 && is_valid(); --count)
        read_member(is_method);
    }
    for (std::size_t index = 0; index < constants_.size() && is_valid(); ++index) {
      const auto& [tag, content] = constants_[index];
      if (tag == String) file_.strings.push_back(get_name(index));
      if (tag == MethodHandle) {
        file_.method_handles.push_back(
            get_member(ReferenceKind::Call, Reader(content.substr(1)).read_number()));
      }
    }
    return is_valid() ? std::optional(std::move(file_)) : std::nullopt;
  }

 private:
  struct Constant {
    unsigned tag = 0;
    std::string_view content;
  };

  [[nodiscard]] bool is_valid() const {
    return !reader_.has_failed() && !has_invalid_code_ && copied_bytes_ <= kMaxReferenceBytes;
  }

  bool read_constants() {
    reader_.read_number(4);
    constants_.resize(reader_.read_number());
    for (std::size_t index = 1; index < constants_.size(); ++index) {
      const unsigned tag = reader_.read_number(1);
      if (tag >= kConstantSizes.size() || (tag != Text && kConstantSizes[tag] == '0')) return false;
      const std::size_t size = tag == Text ? reader_.read_number() : kConstantSizes[tag] - '0';
      constants_[index] = {tag, reader_.read_bytes(size)};
      if (tag != Text && size == 8) ++index;
    }
    return is_valid();
  }

  [[nodiscard]] Constant get_constant(std::size_t index) const {
    return index < constants_.size() ? constants_[index] : Constant();
  }
  std::string get_text(std::size_t index) {
    const std::string_view text = is_valid() ? get_constant(index).content : "";
    copied_bytes_ += text.size();
    return std::string(text);
  }
  // Of a class or a string.
  std::string get_name(std::size_t index) {
    return get_text(Reader(get_constant(index).content).read_number());
  }
  Reference get_member(ReferenceKind kind, std::size_t index) {
    Reader member(get_constant(index).content);
    Reference reference{.kind = kind, .owner = get_name(member.read_number())};
    Reader name_and_type(get_constant(member.read_number()).content);
    reference.name = get_text(name_and_type.read_number());
    reference.descriptor = get_text(name_and_type.read_number());
    return reference;
  }

  void read_member(bool is_method) {
    const unsigned flags = reader_.read_number();
    ClassMethod member{get_text(reader_.read_number()), get_text(reader_.read_number()),
                       (flags & kNativeFlag) != 0};
    for (unsigned count = reader_.read_number(); count > 0 && is_valid(); --count) {
      const std::string name = get_text(reader_.read_number());
      Reader content(reader_.read_bytes(reader_.read_number(4)));
      if (name == "Signature" && !is_method) member.descriptor += get_text(content.read_number());
      if (name != "Code") continue;
      content.read_number(4);
      read_code(content.read_bytes(content.read_number(4)), member.references);
    }
    if (is_method) {
      file_.methods.push_back(std::move(member));
    } else if ((flags & kStaticFlag) == 0) {
      add_named_types(member.descriptor, file_.field_types);
    }
  }

  void read_code(std::string_view code, std::vector<Reference>& references) {
    for (std::size_t offset = 0; offset < code.size() && is_valid();) {
      if (std::optional<Reference> reference = decode_reference(Reader(code.substr(offset)))) {
        reference->code_offset = offset;
        references.push_back(std::move(*reference));
      }
      const std::size_t size = get_instruction_size(code, offset);
      has_invalid_code_ |= size == 0;
      offset += size;
    }
  }

  std::optional<Reference> decode_reference(Reader instruction) {
    const unsigned opcode = instruction.read_number(1);
    const unsigned index = instruction.read_number(opcode == 0x12 ? 1 : 2);
    switch (opcode) {
      case 0x12:  // ldc
      case 0x13:  // ldc_w
      case 0xc0:  // checkcast
      case 0xc1:  // instanceof
        if (get_constant(index).tag == String)
          return Reference{.kind = ReferenceKind::String, .name = get_name(index)};
        if (get_constant(index).tag != Class) return std::nullopt;
        return Reference{.kind = ReferenceKind::TypeTest, .owner = get_element_type(index)};
      case 0xb2:
        return get_member(ReferenceKind::ReadStatic, index);
      case 0xb3:
        return get_member(ReferenceKind::WriteStatic, index);
      case 0xb6:  // invokevirtual to invokeinterface
      case 0xb7:
      case 0xb8:
      case 0xb9:
        return get_member(ReferenceKind::Call, index);
      case 0xba:
        return Reference{.kind = ReferenceKind::DynamicCall};
      default:
        return std::nullopt;
    }
  }

  std::string get_element_type(std::size_t index) {
    std::vector<std::string> types = {get_name(index)};
    if (types.front().starts_with('[')) add_named_types(get_name(index), types);
    return types.back();
  }

  Reader reader_;
  std::vector<Constant> constants_;
  ClassFile file_;
  std::size_t copied_bytes_ = 0;  // Many references can share one long constant.
  bool has_invalid_code_ = false;
};

}  // namespace

std::optional<ClassFile> parse_class_file(std::string_view bytes) {
  return ClassParser(bytes).parse_file();
}

}  // namespace tocsin::hooks
