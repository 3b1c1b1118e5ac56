#include "trace/symbolic/table_loads.h"

#include <algorithm>
#include <numeric>

namespace tocsin {
namespace {

constexpr std::size_t kMaxStepCount = 12;
constexpr std::uint64_t kMaxEntryDistance = 4 * kPageSize;  // From the entry that the run loaded.
constexpr std::size_t kMaxTableReadCount = 4096;            // Bounds the tables to 24 MiB.

}  // namespace

std::optional<Value> TableLoads::find_index(Value address, TableKey& key) const {
  const ValueBuilder& values = state_.values;
  Value current = address;
  while (values.get_facts(current).possible_ones >= kMaxTableEntryCount) {
    const ExpressionNode node = values.get_node(current);
    if (key.steps.size() == kMaxStepCount) return std::nullopt;
    Step step{node.operation, node.width, values.get_operand(current, 0).width, node.immediate};
    std::size_t variable_count = 0;
    for (std::size_t index = 0; index < count_operands(node.operation); ++index) {
      if (const Value operand = values.get_operand(current, index); operand.is_concrete()) {
        step.operands[index] = operand.bits;
      } else {
        step.variable_index = index;
        ++variable_count;
      }
    }
    if (variable_count != 1) return std::nullopt;
    key.steps.push_back(step);
    current = values.get_operand(current, step.variable_index);
  }
  key.max_index = values.get_facts(current).possible_ones;
  return current;
}

TableLoads::Table TableLoads::read_table(AddressSpace& memory, const TableKey& key,
                                         std::uint64_t traced_address) {
  const auto apply_step = [this](std::uint64_t variable, Step step) {
    step.operands[step.variable_index] = variable;
    if (step.operation == Operation::Lookup) {
      return state_.trace.expressions.evaluate_node(
          {step.operation, static_cast<std::uint8_t>(step.width), {}, step.immediate},
          step.operands);
    }
    return evaluate_operation(step.operation, step.width, step.first_operand_width, step.immediate,
                              step.operands);
  };
  LookupTable entries(key.max_index + 1);
  Table table{.validity = entries};
  ShadowedBuffer<32> entry;
  for (std::uint64_t index = 0; index <= key.max_index; ++index) {
    const auto address = std::accumulate(key.steps.rbegin(), key.steps.rend(), index, apply_step);
    if (address - traced_address + kMaxEntryDistance > 2 * kMaxEntryDistance ||
        !memory.load(address, entry.at(0), key.entry_size) ||
        !entry.at(0).is_concrete(key.entry_size)) {
      continue;
    }
    entries[index] = entry.at(0).load_bits(key.entry_size);
    table.validity[index] = 1;
    for (const std::uint64_t byte_address : {address, address + key.entry_size - 1}) {
      table.page_versions[byte_address & -kPageSize] = memory.get_page_status(byte_address).version;
    }
  }
  table.entries_index = state_.values.add_table(entries);
  if (std::count(table.validity.begin(), table.validity.end(), 0) != 0) {
    table.validity_index = state_.values.add_table(table.validity);
  }
  return table;
}

std::optional<Value> TableLoads::look_up_entry(AddressSpace& memory, Value address, unsigned size) {
  ValueBuilder& values = state_.values;
  TableKey key{size};
  const std::optional<Value> wide_index = find_index(address, key);
  if (!wide_index || values.get_facts(*wide_index).is_lane_mask) return std::nullopt;
  const Value index = values.extract(*wide_index, 0, std::min(wide_index->width, 8U));
  const bool is_pinned = values.apply(Operation::Equal, index, index.bits).is_concrete();
  if (is_pinned || table_read_count_ == kMaxTableReadCount) return std::nullopt;

  Table& table = tables_[key];
  const auto is_current = [&memory](const auto& page) {
    return memory.get_page_status(page.first).version == page.second;
  };
  if (table.validity.empty() || table.validity[index.bits] == 0 ||
      !std::all_of(table.page_versions.begin(), table.page_versions.end(), is_current)) {
    table = read_table(memory, key, address.bits);
    ++table_read_count_;
  }
  if (table.validity_index) {
    state_.path.pin_value(values.look_up(*table.validity_index, index, 1));
  }
  return values.look_up(table.entries_index, index, size * 8);
}

}  // namespace tocsin
