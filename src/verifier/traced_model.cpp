#include "verifier/traced_model.h"

#include <algorithm>
#include <bit>

#include "verifier/path_evaluator.h"

namespace tocsin {
namespace {

constexpr std::size_t kMaxEvaluationCount = 20'000'000;
constexpr std::size_t kMinChecksumInputBytes = 16;
// A checksum field is searched among this many bytes at each end of the bytes that it is tied to.
constexpr std::ptrdiff_t kMaxChecksumFieldBytes = 8;

class TracedModel final : public SinkModel {
 public:
  TracedModel(const Trace& trace, std::size_t condition_count, const TracedBytes& sink, Bytes input,
              ChecksumHandling checksum_handling)
      : pool_(trace.expressions),
        sink_(sink),
        evaluator_(trace, condition_count, sink, std::move(input)) {
    for (const TracedByte& byte : sink) {
      dependencies_.push_back(byte.expression && !is_budget_exhausted()
                                  ? evaluator_.list_source_offsets(*byte.expression)
                                  : std::vector<std::size_t>());
    }
    if (checksum_handling == ChecksumHandling::Enforce) return;
    for (const PathCondition& condition : std::span(trace.conditions).first(condition_count)) {
      const ExpressionNode& node = pool_.get_node(condition.expression);
      if (node.operation == Operation::Equal &&
          node.input_end - node.input_begin >= kMinChecksumInputBytes) {
        checksums_.push_back(condition.expression);
        evaluator_.set_enforced(condition.expression, false);
      }
    }
  }

  [[nodiscard]] const std::vector<std::vector<std::size_t>>& get_dependencies() const override {
    return dependencies_;
  }
  [[nodiscard]] const Bytes& get_input() const override { return evaluator_.get_input(); }

  [[nodiscard]] std::uint8_t get_sink_byte(std::size_t sink_index) const override {
    const TracedByte& byte = sink_[sink_index];
    return byte.expression ? evaluator_.get_value(*byte.expression) : byte.value;
  }

  bool set_input_byte(std::size_t offset, std::uint8_t value) override {
    return !is_budget_exhausted() && evaluator_.set_input_byte(offset, value);
  }

  [[nodiscard]] Bytes finish_input() override {
    for (const ExpressionId checksum : checksums_) {
      if (evaluator_.get_value(checksum) == 0 && !is_budget_exhausted()) repair_checksum(checksum);
      evaluator_.set_enforced(checksum, evaluator_.get_value(checksum) != 0);
    }
    return get_input();
  }

 private:
  [[nodiscard]] bool is_budget_exhausted() const {
    return evaluator_.get_evaluation_count() > kMaxEvaluationCount;
  }

  // Hill climbing on the number of equal low bits. That suits a stored field in either byte order
  // and a sum, whose carries only travel upward.
  void repair_checksum(ExpressionId checksum) {
    std::vector<std::size_t> offsets = evaluator_.list_source_offsets(checksum);
    std::erase_if(offsets, [&](std::size_t offset) {
      return std::ranges::any_of(dependencies_, [&](const std::vector<std::size_t>& sink_offsets) {
        return std::ranges::binary_search(sink_offsets, offset);
      });
    });
    if (std::ssize(offsets) > 2 * kMaxChecksumFieldBytes) {
      offsets.erase(offsets.begin() + kMaxChecksumFieldBytes,
                    offsets.end() - kMaxChecksumFieldBytes);
    }
    for (bool has_improved = true; has_improved;) {
      has_improved = false;
      for (const std::size_t offset : offsets) {
        if (evaluator_.get_value(checksum) != 0) return;
        has_improved = improve_checksum(checksum, offset) || has_improved;
      }
    }
  }

  bool improve_checksum(ExpressionId checksum, std::size_t offset) {
    const auto& operands = pool_.get_node(checksum).operands;
    const auto count_equal_low_bits = [&] {
      return std::countr_zero(evaluator_.get_value(operands[0]) ^
                              evaluator_.get_value(operands[1]));
    };
    const auto original = static_cast<std::uint8_t>(get_input()[offset]);
    std::uint8_t best_value = original;
    int best_bit_count = count_equal_low_bits();
    for (unsigned value = 0; value <= UINT8_MAX; ++value) {
      if (set_input_byte(offset, value) && count_equal_low_bits() > best_bit_count) {
        best_value = value;
        best_bit_count = count_equal_low_bits();
      }
    }
    set_input_byte(offset, best_value);
    return best_value != original;
  }

  const ExpressionPool& pool_;
  TracedBytes sink_;
  PathEvaluator evaluator_;
  std::vector<std::vector<std::size_t>> dependencies_;
  std::vector<ExpressionId> checksums_;
};

}  // namespace

std::unique_ptr<SinkModel> make_traced_model(const Trace& trace, std::size_t condition_count,
                                             const TracedBytes& sink, Bytes input,
                                             ChecksumHandling checksum_handling) {
  return std::make_unique<TracedModel>(trace, condition_count, sink, std::move(input),
                                       checksum_handling);
}

}  // namespace tocsin
