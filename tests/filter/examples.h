#pragma once

#include "filter/filter.h"
#include "filter/safe_path.h"

namespace tocsin {

// Matches {"ID", two digits whose sum is 9}.
inline Filter make_digit_filter() {
  Filter filter =
      make_exact_match_filter(ViolationType::ExecutionControl, "toy+0x10", {"ID", "45"});
  filter.write_location = "toy+0x8";
  filter.sink = Sink{1, 2, 3, false};
  filter.specific->runs = {{2, 2, ByteSet::make_range('0', '9')}};
  auto residual = std::make_shared<ResidualConditions>();
  ExpressionPool& pool = residual->expressions;
  const ExpressionId first = pool.make_input_byte(2);
  const ExpressionId sum = pool.make_binary(Operation::Add, first, pool.make_input_byte(3));
  residual->roots = {pool.make_binary(Operation::Equal, sum, pool.make_constant('0' + '9', 8))};
  filter.specific->residual = residual;
  return filter;
}

inline constexpr Sink kSink{.writer_id = 7, .buffer_address = 0x1000, .target_address = 0x1040};

// A request of the test protocol: an opcode, a length byte and a value.
inline Bytes make_request(char opcode, std::size_t length) {
  return Bytes{opcode, static_cast<char>(length)} + Bytes(length, 'v');
}

// The safe path of a service in which opcode 'A' appends its value to kSink.
inline SafePath make_path(const Session& session) {
  SafePath path;
  std::uint64_t address = kSink.buffer_address;
  for (const Bytes& message : session) {
    const auto length = static_cast<std::uint32_t>(message.size());
    PathRequest request{.offset = static_cast<std::uint32_t>(path.input.size()),
                        .length = length,
                        .kind_hash = static_cast<std::uint8_t>(message[0]),
                        .is_complete = true};
    request.patterns = {{static_cast<std::uint32_t>(path.requests.size()),
                         {{ElementType::Byte, 1, 0, {{ByteSet::make_single(message[0])}}},
                          {.type = ElementType::BigEndianNumber,
                           .length = 1,
                           .is_applied = true,
                           .margins = {static_cast<std::uint8_t>(message[1]) + 2U - length}},
                          {ElementType::Loop, length - 2, 0, {{ByteSet::make_full()}}}}}};
    if (message[0] == 'A') {
      request.writes = {{kSink.writer_id, address, length - 2, true}};
      address += length - 2;
    }
    path.requests.push_back(request);
    path.input += message;
  }
  return path;
}

}  // namespace tocsin
