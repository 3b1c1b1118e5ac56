#pragma once

#include <random>
#include <vector>

#include "guard/screening/input_features.h"

namespace tocsin {

// Estimates from its content whether an input is an exploit, by online logistic regression on the
// results of screening. The estimate only orders, sheds and selects what may skip screening, so a
// client that trains it gains no control of the service. No I/O.
// It uses no memory before the first input, about 1 MiB then, and 1 MiB more after an exploit.
class RiskModel {
 public:
  static constexpr float kInitialRisk = -3;  // Of input with no learned feature.

  // Returns the log-odds of an exploit.
  [[nodiscard]] float estimate_risk(const InputFeatures& features) const;
  // Whether a frequent field is longer than in any benign input so far. It needs no exploit to
  // learn from, so it also applies to the first one.
  [[nodiscard]] bool is_outlier(const InputFeatures& features) const;

  void add_benign_input(const InputFeatures& features);
  void add_exploit(const InputFeatures& features);

 private:
  struct FieldStatistics {
    std::uint8_t input_count = 0;  // Saturates.
    std::uint8_t max_size_class = 0;
  };

  struct Weight {
    float value = 0;
    float squared_gradient_sum = 0;
  };

  [[nodiscard]] bool is_outlier(const InputFeatures::FieldLength& length) const;
  // Calls visitor(index in weights_, value) for each nonzero component of the feature vector.
  template <typename Visitor>
  void visit_components(const InputFeatures& features, Visitor visitor) const;
  // One step of AdaGrad. Returns the absolute error of the probability before it.
  float update_weights(const InputFeatures& features, bool is_exploit);

  std::vector<FieldStatistics> fields_;
  std::vector<Weight> weights_;
  // Exploits can outnumber benign input, so each is learned together with some of these.
  std::vector<InputFeatures> benign_samples_;
  std::minstd_rand generator_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): only selects samples.
};

}  // namespace tocsin
