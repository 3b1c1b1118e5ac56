#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"

namespace tocsin {

// Predicts the sink of a violation (a target address, code, or a flattened exec call) as a function
// of the input. Input offsets count from the start of the concatenated session. A model holds a
// working copy of the input, which starts unmodified.
class SinkModel {
 public:
  SinkModel() = default;
  SinkModel(const SinkModel&) = delete;
  SinkModel& operator=(const SinkModel&) = delete;
  virtual ~SinkModel() = default;

  // For each sink byte, the input offsets that it depends on, in increasing order.
  [[nodiscard]] virtual const std::vector<std::vector<std::size_t>>& get_dependencies() const = 0;
  [[nodiscard]] virtual const Bytes& get_input() const = 0;
  [[nodiscard]] virtual std::uint8_t get_sink_byte(std::size_t sink_index) const = 0;

  // Stores the value, and returns whether the service is expected to parse it like the original.
  virtual bool set_input_byte(std::size_t offset, std::uint8_t value) = 0;

  // Returns the input with its checksums adjusted to the modified bytes, as far as possible.
  [[nodiscard]] virtual Bytes finish_input() { return get_input(); }
};

}  // namespace tocsin
