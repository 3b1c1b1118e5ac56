// Decompression of request bodies.
#pragma once

#include <zlib.h>

#include <array>
#include <string>

namespace toy {

// Returns an empty string if `compressed` is invalid or expands past max_body_bytes.
inline std::string decompress_gzip(std::string& compressed, std::size_t max_body_bytes) {
  z_stream stream{};
  int status = inflateInit2(&stream, 16 + MAX_WBITS);
  stream.next_in = reinterpret_cast<Bytef*>(compressed.data());
  stream.avail_in = static_cast<uInt>(compressed.size());
  std::string text;
  std::array<Bytef, 4096> chunk{};
  while (status == Z_OK && text.size() < max_body_bytes) {
    stream.next_out = chunk.data();
    stream.avail_out = chunk.size();
    status = inflate(&stream, Z_NO_FLUSH);
    text.append(chunk.data(), stream.next_out);
  }
  inflateEnd(&stream);
  return status == Z_STREAM_END ? text : "";
}

}  // namespace toy
