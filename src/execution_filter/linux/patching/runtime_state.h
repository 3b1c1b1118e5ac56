#pragma once

#include <optional>

#include "execution_filter/linux/runtime/interface.h"

namespace tocsin {

// The tracer's side of runtime::State in one stopped task. The service can write that memory, so
// what is read here selects nothing but addresses in the same process.
class RuntimeState {
 public:
  RuntimeState(int task_id, std::uint64_t runtime_address)
      : task_id_(task_id), address_(runtime_address + runtime::kStateOffset) {}

  void end_skipped_writes() const;
  // Answers Request::DescribeRegion.
  void add_region(std::uint64_t address) const;
  // Answers Request::VerifyCode: follows the code at `entry` through its direct jumps, and returns
  // false if an instruction starts at a byte that is marked as data.
  [[nodiscard]] bool verify_generated_code(std::uint64_t entry) const;
  // Whether the function recorded another return address than the slot holds now.
  [[nodiscard]] bool is_return_address_changed(std::uint32_t function_id,
                                               std::uint64_t return_slot) const;

 private:
  // Returns the address of a value.
  template <typename Table>
  [[nodiscard]] std::optional<std::uint64_t> find_value(std::size_t table_offset,
                                                        std::uint64_t key) const;

  int task_id_;
  std::uint64_t address_;
};

}  // namespace tocsin
