// Builds freightd requests for C++ tests and the drill. Header-only; see toys/README.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tocsin::freight {

// Control targets. The first is canonical and never mapped; the second is the marker function.
inline constexpr std::uint64_t kUnmappedAddress = 0x0000'4242'4242'4242;
inline constexpr std::uint64_t kMarkerAddress = 0x1000'0000;

inline constexpr std::size_t kHeaderBytes = 4;
inline constexpr std::size_t kLabelBytes = 64;
inline constexpr std::size_t kManifestBytes = 128;
inline constexpr std::size_t kMaxItemBytes = 48;
// Offset of the return address in the name field of a label request.
inline constexpr std::size_t kLabelControlOffset = 72;

inline std::string encode_big_endian(std::uint64_t value, std::size_t width) {
  std::string bytes;
  for (std::size_t index = width; index > 0; --index) {
    bytes.push_back(static_cast<char>(value >> (8 * (index - 1))));
  }
  return bytes;
}

inline std::string encode_address(std::uint64_t address) {
  const std::string bytes = encode_big_endian(address, sizeof address);
  return {bytes.rbegin(), bytes.rend()};
}

// Requests and replies use the same framing.
inline std::string encode_frame(std::string_view payload) {
  return encode_big_endian(payload.size(), kHeaderBytes).append(payload);
}

inline std::string encode_field(char tag, std::string_view value) {
  return std::string(1, tag).append(encode_big_endian(value.size(), 2)).append(value);
}

inline std::string encode_request(char opcode, std::string_view fields = "") {
  return encode_frame(std::string(1, opcode).append(fields));
}

// Bug 1 (return address). The controlling bytes are message 0, offset 80, length 8.
inline std::vector<std::string> build_label_trigger(std::uint64_t target = kUnmappedAddress) {
  const std::string name = std::string(kLabelControlOffset, 'A') + encode_address(target);
  return {encode_request('L', encode_field('N', name))};
}

// Bug 2 (function pointer). The controlling bytes are message 3, offset 40, length 8.
inline std::vector<std::string> build_manifest_trigger(std::uint64_t target = kUnmappedAddress) {
  const std::string full_item(kMaxItemBytes, 'A');
  const std::string last_item =
      std::string(kManifestBytes - 2 * kMaxItemBytes, 'A') + encode_address(target);
  return {encode_request('O'), encode_request('A', encode_field('N', full_item)),
          encode_request('A', encode_field('N', full_item)),
          encode_request('A', encode_field('N', last_item)), encode_request('S')};
}

// Reads address 0: a crash that proves nothing.
inline std::string build_crash_request() {
  return encode_request('D', encode_field('Q', encode_big_endian(0, 2)));
}

// Enters an infinite loop.
inline std::string build_hang_request() {
  return encode_request('R', encode_field('Q', encode_big_endian(0, 2)));
}

}  // namespace tocsin::freight
