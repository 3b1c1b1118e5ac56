#include "sandbox/windows/debug/function_code.h"

namespace tocsin {

Result<FunctionCode> decode_function(const PeImage& image, std::uint64_t offset) {
  FunctionCode code;
  for (const FunctionFragment& fragment : image.list_fragments(offset)) {
    for (std::uint64_t position = fragment.begin, end = fragment.end; position < end;) {
      const auto decoded =
          decode_instruction_bytes(image.get_bytes(position).substr(0, end - position));
      if (!decoded) return make_error("there is no valid instruction at offset={:#x}", position);
      code[position] = *decoded;
      position += decoded->instruction.length;
      // MSVC appends jump tables to the function, and addresses them from the image base.
      const auto displacement = static_cast<std::uint64_t>(decoded->instruction.raw.disp.value);
      if ((decoded->instruction.attributes & ZYDIS_ATTRIB_HAS_SIB) != 0 && displacement >= position)
        end = std::min(end, displacement);
    }
  }
  if (code.empty()) return make_error("the code at offset={:#x} has no unwind information", offset);
  return code;
}

}  // namespace tocsin
