#pragma once

#include <algorithm>
#include <array>
#include <cassert>
#include <tuple>
#include <utility>
#include <variant>

#include "common/bytes.h"
#include "common/datagram.h"

// Lists the fields of a struct for encoding and decoding.
#define TOCSIN_WIRE_FIELDS(...)                                           \
  [[nodiscard]] auto tie_fields() { return std::tie(__VA_ARGS__); }       \
  [[nodiscard]] auto tie_fields() const { return std::tie(__VA_ARGS__); } \
  static_assert(true)

// The encoding of datagrams: one type byte, and then the fields in order. Integers are big-endian.
// A list starts with its length in one byte, and a string with its length in two.
namespace tocsin::overlay {

template <std::size_t Size>
[[nodiscard]] ByteView view_bytes(const std::array<std::uint8_t, Size>& array) {
  return {reinterpret_cast<const char*>(array.data()), Size};
}

// Truncates `bytes`, or pads them with zeros.
template <typename Array>
[[nodiscard]] Array copy_to_array(ByteView bytes) {
  Array array{};
  bytes.copy(reinterpret_cast<char*>(array.data()), array.size());
  return array;
}

template <typename Value>
void write_field(Bytes& output, const Value& value) {
  if constexpr (std::unsigned_integral<Value>) {
    append_big_endian(output, value);
  } else if constexpr (std::same_as<Value, Bytes>) {
    write_field(output, static_cast<std::uint16_t>(value.size()));
    output += value;
  } else if constexpr (requires { value.tie_fields(); }) {
    std::apply([&](const auto&... fields) { (write_field(output, fields), ...); },
               value.tie_fields());
  } else if constexpr (requires { view_bytes(value); }) {
    output += view_bytes(value);
  } else {
    assert(value.size() <= UINT8_MAX);
    write_field(output, static_cast<std::uint8_t>(value.size()));
    for (const auto& item : value) write_field(output, item);
  }
}

// Consumes the field from `input`. Returns false if `input` is too short.
template <typename Value>
bool read_field(ByteView& input, Value& value) {
  if constexpr (requires { value.tie_fields(); }) {
    return std::apply([&](auto&... fields) { return (read_field(input, fields) && ...); },
                      value.tie_fields());
  } else if constexpr (std::same_as<Value, Bytes>) {
    std::uint16_t length = 0;
    if (!read_field(input, length) || length > input.size()) return false;
    value = input.substr(0, length);
    input.remove_prefix(length);
    return true;
  } else if constexpr (requires { value.resize(0); }) {
    std::uint8_t count = 0;
    if (!read_field(input, count) || count > input.size()) return false;
    value.resize(count);
    return std::ranges::all_of(value, [&](auto& item) { return read_field(input, item); });
  } else {
    if (input.size() < sizeof(value)) return false;
    if constexpr (std::unsigned_integral<Value>) {
      value = load_big_endian<Value>(input);
    } else {
      value = copy_to_array<Value>(input);
    }
    input.remove_prefix(sizeof(value));
    return true;
  }
}

// The type byte is `first_type` plus the index of the alternative.
template <typename Variant>
[[nodiscard]] Bytes encode_variant(const Variant& variant, std::uint8_t first_type) {
  Bytes output(1, static_cast<char>(first_type + variant.index()));
  std::visit([&](const auto& content) { write_field(output, content); }, variant);
  return output;
}

// Validates untrusted bytes.
template <typename Variant>
[[nodiscard]] Result<Variant> decode_variant(ByteView payload, std::uint8_t first_type) {
  ByteView input = payload;
  std::uint8_t type = 0;
  Variant variant;
  const auto read_alternative = [&]<std::size_t... Indexes>(std::index_sequence<Indexes...>) {
    return (
        (type == first_type + Indexes && read_field(input, variant.template emplace<Indexes>())) ||
        ...);
  };
  if (payload.size() > kMaxDatagramBytes || !read_field(input, type) ||
      !read_alternative(std::make_index_sequence<std::variant_size_v<Variant>>{}) ||
      !input.empty()) {
    return make_error("no datagram has type={} and length={}", type, payload.size());
  }
  return variant;
}

}  // namespace tocsin::overlay
