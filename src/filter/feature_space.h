#pragma once

#include <bit>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/bytes.h"

// Generalisations of a set of feature vectors. A feature is a length, a count or a number that is
// measured on a request. All vectors that are added to one object have the same size.

namespace tocsin {

using Feature = std::uint64_t;
using FeatureVector = std::vector<Feature>;

// Increases by one at each power of two and halfway to the next. At most 129.
[[nodiscard]] constexpr std::size_t get_half_octave(std::uint64_t length) {
  const std::size_t width = std::bit_width(length);
  return width < 2 ? width : 2 * width + (length >> (width - 2) & 1);
}

// The values of one feature: an interval, and optionally the residues and the bits that occurred.
class ValueRange {
 public:
  enum class Precision : std::uint8_t {
    Unbounded,
    Interval,
    // And the residue modulo 4, which decoders of hexadecimal and base64 text test, and the half
    // octave, because a service may treat the lengths between a short and a rejected one
    // differently.
    Length,
    Bits,  // And the residue modulo 240, and each bit that has had only one value.
  };

  explicit ValueRange(Precision precision);
  void add_value(Feature value);
  [[nodiscard]] bool contains(Feature value) const {
    return value >= min_ && value <= max_ &&
           (precision_ <= Precision::Interval || allows_bits(value));
  }
  [[nodiscard]] Feature get_min() const { return min_; }
  [[nodiscard]] Feature get_max() const { return max_; }

 private:
  static constexpr std::size_t kLengthModulus = 4;
  static constexpr std::size_t kBitsModulus = 240;

  static std::size_t get_size_class_bit(Feature length) {
    constexpr Feature kMaxShortLength = 15;
    return kLengthModulus + (length <= kMaxShortLength ? 0 : get_half_octave(length));
  }
  [[nodiscard]] bool allows_bits(Feature value) const {
    if (precision_ == Precision::Length)
      return residues_[value % kLengthModulus] && residues_[get_size_class_bit(value)];
    return residues_[value % kBitsModulus] && (value & ~one_bits_) == 0 &&
           (~value & ~zero_bits_) == 0;
  }

  Feature min_ = ~Feature{0};
  Feature max_ = 0;
  Precision precision_;
  std::bitset<kBitsModulus> residues_;
  Feature one_bits_ = 0;  // The bits that were 1 in some value.
  Feature zero_bits_ = 0;
};

// The linear equalities that hold for every added vector, such as "the frame length is the field
// length plus 4". Arithmetic is modulo the prime 2^61 - 1, so coefficients may be fractions.
class AffineHull {
 public:
  void add_vector(const FeatureVector& features);

  // Returns the value that the features before `index` imply for the feature at `index`, if they
  // imply one and `features` holds all that it depends on. Requires that a vector was added.
  [[nodiscard]] std::optional<Feature> predict_feature(std::span<const Feature> features,
                                                       std::size_t index) const {
    const Equation& equation = equations_[index];
    if (equation.required_count > features.size()) return std::nullopt;
    return equation.terms.empty() ? equation.constant : evaluate_equation(equation, features);
  }
  [[nodiscard]] bool allows_feature(std::span<const Feature> features, std::size_t index) const {
    const std::optional<Feature> expected = predict_feature(features, index);
    return !expected || *expected == features[index] % kModulus;
  }

  // The number of vectors that were added since the last one that removed an equality.
  [[nodiscard]] std::size_t get_confirmation_count() const { return confirmation_count_; }
  [[nodiscard]] std::size_t get_dimension() const { return basis_.size(); }

  static constexpr Feature kModulus = (Feature{1} << 61) - 1;

 private:
  struct Equation {
    std::size_t required_count = 0;  // Of leading features; SIZE_MAX if the feature is free.
    Feature constant = 0;
    std::vector<std::pair<std::size_t, Feature>> terms;  // (feature index, coefficient)
  };
  // In reduced row echelon form: a row is 0 before its pivot, 1 at it, and 0 at other rows' pivots.
  struct Row {
    std::size_t pivot = 0;
    FeatureVector values;
  };

  static Feature evaluate_equation(const Equation& equation, std::span<const Feature> features);
  void rebuild_equations();

  FeatureVector origin_;
  std::vector<Row> basis_;
  std::vector<Equation> equations_;
  std::size_t confirmation_count_ = 0;
};

// Appends `bytes` to the sequence that `hash` stands for; start with 1. It evaluates a polynomial
// modulo AffineHull::kModulus at a random point, so a client cannot construct a collision.
[[nodiscard]] Feature extend_keyed_hash(Feature hash, ByteView bytes);

// The pairs of features for which "first <= second" holds in every added vector.
class OrderRelations {
 public:
  // Relates the first 8 of feature_indices.
  explicit OrderRelations(std::span<const std::size_t> feature_indices = {});
  void add_vector(const FeatureVector& features);
  [[nodiscard]] bool allows_vector(std::span<const Feature> features) const;

 private:
  std::vector<std::pair<std::size_t, std::size_t>> pairs_;
};

// The newest 64 added vectors that no other exceeds in every feature.
class MaximalVectors {
 public:
  void add_vector(const FeatureVector& features);
  // Returns an added vector whose leading features are each at least those of `features`, or null.
  [[nodiscard]] const FeatureVector* find_upper_bound(std::span<const Feature> features) const;
  [[nodiscard]] std::size_t size() const { return vectors_.size(); }

 private:
  std::vector<FeatureVector> vectors_;
};

}  // namespace tocsin
