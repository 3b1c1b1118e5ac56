#include "overlay/flood/alert_format.h"

#include <zstd.h>

#include "alert/alert.h"
#include "overlay/wan/datagrams.h"

namespace tocsin::overlay {
namespace {

constexpr std::size_t kVersionOffset = 4;
constexpr std::size_t kTypeOffset = 5;
constexpr ByteView kCompressedPrefix = "TSCA\xff";
constexpr int kCompressionLevel = 1;

}  // namespace

std::uint8_t get_alert_version(ByteView encoded_alert) {
  return encoded_alert.size() > kVersionOffset
             ? static_cast<std::uint8_t>(encoded_alert[kVersionOffset])
             : 0;
}

bool has_unknown_format(ByteView encoded_alert) {
  const std::uint8_t version = get_alert_version(encoded_alert);
  return has_alert_magic(encoded_alert) && encoded_alert.size() >= kAlertHeaderBytes &&
         version > kMaxLegacyAlertVersion &&
         (version > kMaxAlertVersion ||
          !is_known_violation_type(static_cast<std::uint8_t>(encoded_alert[kTypeOffset])));
}

std::optional<Bytes> compress_alert(ByteView encoded_alert) {
  const std::size_t chunk_count = wan::count_chunks(encoded_alert.size());
  if (chunk_count <= 1) return std::nullopt;
  Bytes output(kCompressedPrefix);
  output.resize((chunk_count - 1) * wan::kChunkBytes);
  const std::size_t frame_bytes = ZSTD_compress(
      output.data() + kCompressedPrefix.size(), output.size() - kCompressedPrefix.size(),
      encoded_alert.data(), encoded_alert.size(), kCompressionLevel);
  if (ZSTD_isError(frame_bytes) != 0) return std::nullopt;
  return output.substr(0, kCompressedPrefix.size() + frame_bytes);
}

Result<> decompress_alert(Bytes& transferred_alert) {
  if (!transferred_alert.starts_with(kCompressedPrefix)) return {};
  const ByteView frame = ByteView(transferred_alert).substr(kCompressedPrefix.size());
  // An unknown size and an error are the two largest values.
  const auto alert_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (alert_bytes > kMaxEncodedAlertBytes) {
    return make_error("compressed alert has alert_bytes={}, expected at most {}", alert_bytes,
                      kMaxEncodedAlertBytes);
  }
  Bytes output(alert_bytes, '\0');
  if (ZSTD_decompress(output.data(), output.size(), frame.data(), frame.size()) != alert_bytes ||
      output.starts_with(kCompressedPrefix)) {
    return make_error("frame_bytes={} are not a compressed alert", frame.size());
  }
  transferred_alert = std::move(output);
  return {};
}

}  // namespace tocsin::overlay
