#include "filter/feature_space.h"

#include <algorithm>
#include <functional>

#include "platform/random.h"

namespace tocsin {
namespace {

constexpr Feature kModulus = AffineHull::kModulus;
constexpr std::size_t kMaxOrderedFeatureCount = 8;
constexpr std::size_t kMaxMaximalVectorCount = 64;

// The operands of these functions are less than kModulus.
Feature subtract_modulo(Feature left, Feature right) {
  return (left + kModulus - right) % kModulus;
}

Feature multiply_modulo(Feature left, Feature right) {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return (static_cast<Feature>(product >> 61) + static_cast<Feature>(product & kModulus)) %
         kModulus;
}

// Fermat's little theorem.
Feature invert_modulo(Feature value) {
  Feature inverse = 1;
  for (Feature exponent = kModulus - 2; exponent != 0; exponent >>= 1) {
    if ((exponent & 1) != 0) inverse = multiply_modulo(inverse, value);
    value = multiply_modulo(value, value);
  }
  return inverse;
}

void subtract_multiple(FeatureVector& target, const FeatureVector& row, Feature factor) {
  for (std::size_t index = 0; factor != 0 && index < target.size(); ++index) {
    target[index] = subtract_modulo(target[index], multiply_modulo(row[index], factor));
  }
}

bool is_bounded_by(std::span<const Feature> features, std::span<const Feature> bound) {
  return std::equal(features.begin(), features.end(), bound.begin(), std::less_equal());
}

}  // namespace

ValueRange::ValueRange(Precision precision) : precision_(precision) {
  if (precision == Precision::Unbounded) std::swap(min_, max_);
}

void ValueRange::add_value(Feature value) {
  min_ = std::min(min_, value);
  max_ = std::max(max_, value);
  residues_.set(value % (precision_ == Precision::Length ? kLengthModulus : kBitsModulus));
  if (precision_ == Precision::Length) residues_.set(get_size_class_bit(value));
  one_bits_ |= value;
  zero_bits_ |= ~value;
}

void AffineHull::add_vector(const FeatureVector& features) {
  FeatureVector direction = features;
  for (Feature& value : direction) value %= kModulus;
  if (origin_.empty()) {
    origin_ = direction;
    return rebuild_equations();
  }
  subtract_multiple(direction, origin_, 1);
  for (const Row& row : basis_) subtract_multiple(direction, row.values, direction[row.pivot]);
  const std::size_t pivot =
      std::find_if(direction.begin(), direction.end(), std::identity()) - direction.begin();
  if (pivot == direction.size()) {
    ++confirmation_count_;
    return;
  }
  const Feature inverse = invert_modulo(direction[pivot]);
  for (Feature& value : direction) value = multiply_modulo(value, inverse);
  for (Row& row : basis_) subtract_multiple(row.values, direction, row.values[pivot]);
  basis_.push_back({pivot, std::move(direction)});
  confirmation_count_ = 0;
  rebuild_equations();
}

void AffineHull::rebuild_equations() {
  FeatureVector constants = origin_;
  equations_.assign(origin_.size(), {});
  for (const Row& row : basis_) {
    subtract_multiple(constants, row.values, origin_[row.pivot]);
    equations_[row.pivot].required_count = SIZE_MAX;
    for (std::size_t index = row.pivot + 1; index < row.values.size(); ++index) {
      if (row.values[index] == 0) continue;
      Equation& equation = equations_[index];
      equation.terms.emplace_back(row.pivot, row.values[index]);
      equation.required_count = std::max(equation.required_count, row.pivot + 1);
    }
  }
  for (std::size_t index = 0; index < constants.size(); ++index) {
    equations_[index].constant = constants[index];
  }
}

Feature AffineHull::evaluate_equation(const Equation& equation, std::span<const Feature> features) {
  Feature sum = equation.constant;
  for (const auto& [index, coefficient] : equation.terms) {
    sum = (sum + multiply_modulo(features[index] % kModulus, coefficient)) % kModulus;
  }
  return sum;
}

Feature extend_keyed_hash(Feature hash, ByteView bytes) {
  static const Feature key = generate_random_uint64() % kModulus;
  constexpr std::size_t kCoefficientBytes = 7;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCoefficientBytes) {
    Feature coefficient = 0;
    for (const char byte : bytes.substr(offset, kCoefficientBytes))
      coefficient = coefficient << 8 | static_cast<std::uint8_t>(byte);
    hash = (multiply_modulo(hash, key) + coefficient) % kModulus;
  }
  return (multiply_modulo(hash, key) + bytes.size()) % kModulus;
}

OrderRelations::OrderRelations(std::span<const std::size_t> feature_indices) {
  feature_indices =
      feature_indices.first(std::min(feature_indices.size(), kMaxOrderedFeatureCount));
  for (const std::size_t first : feature_indices) {
    for (const std::size_t second : feature_indices) {
      if (first != second) pairs_.emplace_back(first, second);
    }
  }
}

void OrderRelations::add_vector(const FeatureVector& features) {
  std::erase_if(pairs_,
                [&](const auto& pair) { return features[pair.first] > features[pair.second]; });
}

bool OrderRelations::allows_vector(std::span<const Feature> features) const {
  return std::all_of(pairs_.begin(), pairs_.end(), [&](const auto& pair) {
    return features[pair.first] <= features[pair.second];
  });
}

void MaximalVectors::add_vector(const FeatureVector& features) {
  if (find_upper_bound(features) != nullptr) return;
  std::erase_if(vectors_,
                [&](const FeatureVector& vector) { return is_bounded_by(vector, features); });
  if (vectors_.size() == kMaxMaximalVectorCount) vectors_.erase(vectors_.begin());
  vectors_.push_back(features);
}

const FeatureVector* MaximalVectors::find_upper_bound(std::span<const Feature> features) const {
  for (const FeatureVector& vector : vectors_) {
    if (is_bounded_by(features, vector)) return &vector;
  }
  return nullptr;
}

}  // namespace tocsin
