#include "guard/screening/risk_model.h"

#include <algorithm>
#include <cmath>

namespace tocsin {
namespace {

constexpr std::size_t kFieldCount = std::size_t{1} << 16;
constexpr std::size_t kWeightCount = std::size_t{1} << 17;
constexpr std::uint8_t kMinFrequentInputCount = 64;
constexpr std::size_t kMaxSampleCount = 512;
constexpr std::size_t kSamplePeriod = 32;
constexpr int kSamplesPerExploit = 3;
constexpr float kOutlierRisk = 2;
constexpr float kLearningRate = 0.7F;
constexpr float kGradientSmoothing = 0.01F;
constexpr float kMinLearnedError = 0.002F;
constexpr float kMinMisrankedError = 0.3F;

}  // namespace

bool RiskModel::is_outlier(const InputFeatures::FieldLength& length) const {
  if (fields_.empty()) return false;
  const FieldStatistics& field = fields_[length.field_hash % kFieldCount];
  return field.input_count == kMinFrequentInputCount && length.size_class > field.max_size_class;
}

bool RiskModel::is_outlier(const InputFeatures& features) const {
  return std::ranges::any_of(features.lengths,
                             [this](const auto& length) { return is_outlier(length); });
}

// Each kind of feature has a fixed norm, so that many random bytes do not outweigh one length.
template <typename Visitor>
void RiskModel::visit_components(const InputFeatures& features, Visitor visitor) const {
  const auto get_value = [](const auto& group) {
    return 1 / std::sqrt(static_cast<float>(group.size() + 1));
  };
  const float length_value = get_value(features.lengths);
  for (const auto& [field_hash, size_class] : features.lengths) {
    // Three resolutions, so that what is learned of one length extends to similar ones.
    for (const int bucket : {int{size_class}, 64 + (size_class + 1) / 2, 96 + size_class / 4})
      visitor((field_hash + bucket) % kWeightCount, length_value);
  }
  for (const auto* group : {&features.tokens, &features.trigrams}) {
    const float value = get_value(*group);
    for (const std::uint32_t hash : *group) visitor(hash % kWeightCount, value);
  }
}

float RiskModel::estimate_risk(const InputFeatures& features) const {
  float risk = kInitialRisk + (is_outlier(features) ? kOutlierRisk : 0);
  if (weights_.empty()) return risk;
  visit_components(features,
                   [&](std::size_t index, float value) { risk += weights_[index].value * value; });
  return risk;
}

float RiskModel::update_weights(const InputFeatures& features, bool is_exploit) {
  const float error = (is_exploit ? 1.0F : 0.0F) - 1 / (1 + std::exp(-estimate_risk(features)));
  if (std::abs(error) < kMinLearnedError) return 0;
  visit_components(features, [&](std::size_t index, float value) {
    Weight& weight = weights_[index];
    const float gradient = error * value;
    weight.squared_gradient_sum += gradient * gradient;
    weight.value +=
        kLearningRate * gradient / std::sqrt(weight.squared_gradient_sum + kGradientSmoothing);
  });
  return std::abs(error);
}

void RiskModel::add_benign_input(const InputFeatures& features) {
  const bool is_unusual =
      (!weights_.empty() && update_weights(features, false) >= kMinMisrankedError) ||
      is_outlier(features);
  fields_.resize(kFieldCount);
  for (const auto& [field_hash, size_class] : features.lengths) {
    FieldStatistics& field = fields_[field_hash % kFieldCount];
    if (field.input_count < kMinFrequentInputCount) ++field.input_count;
    field.max_size_class = std::max(field.max_size_class, size_class);
  }
  if (benign_samples_.size() < kMaxSampleCount) {
    benign_samples_.push_back(features);
  } else if (is_unusual || generator_() % kSamplePeriod == 0) {
    benign_samples_[generator_() % kMaxSampleCount] = features;
  }
}

void RiskModel::add_exploit(const InputFeatures& features) {
  weights_.resize(kWeightCount);
  update_weights(features, true);
  for (int count = 0; count < kSamplesPerExploit && !benign_samples_.empty(); ++count)
    update_weights(benign_samples_[generator_() % benign_samples_.size()], false);
}

}  // namespace tocsin
