#include "derivation/field_copies.h"

#include <algorithm>
#include <utility>

#include "derivation/code_identity.h"

namespace tocsin {
namespace {

// An escape sequence that yields constant bytes leaves a gap in the input and in the destination.
constexpr std::size_t kMaxGapBytes = 8;
constexpr std::size_t kMaxInterleavedCopyCount = 16;

std::uint64_t get_end_address(const PathWrite& write) { return write.begin_address + write.length; }

bool continues_copy(const FieldCopy& copy, const FieldCopy& fragment) {
  return copy.call_stack_hash == fragment.call_stack_hash &&
         copy.source_request_index == fragment.source_request_index && copy.input_end != 0 &&
         fragment.input_end != 0 && fragment.input_begin + 1 - copy.input_end <= kMaxGapBytes &&
         fragment.writes[0].begin_address - get_end_address(copy.writes.back()) <= kMaxGapBytes;
}

// Keeps the write that ends last at the back.
void append_fragment(FieldCopy& copy, const FieldCopy& fragment) {
  PathWrite merged = fragment.writes[0];
  const auto gap_bytes =
      static_cast<std::uint32_t>(merged.begin_address - get_end_address(copy.writes.back()));
  if (gap_bytes == 1 && fragment.input_begin > copy.input_end + 1) {
    copy.escapes.emplace_back(copy.input_end, fragment.input_begin - copy.input_end);
  }
  copy.escapes.insert(copy.escapes.end(), fragment.escapes.begin(), fragment.escapes.end());
  const auto earlier =
      std::find_if(copy.writes.begin(), copy.writes.end(),
                   [&](const PathWrite& write) { return write.writer_id == merged.writer_id; });
  if (earlier != copy.writes.end()) {
    merged.length = get_end_address(merged) - earlier->begin_address;
    merged.begin_address = earlier->begin_address;
    merged.is_expanded |= earlier->is_expanded;
    merged.max_gap_bytes = std::max(earlier->max_gap_bytes, gap_bytes);
    copy.writes.erase(earlier);
  }
  merged.is_expanded |= fragment.input_begin < copy.input_end;
  copy.writes.push_back(merged);
  copy.input_end = fragment.input_end;
}

void add_fragment(std::vector<FieldCopy>& copies, FieldCopy fragment) {
  const auto search_end = copies.rbegin() + static_cast<std::ptrdiff_t>(
                                                std::min(copies.size(), kMaxInterleavedCopyCount));
  const auto continued = std::find_if(copies.rbegin(), search_end, [&](const FieldCopy& copy) {
    return continues_copy(copy, fragment);
  });
  if (continued == search_end) {
    copies.push_back(std::move(fragment));
  } else {
    append_fragment(*continued, fragment);
    std::rotate(copies.rbegin(), continued, continued + 1);
  }
  FieldCopy& copy = copies.back();
  for (PathWrite& write : copy.writes) write.is_field_copy = copy.input_end - copy.input_begin > 1;
}

// Whether the copy starts with a variable of several bytes, such as a length or a pointer.
bool is_scalar_store(const Trace& trace, const InputCopy& copy) {
  if (copy.expressions.size() < 2) return false;
  const ExpressionNode& node = trace.expressions.get_node(copy.expressions[1]);
  if (node.operation != Operation::Extract || node.immediate != 8) return false;
  const ExpressionNode& variable = trace.expressions.get_node(node.operands[0]);
  return variable.width == kMaxExpressionWidth && variable.operation != Operation::Xor;
}

// The last input byte that a stored byte depends on.
std::size_t get_source_offset(const Trace& trace, const InputCopy& copy, std::size_t index) {
  return std::max<std::size_t>(trace.expressions.get_node(copy.expressions[index]).input_end, 1) -
         1;
}

// Returns the stored bytes from begin_index on whose sources ascend within one request.
FieldCopy find_fragment(const Trace& trace, const InputCopy& copy, std::size_t begin_index,
                        std::size_t request_end) {
  const std::size_t first_offset = get_source_offset(trace, copy, begin_index);
  std::size_t last_offset = first_offset;
  std::vector<std::pair<std::size_t, std::size_t>> escapes;
  bool is_expanded = false;
  std::size_t index = begin_index + 1;
  for (; index < copy.expressions.size(); ++index) {
    const std::size_t offset = get_source_offset(trace, copy, index);
    if (offset - last_offset > kMaxGapBytes || offset >= request_end) break;
    if (offset > last_offset + 1 &&
        trace.expressions.get_node(copy.expressions[index]).operation != Operation::InputByte) {
      escapes.emplace_back(last_offset + 1, offset - last_offset);
    }
    is_expanded |= std::exchange(last_offset, offset) == offset;
  }
  return {copy.call_stack_hash,
          first_offset,
          last_offset + 1,
          {{.writer_id = get_code_id(copy),
            .begin_address = copy.destination_address + begin_index,
            .length = static_cast<std::uint32_t>(index - begin_index),
            .is_expanded = is_expanded}},
          copy.expressions[begin_index],
          std::move(escapes)};
}

}  // namespace

std::vector<std::vector<FieldCopy>> list_field_copies(const Trace& trace,
                                                      std::span<const RequestSpan> requests) {
  const auto find_request = [&](const auto& is_earlier) -> std::size_t {
    return std::partition_point(requests.begin(), requests.end(), is_earlier) - requests.begin();
  };
  const auto find_by_offset = [&](std::size_t offset) {
    return find_request([&](const RequestSpan& request) { return request.end <= offset; });
  };
  const auto find_by_time = [&](std::size_t condition_count) {
    return find_request(
        [&](const RequestSpan& request) { return request.condition_end < condition_count; });
  };
  std::vector<std::vector<FieldCopy>> copies(requests.size());
  for (const InputCopy& copy : trace.copies) {
    if (copy.input_end == 0) continue;
    // Where the service buffers bytes depends on segmentation, and says nothing about fields.
    const bool is_buffering =
        copy.is_read || find_by_time(copy.condition_count) < find_by_offset(copy.input_end - 1);
    const bool is_scalar = is_scalar_store(trace, copy);
    for (std::size_t index = 0; index < copy.expressions.size();) {
      const std::size_t source_index = find_by_offset(get_source_offset(trace, copy, index));
      const std::size_t request_index =
          std::max(source_index, find_by_time(copy.first_condition_count));
      if (request_index == requests.size()) break;
      FieldCopy fragment = find_fragment(trace, copy, index, requests[source_index].end);
      fragment.source_request_index = source_index;
      index += fragment.writes[0].length;
      const bool is_constant = trace.expressions.get_node(fragment.first_byte).input_end == 0;
      if (is_buffering || is_scalar || is_constant) fragment.input_begin = fragment.input_end = 0;
      add_fragment(copies[request_index], std::move(fragment));
    }
  }
  return copies;
}

}  // namespace tocsin
