#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "trace/execution/trace_state.h"

namespace tocsin {

// Expresses a load from an input-derived address as a table lookup, so that character classes,
// decoding tables and jump tables do not pin their index.
// It applies if the address is a function of one value of at most 8 bits, and the loaded bytes are
// concrete. A condition excludes the indexes whose entries are unreadable or not concrete.
class TableLoads {
 public:
  explicit TableLoads(TraceState& state) : state_(state) {}

  // `size` is at most 8 bytes. Returns std::nullopt if the caller must pin the address instead.
  [[nodiscard]] std::optional<Value> look_up_entry(AddressSpace& memory, Value address,
                                                   unsigned size);

 private:
  // An operation with one variable operand, on the way from the index to the address.
  struct Step {
    Operation operation = Operation::Constant;
    unsigned width = 0;
    unsigned first_operand_width = 0;
    std::uint64_t immediate = 0;
    OperandValues operands{};  // The variable one is 0.
    std::size_t variable_index = 0;
    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
    auto operator<=>(const Step&) const = default;
  };
  struct TableKey {
    unsigned entry_size = 0;
    std::uint64_t max_index = 0;
    std::vector<Step> steps;  // From the address to the index.
    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
    auto operator<=>(const TableKey&) const = default;
  };
  struct Table {
    std::size_t entries_index = 0;              // In the expression pool.
    LookupTable validity;                       // 1 for each index whose entry is modelled.
    std::optional<std::size_t> validity_index;  // Empty if every index is.
    std::map<std::uint64_t, std::uint64_t> page_versions;  // By page address.
  };

  // Fills key.steps and key.max_index, and returns the index.
  [[nodiscard]] std::optional<Value> find_index(Value address, TableKey& key) const;
  Table read_table(AddressSpace& memory, const TableKey& key, std::uint64_t traced_address);

  TraceState& state_;
  std::map<TableKey, Table> tables_;
  std::size_t table_read_count_ = 0;
};

}  // namespace tocsin
