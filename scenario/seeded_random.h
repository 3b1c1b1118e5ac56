#pragma once

#include <cmath>
#include <cstdint>
#include <random>
#include <string_view>

#include "common/bytes.h"

namespace tocsin::scenario {

// A reproducible generator. Each `purpose` gives an independent sequence for the same seed.
class SeededRandom {
 public:
  SeededRandom(std::uint64_t seed, std::string_view purpose) {
    Bytes material(purpose);
    append_big_endian(material, seed);
    std::seed_seq sequence(material.begin(), material.end());
    engine_.seed(sequence);
  }

  // Uniform in 0..count-1. Requires count > 0.
  std::size_t draw_index(std::size_t count) { return engine_() % count; }
  // Uniform in minimum..maximum.
  std::size_t draw_between(std::size_t minimum, std::size_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }
  // In 0..count-1, close to Zipf's law: 0 is the most frequent.
  std::size_t draw_skewed_index(std::size_t count) {
    const double rank = std::pow(static_cast<double>(count + 1), draw_fraction());
    return std::min(count, static_cast<std::size_t>(rank)) - 1;
  }
  // Uniform in [0, 1).
  double draw_fraction() { return std::ldexp(static_cast<double>(engine_() >> 11), -53); }
  bool draw_boolean(double probability = 0.5) { return draw_fraction() < probability; }
  // Exponentially distributed with mean 1 / rate.
  double draw_exponential(double rate) { return -std::log1p(-draw_fraction()) / rate; }

  Bytes draw_bytes(std::size_t length) {
    Bytes bytes(length, '\0');
    for (char& byte : bytes) {
      byte = static_cast<char>(engine_());
    }
    return bytes;
  }

  // Returns min(count, items.size()) distinct items in random order.
  template <typename Item>
  std::vector<Item> draw_sample(std::vector<Item> items, std::size_t count) {
    count = std::min(count, items.size());
    for (std::size_t index = 0; index < count; ++index) {
      std::swap(items[index], items[draw_between(index, items.size() - 1)]);
    }
    items.resize(count);
    return items;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tocsin::scenario
