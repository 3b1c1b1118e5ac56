#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "trace/execution/call_stack.h"
#include "trace/symbolic/value_builder.h"
#include "trace/trace.h"

namespace tocsin {

// Logs the stores of input-derived bytes, and turns the log into Trace::copies and
// Trace::corrupting_write.
class CopyRecorder {
 public:
  enum class Writer : std::uint8_t { Instruction, Kernel };

  CopyRecorder(Trace& trace, ValueBuilder& values, const ExecutionPoint& point)
      : trace_(trace), values_(values), point_(point) {}

  // `shadows` describes the bytes from `address`; those that are not input-derived are ignored.
  void record_store(std::uint64_t address, std::span<const Shadow> shadows, Writer writer);
  // Notes where a pointer-sized value that is not concrete was loaded from.
  void record_pointer_load(std::uint64_t address, std::span<const Shadow> shadows);
  // Unless a corrupting write is known, takes the store that produced this branch target.
  void note_hijacked_target(std::span<const Shadow> shadows);
  // The word may be a stale copy of the canary, so it counts only if a check fails later.
  void note_probable_canary(std::uint64_t address) { probable_canaries_.insert(address); }
  void note_hardening_abort();

  // The size of the log, in units of about the memory of one expression.
  [[nodiscard]] std::size_t get_log_size() const {
    return stores_.size() + stored_shadows_.size() / 8;
  }
  [[nodiscard]] bool has_corruption() const { return corruption_.has_value(); }
  // Fills in the trace. Call it once.
  void finish_copies();

 private:
  struct Store {
    std::uint64_t address = 0;
    CodeContext context;
    std::uint32_t size = 0;
    std::uint32_t shadow_index = 0;  // Into stored_shadows_; grows with time.
    std::uint32_t condition_count = 0;
    bool is_runtime_library = false;
    Writer writer = Writer::Instruction;
  };
  struct Corruption {
    CorruptedObject object = CorruptedObject::ReturnAddress;
    std::uint64_t address = 0;
    Store store;
  };
  struct PointerLoad {
    std::uint64_t address = 0;  // Of the first input-derived byte.
    std::size_t store_count = 0;
  };

  void check_protected_objects(const Store& store);
  void sort_library_stores();
  [[nodiscard]] static bool is_continuation(const Store& previous, const Store& store);
  bool repeats_bytes(const InputCopy& copy, const Store& store);
  void append_store(InputCopy& copy, const Store& store);
  CorruptingWrite describe_corruption(const Corruption& corruption, std::size_t copy_index);
  ExpressionId get_byte_expression(const Store& store, std::size_t index);

  Trace& trace_;
  ValueBuilder& values_;
  const ExecutionPoint& point_;
  std::vector<Store> stores_;
  std::vector<Shadow> stored_shadows_;
  std::unordered_map<Shadow, PointerLoad> pointer_loads_;  // By first input-derived shadow.
  std::set<std::uint64_t> probable_canaries_;
  std::optional<Corruption> corruption_;
};

}  // namespace tocsin
